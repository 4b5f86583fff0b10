#include "metadata/arbiter.h"

namespace leasefs::metadata {
namespace {

// Calls `visit(layout)` for each layout that might hold more than the demand tolerates.
template <typename Visitor>
void visit_rival_layouts(const State& state, const File& file, const Demand& demand,
                         Visitor visit) {
  if (demand.tolerated_iomode == pb::IOMODE_EXCLUSIVE) return;
  const absl::btree_set<LayoutId>* holders[] = {&file.layout_ids, &file.writer_ids,
                                                &file.exclusive_ids};
  for (LayoutId layout_id : *holders[demand.tolerated_iomode]) {
    const Layout& layout = state.layouts.at(layout_id);
    if (layout_id == demand.exempt_layout_id) continue;
    if (demand.only_client_id == 0 || demand.only_client_id == layout.client_id) visit(layout);
  }
}

}  // namespace

Demand Demand::for_grant(FileId file_id, ByteRange range, pb::Iomode iomode, LayoutId layout_id) {
  pb::Iomode tolerated_iomode = pb::IOMODE_EXCLUSIVE;
  if (iomode == pb::IOMODE_WRITE) tolerated_iomode = pb::IOMODE_WRITE;
  if (iomode == pb::IOMODE_EXCLUSIVE) tolerated_iomode = pb::IOMODE_READ;
  return {.file_id = file_id,
          .range = range,
          .iomode = iomode,
          .tolerated_iomode = tolerated_iomode,
          .recalls_only_writer = iomode >= pb::IOMODE_WRITE,
          .needs_fence = true,
          .exempt_layout_id = layout_id};
}

Demand Demand::for_resize(const File& file, uint64_t size, LayoutId layout_id) {
  if (size > file.size) {
    // An appender and an only writer rely on the size that came with their grant.
    Demand demand = for_grant(file.id, {file.size, size}, pb::IOMODE_WRITE, layout_id);
    demand.needs_fence = false;
    return demand;
  }
  return {.file_id = file.id,
          .range = {size, kMaxFileSize},
          .iomode = pb::IOMODE_EXCLUSIVE,
          .tolerated_iomode = pb::IOMODE_READ,
          .exempt_layout_id = layout_id};
}

Demand Demand::for_recall(FileId file_id, ByteRange range, ClientId client_id) {
  return {.file_id = file_id,
          .range = range,
          .iomode = pb::IOMODE_EXCLUSIVE,
          .tolerated_iomode = pb::IOMODE_NONE,
          .only_client_id = client_id};
}

Task<bool> Arbiter::Claim::try_acquire(Demand demand) {
  enter_queue(demand);
  if (const std::optional<uint64_t> predecessor = find_predecessor()) {
    co_await arbiter_.claim_left_.wait(*predecessor);
    co_return false;
  }
  const File& file = arbiter_.term_.state.files.at(demand.file_id);
  if (const auto recalls = start_recalls(file); !recalls.empty()) {
    co_await arbiter_.recalls_.wait_until_finished(recalls);
    recalled_count_ += recalls.size();
    for (const auto& recall : recalls) revoked_count_ += recall->has_revoked ? 1 : 0;
    co_return false;
  }
  if (!demand.needs_fence) co_return true;
  if (arbiter_.get_unfenced_range(file, demand.iomode).overlaps(demand.range)) {
    arbiter_.fences_.fence_file(file.id);
  }
  if (arbiter_.get_fencing_range(file, demand.iomode).overlaps(demand.range)) {
    co_await arbiter_.fences_.wait_until_complete(file.fence_id);
    co_return false;
  }
  co_return true;
}

void Arbiter::Claim::enter_queue(const Demand& demand) {
  if (demand_ == demand) return;
  leave_queue();
  demand_ = demand;
  Queue& queue = arbiter_.queues_[demand.file_id];
  queue.all.emplace(sequence_, demand);
  if (demand.is_restrictive()) queue.restrictive.emplace(sequence_, demand);
}

void Arbiter::Claim::leave_queue() {
  if (!demand_) return;
  Queue& queue = arbiter_.queues_.at(demand_->file_id);
  queue.all.erase(sequence_);
  queue.restrictive.erase(sequence_);
  if (queue.all.empty()) arbiter_.queues_.erase(demand_->file_id);
  demand_.reset();
  arbiter_.claim_left_.notify_key(sequence_);
}

// Waiting for the nearest conflicting claim wakes one waiter per hand-over rather than all.
std::optional<uint64_t> Arbiter::Claim::find_predecessor() const {
  const Demands& rivals = arbiter_.queues_.at(demand_->file_id).get_rivals(*demand_);
  for (auto rival = std::reverse_iterator(rivals.lower_bound(sequence_)); rival != rivals.rend();
       ++rival) {
    const Demand& other = rival->second;
    if (other.range.overlaps(demand_->range) && other.is_incompatible_with(*demand_)) {
      return rival->first;
    }
  }
  return std::nullopt;
}

std::vector<Recalls::RecallPointer> Arbiter::Claim::start_recalls(const File& file) {
  const State& state = arbiter_.term_.state;
  const Demand& demand = *demand_;
  LayoutId only_writer_id = 0;
  if (demand.recalls_only_writer && file.only_writer_id != demand.exempt_layout_id) {
    only_writer_id = file.only_writer_id;
  }
  std::vector<Recalls::RecallPointer> recalls;
  visit_rival_layouts(state, file, demand, [&](const Layout& layout) {
    const auto conflicting_iomode = static_cast<pb::Iomode>(demand.tolerated_iomode + 1);
    if (!layout.segments.overlaps(demand.range, conflicting_iomode)) return;
    const bool is_only_writer = layout.id == only_writer_id;
    if (is_only_writer) only_writer_id = 0;
    recalls.push_back(arbiter_.recalls_.start_recall(
        layout, {demand.range, demand.tolerated_iomode, is_only_writer}));
  });
  if (only_writer_id != 0) {
    recalls.push_back(arbiter_.recalls_.start_recall(
        state.layouts.at(only_writer_id),
        {.retained_iomode = pb::IOMODE_WRITE, .includes_only_writer = true}));
  }
  return recalls;
}

ByteRange Arbiter::Claim::widen_range(ByteRange desired) const {
  const Demand& demand = *demand_;
  const ByteRange required = demand.range;
  if (!desired.overlaps(required)) return required;
  ByteRange result = desired.get_hull(required);
  const auto exclude_range = [&](ByteRange obstacle) {
    if (obstacle.is_empty()) return;
    if (obstacle.offset < required.offset) {
      result.offset = std::max(result.offset, std::min(obstacle.end, required.offset));
    }
    if (obstacle.end > required.end) {
      result.end = std::min(result.end, std::max(obstacle.offset, required.end));
    }
  };
  const File& file = arbiter_.term_.state.files.at(demand.file_id);
  exclude_range(arbiter_.get_unfenced_range(file, demand.iomode));
  exclude_range(arbiter_.get_fencing_range(file, demand.iomode));
  for (const auto& [sequence, other] : arbiter_.queues_.at(file.id).get_rivals(demand)) {
    if (result == required) return result;
    if (other.is_incompatible_with(demand)) exclude_range(other.range);
  }
  visit_rival_layouts(arbiter_.term_.state, file, demand, [&](const Layout& layout) {
    for (const SegmentSet::Segment& segment : layout.segments.get_segments()) {
      if (segment.iomode > demand.tolerated_iomode) exclude_range(segment.range);
    }
  });
  return result;
}

bool Arbiter::Claim::confers_only_writer() const {
  const File& file = arbiter_.term_.state.files.at(demand_->file_id);
  return demand_->iomode >= pb::IOMODE_WRITE && arbiter_.queues_.at(file.id).all.size() == 1 &&
         file.writer_ids.size() == file.writer_ids.count(demand_->exempt_layout_id);
}

bool Arbiter::has_exclusive_user(const File& file) const {
  return !file.exclusive_ids.empty() || !get_unfenced_range(file, pb::IOMODE_WRITE).is_empty() ||
         !get_fencing_range(file, pb::IOMODE_WRITE).is_empty();
}

ByteRange Arbiter::get_unfenced_range(const File& file, pb::Iomode iomode) const {
  const bool have_tickets_expired = term_.get_time_until(file.released_expiry) <= 0s;
  return have_tickets_expired ? ByteRange{} : file.released.get_conflict(iomode);
}

ByteRange Arbiter::get_fencing_range(const File& file, pb::Iomode iomode) const {
  return fences_.is_complete(file.fence_id) ? ByteRange{} : file.fenced.get_conflict(iomode);
}

}  // namespace leasefs::metadata
