// The mutations of layouts and fences.
#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

void set_membership(absl::btree_set<uint64_t>& ids, uint64_t id, bool is_member) {
  if (is_member) {
    ids.insert(id);
  } else {
    ids.erase(id);
  }
}

Status check_iomode(const stored::SegmentChange& change) {
  if (pb::Iomode_IsValid(change.segment().iomode())) return {};
  return make_error(ErrorCode::kCorrupt, "invalid iomode for layout {}", change.layout_id());
}

}  // namespace

Status RecordApplier::add_layout(const stored::Layout& message) {
  ASSIGN_OR_RETURN(File * file, get_file(message.file_id()));
  ASSIGN_OR_RETURN(Client * client, get_client(message.client_id()));
  auto [position, is_new] = state_.layouts.try_emplace(
      message.layout_id(),
      Layout{.id = message.layout_id(),
             .file_id = message.file_id(),
             .client_id = message.client_id(),
             .last_transaction = message.last_transaction(),
             .may_read = message.may_read(),
             .may_write = message.may_write(),
             .is_privileged = message.is_privileged(),
             .has_been_writable = message.has_been_writable(),
             .is_executing = message.is_executing(),
             .is_append = message.is_append(),
             .first_layout_id =
                 message.first_layout_id() != 0 ? message.first_layout_id() : message.layout_id(),
             .is_superseded = message.is_superseded(),
             .is_idle = message.is_idle()});
  if (!is_new) return make_error(ErrorCode::kCorrupt, "layout {} exists", message.layout_id());
  Layout& layout = position->second;
  client->layout_ids.insert(layout.id);
  file->layout_ids.insert(layout.id);
  if (layout.is_idle) file->idle_layout_ids.insert(layout.id);
  if (layout.may_write && ++file->open_transaction_count == 1) {
    state_.writable_file_ids.insert(file->id);
  }
  if (layout.sets_loss_state() && client->is_silent()) ++file->silent_writer_count;
  if (layout.is_executing) ++file->execution_count;
  if (message.is_only_writer()) file->only_writer_id = layout.id;
  set_segments(*file, layout, SegmentSet::decode_segments(message.segments()));
  return {};
}

Status RecordApplier::grant_segment(const stored::SegmentChange& change) {
  RETURN_IF_ERROR(check_iomode(change));
  ASSIGN_OR_RETURN(Layout * layout, get_layout(change.layout_id()));
  File& file = get_layout_file(*layout);
  SegmentSet segments = layout->segments;
  segments.raise_iomode(decode_range(change.segment().range()), change.segment().iomode());
  if (change.includes_only_writer()) file.only_writer_id = layout->id;
  set_segments(file, *layout, std::move(segments));
  effects_.changed_layout_ids.push_back(layout->id);
  return {};
}

Status RecordApplier::return_segment(const stored::SegmentChange& change) {
  RETURN_IF_ERROR(check_iomode(change));
  ASSIGN_OR_RETURN(Layout * layout, get_layout(change.layout_id()));
  File& file = get_layout_file(*layout);
  const ByteRange range = decode_range(change.segment().range());
  if (change.segment().iomode() < pb::IOMODE_WRITE) release_segments(file, *layout, range);
  SegmentSet segments = layout->segments;
  segments.lower_iomode(range, change.segment().iomode());
  if (change.includes_only_writer() && file.only_writer_id == layout->id) file.only_writer_id = 0;
  set_segments(file, *layout, std::move(segments));
  effects_.changed_layout_ids.push_back(layout->id);
  return {};
}

Status RecordApplier::end_append(LayoutId layout_id) {
  ASSIGN_OR_RETURN(Layout * layout, get_layout(layout_id));
  if (std::exchange(layout->is_append, false) && layout->may_write &&
      state_.clients.at(layout->client_id).is_silent()) {
    ++get_layout_file(*layout).silent_writer_count;
  }
  return {};
}

Status RecordApplier::remove_layout(const stored::RemoveLayout& change) {
  const LayoutId layout_id = change.layout_id();
  ASSIGN_OR_RETURN(Layout * layout, get_layout(layout_id));
  File& file = get_layout_file(*layout);
  if (change.is_abort() && layout->has_been_writable && !layout->is_idle) {
    abort_transaction(file, layout_id);
  }
  if (change.abort_time() != 0 &&
      (layout->is_writer() || (layout->may_write && change.includes_writers_without_segments()))) {
    record_unclean_end(file, *layout, change);
  }
  if (!change.have_tickets_expired()) release_segments(file, *layout, kWholeFile);
  effects_.removed_layouts.push_back({layout_id, file.id, layout->client_id, layout->is_writer(),
                                      change.is_abort() && !change.has_saved_writes()});
  set_segments(file, *layout, {});
  if (layout->may_write && --file.open_transaction_count == 0) {
    state_.writable_file_ids.erase(file.id);
    if (!get_losses(file).has_loss()) file.growth_layout_id = 0;
    release_losses(file);
  }
  if (layout->is_executing) --file.execution_count;
  file.layout_ids.erase(layout_id);
  file.idle_layout_ids.erase(layout_id);
  Client& client = state_.clients.at(layout->client_id);
  if (layout->sets_loss_state() && client.is_silent()) --file.silent_writer_count;
  client.layout_ids.erase(layout_id);
  state_.layouts.erase(layout_id);
  deletion_candidates_.push_back(file.id);
  return {};
}

Status RecordApplier::set_client_silence(const stored::ClientSilence& change) {
  ASSIGN_OR_RETURN(Client * client, get_client(change.client_id()));
  const bool was_silent = client->is_silent();
  client->identity.set_silence_time(change.silence_time());
  const uint64_t next_id = change.next_id() != 0 ? change.next_id() : state_.next_id;
  client->identity.set_silence_next_id(client->is_silent() ? next_id : 0);
  if (client->is_silent() == was_silent) return {};
  for (const Layout* layout : state_.prefetch_layouts(client->layout_ids)) {
    if (!layout->sets_loss_state()) continue;
    get_layout_file(*layout).silent_writer_count += was_silent ? -1 : 1;
  }
  return {};
}

void RecordApplier::release_segments(File& file, const Layout& layout, ByteRange range) const {
  for (const SegmentSet::Segment& segment : layout.segments.get_segments()) {
    const ByteRange part = segment.range.intersect(range);
    if (segment.iomode < pb::IOMODE_WRITE || part.is_empty()) continue;
    file.released.add_ranges({part, segment.iomode == pb::IOMODE_EXCLUSIVE ? part : ByteRange{}});
    file.released_expiry = record_.ticket_horizon();
  }
}

void RecordApplier::set_segments(File& file, Layout& layout, SegmentSet segments) {
  for (const auto& [range, iomode] : layout.segments.get_segments()) {
    if (iomode == pb::IOMODE_WRITE) file.shared_writers.erase({range.end, layout.id});
    if (iomode != pb::IOMODE_EXCLUSIVE) continue;
    file.exclusive_segments.erase({range.end, range.offset, layout.id});
  }
  state_.segment_count += segments.get_segments().size() - layout.segments.get_segments().size();
  layout.segments = std::move(segments);
  uint64_t shared_end = 0;
  for (const auto& [range, iomode] : layout.segments.get_segments()) {
    if (iomode == pb::IOMODE_WRITE) shared_end = range.end;
    if (iomode != pb::IOMODE_EXCLUSIVE) continue;
    file.exclusive_segments.insert({range.end, range.offset, layout.id});
  }
  const bool is_writer = layout.is_writer();
  layout.has_been_writable |= is_writer;
  if (!is_writer && file.only_writer_id == layout.id) file.only_writer_id = 0;
  set_membership(file.writer_ids, layout.id, is_writer);
  if (shared_end > 0) file.shared_writers.emplace(shared_end, layout.id);
  set_membership(state_.written_file_ids, file.id, !file.writer_ids.empty());
}

Status RecordApplier::add_fence(const stored::Fence& fence) {
  if (!state_.fences.empty() && fence.fence_id() <= state_.fences.back().fence_id()) {
    return make_error(ErrorCode::kCorrupt, "fence {} is out of order", fence.fence_id());
  }
  state_.fences.push_back(fence);
  effects_.has_new_fence = true;
  // A fence of some stripes leaves the released tickets valid for the others.
  if (File* file = find_value(state_.files, fence.file_id()); file && fence.stripes().empty()) {
    file->fenced.add_ranges(std::exchange(file->released, {}));
    file->fence_id = fence.fence_id();
  }
  return {};
}

void RecordApplier::remove_fences(uint64_t last_fence_id) {
  while (!state_.fences.empty() && state_.fences.front().fence_id() <= last_fence_id) {
    const stored::Fence& fence = state_.fences.front();
    File* file = find_value(state_.files, fence.file_id());
    if (file != nullptr && file->fence_id == fence.fence_id()) {
      file->fenced = {};
      file->fence_id = 0;
    }
    state_.fences.pop_front();
  }
}

}  // namespace leasefs::metadata
