#include "client/migration/file_copier.h"

#include <absl/hash/hash.h>

#include "client/read/reader.h"
#include "common/task_group.h"

namespace leasefs::client {
namespace {

constexpr SizeLimit kChunkSize{"migration_chunk_size", 16 * kMiB, 4 * kKiB};
constexpr SizeLimit kBytesPerCommit{"migration_bytes_per_commit", kGiB, 1024};
constexpr size_t kMaxRunningListCount = 256;

}  // namespace

Task<Result<std::shared_ptr<Handle>>> FileCopier::open_target() {
  auto opened = co_await session_.open_handle(target_request_, {.relaxed_ordering = true});
  if (has_error(opened, ErrorCode::kNotFound) || has_error(opened, ErrorCode::kStaleFile)) {
    co_return make_error(ErrorCode::kExpired, "the copy was deleted at the end of the lease");
  }
  CO_RETURN_IF_ERROR(opened);
  co_return std::move(opened->handle);
}

Task<Status> FileCopier::fetch_pages(std::span<StripeLister> listers, uint64_t end) {
  TaskGroup tasks(session_.get_runtime(), kMaxRunningListCount);
  for (StripeLister& lister : listers) {
    if (!lister.has_listed(end)) co_await tasks.start_task(lister.fetch_pages(end));
  }
  co_return co_await tasks.finish();
}

std::vector<ListedExtent> FileCopier::take_changed_extents(std::span<StripeLister> listers,
                                                           uint64_t chunk_offset) {
  const uint64_t chunk_end = chunk_offset + session_.get_runtime().get_size_limit(kChunkSize);
  std::vector<ListedExtent> changed_extents;
  for (StripeLister& lister : listers) {
    const std::vector<ListedExtent> extents = lister.take_extents(chunk_end);
    if (extents.empty()) continue;
    uint64_t fingerprint = 0;
    for (const auto& [range, stamp, layout_id] : extents) {
      fingerprint = absl::HashOf(fingerprint, range.offset, range.end, stamp, layout_id);
    }
    const auto [entry, is_new] = fingerprints_.try_emplace({chunk_offset, lister.get_stripe()});
    if (std::exchange(entry->second, fingerprint) == fingerprint && !is_new) continue;
    changed_extents.insert(changed_extents.end(), extents.begin(), extents.end());
  }
  std::ranges::sort(changed_extents, {},
                    [](const ListedExtent& extent) { return extent.range.offset; });
  return changed_extents;
}

// The bytes may be newer than their listed stamps. The next pass then finds another fingerprint.
Task<Status> FileCopier::copy_extents(std::span<const ListedExtent> extents,
                                      uint64_t chunk_offset) {
  const Buffer buffer = Buffer::allocate(extents.back().range.end - chunk_offset);
  const auto get_address = [&](ByteRange range) {
    return buffer.data() + (range.offset - chunk_offset);
  };
  RangeSet ranges;
  for (const ListedExtent& extent : extents) ranges.add_range(extent.range);
  // Unlike read_pieces(), this also returns the stored bytes that a lost write hides.
  ReadPlan plan(source_.get_layout().get_placement()->get_striping(), kMaxFileSize);
  for (const ByteRange range : ranges.get_ranges()) {
    plan.add_range(range.offset, range.end - range.offset, get_address(range));
  }
  CO_RETURN_IF_ERROR(
      co_await execute_plan(source_.get_layout(), source_.get_budgets().read_window, plan));

  if (!cursor_) {
    CO_ASSIGN_OR_RETURN(auto handle, co_await open_target());
    cursor_ = std::make_unique<Handle::Cursor>(std::move(handle));
  }
  Writer& writer = cursor_->handle->get_writer();
  const Layout& layout = cursor_->handle->get_layout();
  for (const auto& [range, stamp, layout_id] : extents) {
    const std::array pieces{
        WritePiece{range.offset, {get_address(range), range.end - range.offset}}};
    const ReservedStamps stamps{
        .layout_id = layout.get_id(),
        .term = layout.get_version().term,
        .first_time = stamp,
        .count = 1,
        .clock_violation_count = layout.get_lease()->get_clock().get_violation_count()};
    CO_RETURN_IF_ERROR(co_await writer.write_with_stamps(cursor_->stream, pieces, range, stamps));
  }
  uncommitted_bytes_ += plan.get_byte_count();
  if (uncommitted_bytes_ < session_.get_runtime().get_size_limit(kBytesPerCommit)) {
    co_return Status();
  }
  uncommitted_bytes_ = 0;
  co_return co_await writer.commit();
}

Task<Status> FileCopier::copy_lost_writes(std::span<const StripeLister> listers) {
  // A replica keeps the lost writes of the highest loss id, and readers ignore those of lower ones.
  uint64_t loss_id = 0;
  for (const StripeLister& lister : listers) loss_id = std::max(loss_id, lister.get_loss_id());
  std::vector<LostWrite> writes;
  for (const StripeLister& lister : listers) {
    if (lister.get_loss_id() != loss_id) continue;
    writes.insert(writes.end(), lister.get_lost_writes().begin(), lister.get_lost_writes().end());
  }
  if (writes.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(const auto handle, co_await open_target());
  co_return co_await handle->get_writer().commit_lost_writes(writes, loss_id, /*report_id=*/1);
}

Task<Result<uint64_t>> FileCopier::run_pass() {
  Layout& layout = source_.get_layout();
  CO_RETURN_IF_ERROR(co_await layout.refresh());
  CO_RETURN_IF_ERROR(layout.check_storage());
  const uint64_t change_count = layout.get_view().get_change_count();
  copied_versions_.resize(layout.get_placement()->stripes.size());
  std::vector<StripeLister> listers;
  for (uint32_t stripe = 0; stripe < copied_versions_.size(); ++stripe) {
    const uint64_t version = layout.get_view().get_min_version(stripe);
    if (std::exchange(copied_versions_[stripe], version) != version) {
      listers.emplace_back(layout, stripe);
    }
  }
  const uint64_t chunk_size = session_.get_runtime().get_size_limit(kChunkSize);
  uint64_t copied_bytes = 0;
  while (!listers.empty()) {
    const uint64_t offset =
        std::ranges::min_element(listers, {}, &StripeLister::get_next_offset)->get_next_offset();
    if (offset == kMaxFileSize) break;
    const uint64_t chunk_offset = offset - offset % chunk_size;
    CO_RETURN_IF_ERROR(
        co_await fetch_pages(listers, std::min(chunk_offset + chunk_size, kMaxFileSize)));
    const std::vector<ListedExtent> extents = take_changed_extents(listers, chunk_offset);
    if (extents.empty()) continue;
    CO_RETURN_IF_ERROR(co_await copy_extents(extents, chunk_offset));
    session_.get_runtime().reach_fault_point("migration_chunk_copied");
    for (const ListedExtent& extent : extents)
      copied_bytes += extent.range.end - extent.range.offset;
    CO_RETURN_IF_ERROR(co_await on_chunk_(copied_bytes));
  }
  if (cursor_) {
    CO_RETURN_IF_ERROR(co_await cursor_->handle->get_writer().commit(Writer::CommitMode::kClose));
    cursor_.reset();
  }
  CO_RETURN_IF_ERROR(co_await copy_lost_writes(listers));
  for (const StripeLister& lister : listers) {
    uncommitted_end_ = std::max(uncommitted_end_, lister.get_uncommitted_end());
  }
  co_return change_count;
}

}  // namespace leasefs::client
