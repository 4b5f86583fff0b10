// The part of Writer that takes the records of staging buffers.
#include "client/write/writer.h"

namespace leasefs::client {
namespace {

// One worker thread copies this much at a time.
constexpr size_t kDrainSliceSize = 512 * kKiB;

}  // namespace

Task<std::shared_ptr<StagingBuffer>> Writer::authorize_buffer(WriteStream& stream,
                                                              const StagingRequest& request) {
  stream.begin_call();
  const absl::Cleanup on_exit = [&stream] { stream.finish_call(); };
  co_return co_await stager_.authorize_buffer(stream, request);
}

// The client's other layouts must outrank a relaxed write, which they learn of only by its stamp.
bool Writer::may_stage() const {
  return pause_count_ == 0 && layout_.permits(kWholeFile, pb::IOMODE_WRITE) &&
         !resize_canceller_.has_pending_resizes() &&
         (!options_.relaxed_ordering || layout_.is_only_writer());
}

std::vector<PayloadSlice> Writer::add_records(std::span<const StagedRecord> records,
                                              const DrainStamps& stamps) {
  last_stamp_ = std::max(last_stamp_, stamps.return_stamp);
  last_call_time_ = std::max(last_call_time_, stamps.call_time);
  if (stamps.clock_violation_count) open_->depend_on_clock(*stamps.clock_violation_count);
  if (on_staged_records_) on_staged_records_(records);
  if (scheduler_) scheduler_->record_write();
  const std::optional<ClusterTime> only_writer_floor = find_merge_floor(stamps.first.time);
  const Striping striping = layout_.get_placement()->get_striping();
  std::vector<PayloadSlice> slices(1);
  while (!records.empty()) {
    // A run of adjacent records with one stamp counts as one write call.
    const ClusterTime stamp = records[0].stamp;
    const ClusterTime merge_floor = only_writer_floor.value_or(stamp);
    ByteRange range{records[0].offset, records[0].offset};
    for (; !records.empty() && records[0].offset == range.end && records[0].stamp == stamp;
         records = records.subspan(1)) {
      if (slices.back().get_size() >= kDrainSliceSize) slices.emplace_back();
      for (std::string_view rest(records[0].bytes, records[0].length); !rest.empty();) {
        const size_t length = striping.get_length_in_unit(range.end, rest.size());
        reserve_fragment(slices.back(), {range.end, rest.substr(0, length)}, stamp, merge_floor);
        range.end += length;
        rest.remove_prefix(length);
      }
    }
    const SpaceRequirement requirement = compute_space_requirement(striping, range);
    add_quota_bytes(requirement);
    space_grant_.charge_call(requirement);
    record_range(range, stamp, merge_floor);
  }
  return slices;
}

void Writer::finish_drain() {
  buffer_.select_file(layout_.get_file_id(), on_file_change_);
  buffer_.seal_excess_batches();
}

}  // namespace leasefs::client
