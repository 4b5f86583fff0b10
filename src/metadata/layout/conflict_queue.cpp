#include "metadata/layout/conflict_queue.h"

#include <absl/functional/function_ref.h>

namespace leasefs::metadata {
namespace {

// An exclusive grant that conflicts with more layouts than this recalls their shared segments in
// full. Otherwise N writers that each ask for their own range would cause N * N recalls.
constexpr size_t kMaxPartialRecallCount = 64;

// Returns the hull of `range` and the IOMODE_WRITE segments of `layout` that overlap it.
ByteRange extend_to_shared_segments(ByteRange range, const Layout& layout) {
  ByteRange hull = range;
  for (const SegmentSet::Segment& segment : layout.segments.get_segments()) {
    if (segment.iomode == pb::IOMODE_WRITE && segment.range.overlaps(range)) {
      hull = hull.get_hull(segment.range);
    }
  }
  return hull;
}

// Returns the first exclusive segment that ends after `offset`.
auto find_exclusive_segment(const File& file, uint64_t offset) {
  return file.exclusive_segments.lower_bound({.end = offset + 1});
}

// Returns the layouts that might hold more in the requested range than it tolerates, in ascending
// order.
std::vector<LayoutId> find_rival_ids(const File& file, const AccessRequest& access) {
  if (access.tolerated_iomode == pb::IOMODE_EXCLUSIVE) return {};
  if (access.tolerated_iomode == pb::IOMODE_NONE) {
    return {file.layout_ids.begin(), file.layout_ids.end()};
  }
  std::vector<LayoutId> layout_ids;
  if (access.tolerated_iomode == pb::IOMODE_READ) {
    for (auto writer = file.shared_writers.lower_bound({access.range.offset + 1, 0});
         writer != file.shared_writers.end(); ++writer) {
      layout_ids.push_back(writer->second);
    }
  }
  for (auto segment = find_exclusive_segment(file, access.range.offset);
       segment != file.exclusive_segments.end() && segment->offset < access.range.end; ++segment) {
    layout_ids.push_back(segment->layout_id);
  }
  std::ranges::sort(layout_ids);
  layout_ids.erase(std::unique(layout_ids.begin(), layout_ids.end()), layout_ids.end());
  return layout_ids;
}

// Calls `visit(range)` for the segments of other layouts that limit the widening of a grant: every
// shared one that conflicts, and the nearest exclusive one on each side.
void visit_obstacles(const State& state, const File& file, const AccessRequest& access,
                     absl::FunctionRef<void(ByteRange)> visit) {
  if (access.tolerated_iomode == pb::IOMODE_EXCLUSIVE) return;
  const auto visit_nearest = [&](auto first, auto last) {
    const auto segment = std::find_if(first, last, [&](const ExclusiveSegment& candidate) {
      return candidate.layout_id != access.exempt_layout_id;
    });
    if (segment != last) visit({segment->offset, segment->end});
  };
  const auto position = find_exclusive_segment(file, access.range.offset);
  visit_nearest(position, file.exclusive_segments.end());
  visit_nearest(std::reverse_iterator(position), file.exclusive_segments.rend());
  if (access.tolerated_iomode == pb::IOMODE_WRITE) return;
  for (const auto& [shared_end, layout_id] : file.shared_writers) {
    if (layout_id == access.exempt_layout_id) continue;
    for (const auto& [range, iomode] : state.layouts.at(layout_id).segments.get_segments()) {
      if (iomode == pb::IOMODE_WRITE) visit(range);
    }
  }
}

}  // namespace

AccessRequest AccessRequest::make_grant(FileId file_id, ByteRange range, pb::Iomode iomode,
                                        LayoutId layout_id) {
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

AccessRequest AccessRequest::make_growth(const File& file, uint64_t size, LayoutId layout_id) {
  // An appender and an only writer rely on the size that came with their grant.
  AccessRequest access = make_grant(file.id, {file.size, size}, pb::IOMODE_WRITE, layout_id);
  access.changes_size = true;
  access.needs_fence = false;
  return access;
}

AccessRequest AccessRequest::make_truncate(const File& file, uint64_t size, LayoutId layout_id) {
  return {.file_id = file.id,
          .range = {std::min(size, kMaxFileSize - 1), kMaxFileSize},
          .iomode = pb::IOMODE_EXCLUSIVE,
          .tolerated_iomode = pb::IOMODE_READ,
          .recalls_only_writer = size > file.size,
          .changes_size = true,
          .is_truncate = true,
          .exempt_layout_id = layout_id};
}

AccessRequest AccessRequest::make_recall(FileId file_id, ByteRange range, ClientId client_id) {
  return {.file_id = file_id,
          .range = range,
          .iomode = pb::IOMODE_EXCLUSIVE,
          .tolerated_iomode = pb::IOMODE_NONE,
          .only_client_id = client_id};
}

ConflictQueue::ConflictQueue(Term& term, Recalls& recalls, Fences& fences)
    : term_(term),
      recalls_(recalls),
      fences_(fences),
      claim_left_(term.runtime),
      resumption_permits_(term.runtime, kResumptionGroupSize) {
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      const File* file = term_.state.find_file(removed.file_id);
      if (file == nullptr || file->layout_ids.empty()) recent_truncates_.erase(removed.file_id);
    }
  });
}

Task<bool> ConflictQueue::Claim::try_acquire(AccessRequest access) {
  enter_queue(access);
  if (const std::optional<uint64_t> predecessor = find_predecessor()) {
    co_await conflict_queue_.claim_left_.wait(*predecessor);
    co_return false;
  }
  is_past_predecessors_ = true;
  const uint64_t mass_recall_sequence =
      conflict_queue_.queues_.at(access.file_id).mass_recall_sequence;
  if (access.is_exclusive_grant() && mass_recall_sequence != 0 &&
      mass_recall_sequence != sequence_) {
    co_await conflict_queue_.claim_left_.wait(mass_recall_sequence);
    co_return false;
  }
  const File& file = conflict_queue_.term_.state.files.at(access.file_id);
  const auto recalls = start_recalls(file);
  if (access.is_truncate &&
      (!recalls.empty() || conflict_queue_.get_truncated_range(file.id) == access.range)) {
    conflict_queue_.recent_truncates_[file.id] = {access.range,
                                                  conflict_queue_.term_.get_ticket_horizon()};
  }
  if (!recalls.empty()) {
    has_given_up_ = !co_await conflict_queue_.recalls_.wait_until_finished(
        recalls, requester_, [this] { leave_queue(); });
    if (has_given_up_) co_return false;
    enter_queue(access);
    recalled_count_ += recalls.size();
    for (const auto& recall : recalls) revoked_count_ += recall->has_revoked ? 1 : 0;
    if (conflict_queue_.queues_.at(access.file_id).all.size() > kResumptionGroupSize) {
      // In groups, so that the first grants are journaled and sent while the others are made.
      const auto permit = co_await conflict_queue_.resumption_permits_.acquire();
      co_await sleep_for(conflict_queue_.term_.runtime, 0s);
    }
    // A recall of write access ends with its fence, even if the request is no longer valid. An
    // operator's recall has its own.
    const File* recalled_file = conflict_queue_.term_.state.find_file(access.file_id);
    if (recalled_file != nullptr && std::ranges::any_of(recalls, [](const auto& recall) {
          return recall->scope.retained_iomode == pb::IOMODE_READ;
        })) {
      co_await try_fence(*recalled_file);
    }
    co_return false;
  }
  // A failover may have separated this truncate's recalls from their fence.
  if (access.is_truncate &&
      conflict_queue_.term_.get_time() < conflict_queue_.term_.get_inherited_expiry() &&
      !co_await try_fence(file)) {
    co_return false;
  }
  if (access.changes_size) {
    co_return co_await conflict_queue_.recalls_.get_view_leases().try_revoke(file.id);
  }
  if (!access.needs_fence) co_return true;
  if (access.recalls_only_writer &&
      !co_await conflict_queue_.recalls_.get_view_leases().try_revoke_evicted(file.id)) {
    co_return false;
  }
  co_return co_await try_fence(file);
}

Task<bool> ConflictQueue::Claim::try_fence(const File& file) {
  const AccessRequest& access = *access_;
  if (conflict_queue_.get_unfenced_range(file, access.iomode).overlaps(access.range)) {
    conflict_queue_.fences_.fence_file(file.id);
  }
  if (conflict_queue_.get_fencing_range(file, access.iomode).overlaps(access.range)) {
    co_await conflict_queue_.fences_.wait_until_complete(file.fence_id);
    co_return false;
  }
  co_return true;
}

void ConflictQueue::Claim::enter_queue(const AccessRequest& access) {
  if (access_ == access) return;
  leave_queue();
  access_ = access;
  is_past_predecessors_ = false;
  Queue& queue = conflict_queue_.queues_[access.file_id];
  queue.all.emplace(sequence_, access);
  if (access.is_restrictive()) queue.restrictive.emplace(sequence_, access);
}

void ConflictQueue::Claim::leave_queue() {
  if (!access_) return;
  Queue& queue = conflict_queue_.queues_.at(access_->file_id);
  queue.all.erase(sequence_);
  queue.restrictive.erase(sequence_);
  if (queue.mass_recall_sequence == sequence_) queue.mass_recall_sequence = 0;
  if (queue.all.empty()) conflict_queue_.queues_.erase(access_->file_id);
  access_.reset();
  conflict_queue_.claim_left_.notify_key(sequence_);
}

// Waiting for the nearest conflicting claim wakes one waiter per hand-over rather than all.
std::optional<uint64_t> ConflictQueue::Claim::find_predecessor() const {
  if (is_past_predecessors_) return std::nullopt;
  const AccessRequests& rivals =
      conflict_queue_.queues_.at(access_->file_id).get_competing_requests(*access_);
  for (auto rival = std::reverse_iterator(rivals.lower_bound(sequence_)); rival != rivals.rend();
       ++rival) {
    const AccessRequest& other = rival->second;
    if (other.range.overlaps(access_->range) && other.is_incompatible_with(*access_)) {
      return rival->first;
    }
  }
  return std::nullopt;
}

std::vector<Recalls::RecallPointer> ConflictQueue::Claim::start_recalls(const File& file) {
  const State& state = conflict_queue_.term_.state;
  const AccessRequest& access = *access_;
  LayoutId only_writer_id = 0;
  if (access.recalls_only_writer && file.only_writer_id != access.exempt_layout_id) {
    only_writer_id = file.only_writer_id;
  }
  const auto conflicting_iomode = static_cast<pb::Iomode>(access.tolerated_iomode + 1);
  std::vector<const Layout*> rivals;
  for (LayoutId layout_id : find_rival_ids(file, access)) {
    const Layout& layout = state.layouts.at(layout_id);
    // The migration has fenced a superseded layout, whose holder returns it only after an OPEN that
    // may be queued behind this claim.
    if (layout_id == access.exempt_layout_id || layout.is_superseded) continue;
    if (access.only_client_id != 0 && access.only_client_id != layout.client_id) continue;
    if (layout.segments.overlaps(access.range, conflicting_iomode)) rivals.push_back(&layout);
  }
  const bool is_mass_recall = access.is_exclusive_grant() && rivals.size() > kMaxPartialRecallCount;
  if (is_mass_recall) {
    conflict_queue_.queues_.at(file.id).mass_recall_sequence = sequence_;
    // Otherwise each later claim would cut its range out of the requester's own segment.
    const Layout* requester = state.find_layout(access.exempt_layout_id);
    if (requester != nullptr && requester->segments.overlaps(access.range, conflicting_iomode)) {
      rivals.push_back(requester);
    }
  }

  std::vector<Recalls::RecallPointer> recalls;
  for (const Layout* layout : rivals) {
    const bool is_only_writer = layout->id == only_writer_id;
    if (is_only_writer) only_writer_id = 0;
    const ByteRange range =
        is_mass_recall ? extend_to_shared_segments(access.range, *layout) : access.range;
    recalls.push_back(conflict_queue_.recalls_.start_recall(
        *layout, {range, access.tolerated_iomode, is_only_writer}));
  }
  if (only_writer_id != 0) {
    recalls.push_back(conflict_queue_.recalls_.start_recall(
        state.layouts.at(only_writer_id),
        {.retained_iomode = pb::IOMODE_WRITE, .includes_only_writer = true}));
  }
  return recalls;
}

ByteRange ConflictQueue::Claim::widen_range(ByteRange desired) const {
  const AccessRequest& access = *access_;
  const ByteRange required = access.range;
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
  const File& file = conflict_queue_.term_.state.files.at(access.file_id);
  exclude_range(conflict_queue_.get_unfenced_range(file, access.iomode));
  exclude_range(conflict_queue_.get_fencing_range(file, access.iomode));
  if (const ByteRange truncated = conflict_queue_.get_truncated_range(file.id);
      access.iomode >= pb::IOMODE_WRITE && !truncated.overlaps(required)) {
    exclude_range(truncated);
  }
  for (const auto& [sequence, other] :
       conflict_queue_.queues_.at(file.id).get_competing_requests(access)) {
    if (result == required) return result;
    if (other.is_incompatible_with(access)) exclude_range(other.range);
  }
  if (result != required) visit_obstacles(conflict_queue_.term_.state, file, access, exclude_range);
  return result;
}

bool ConflictQueue::Claim::confers_only_writer() const {
  const File& file = conflict_queue_.term_.state.files.at(access_->file_id);
  return access_->iomode >= pb::IOMODE_WRITE &&
         conflict_queue_.queues_.at(file.id).all.size() == 1 &&
         file.writer_ids.size() == file.writer_ids.count(access_->exempt_layout_id);
}

bool ConflictQueue::has_exclusive_user(const File& file) const {
  return !file.exclusive_segments.empty() ||
         !get_unfenced_range(file, pb::IOMODE_WRITE).is_empty() ||
         !get_fencing_range(file, pb::IOMODE_WRITE).is_empty();
}

ByteRange ConflictQueue::get_truncated_range(FileId file_id) const {
  const RecentTruncate* truncate = find_value(recent_truncates_, file_id);
  return truncate != nullptr && truncate->expiry > term_.get_time() ? truncate->range : ByteRange{};
}

ByteRange ConflictQueue::get_unfenced_range(const File& file, pb::Iomode iomode) const {
  const bool have_tickets_expired = term_.get_time_until(file.released_expiry) <= 0s;
  return have_tickets_expired ? ByteRange{} : file.released.get_conflict(iomode);
}

ByteRange ConflictQueue::get_fencing_range(const File& file, pb::Iomode iomode) const {
  return fences_.is_complete(file.fence_id) ? ByteRange{} : file.fenced.get_conflict(iomode);
}

}  // namespace leasefs::metadata
