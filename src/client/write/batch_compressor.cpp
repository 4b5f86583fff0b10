#include "client/write/batch_compressor.h"

#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"
#include "common/background.h"
#include "common/memory_reserve.h"
#include "protocol/compression/batch_compression.h"

namespace leasefs::client {
namespace {

// The cost of a smaller batch is dominated by its frame and its tasks, so compression gains
// nothing.
constexpr SizeLimit kMinBatchSize{"min_compressed_batch_size", 4 * kKiB, kMinCompressedBlockSize};
constexpr SizeLimit kMaxBlockSize{"max_compressed_block_size", kDefaultCompressedBlockSize,
                                  kMinCompressedBlockSize};
// One for each background thread.
constexpr uint64_t kMaxRunningJobCount = 4;

// A delivery that takes less is *fast*. When the servers are the bottleneck, the send window fills
// and deliveries take far longer.
constexpr Duration kMinSlowLatency = 20ms;
// Compression stops above this many fast bytes. The count saturates at twice as many.
constexpr uint64_t kMaxFastBytes = 2 * kMiB;
// After this idle time, earlier deliveries are disregarded. A checkpoint thus starts with
// compression, before any latency of its own is known.
constexpr Duration kDeliveryMemory = 10s;

// Deliveries are also slow if the client lacks processor time. So compression also stops if
// compressing at the present rate of the links would need more than this many concurrent jobs.
constexpr double kMaxJobCountAtLinkRate = 1.5;
constexpr Duration kRateWindow = 100ms;
constexpr double kLatestJobWeight = 0.125;
// After kJobMemory without a job, this speed is presumed again.
constexpr double kInitialJobBytesPerSecond = 400 * kMiB;
constexpr Duration kJobMemory = 2s;

}  // namespace

BatchCompressor::BatchCompressor(Runtime& runtime)
    : runtime_(runtime),
      running_jobs_(runtime, kMaxRunningJobCount),
      delivered_bytes_(kRateWindow),
      job_bytes_per_second_(kInitialJobBytesPerSecond) {}

uint64_t BatchCompressor::get_fast_bytes() const {
  return runtime_.get_time() - last_delivery_time_ < kDeliveryMemory ? fast_bytes_ : 0;
}

double BatchCompressor::get_job_bytes_per_second() const {
  return runtime_.get_time() - last_job_time_ < kJobMemory ? job_bytes_per_second_
                                                           : kInitialJobBytesPerSecond;
}

bool BatchCompressor::has_spare_capacity() const {
  return delivered_bytes_.get_sum(runtime_.get_time()) / convert_to_seconds(kRateWindow) <=
         kMaxJobCountAtLinkRate * get_job_bytes_per_second();
}

// An arithmetic mean of the times would let one preempted job pause the compression.
void BatchCompressor::record_job(uint64_t original_size, Duration duration) {
  const double bytes_per_second =
      static_cast<double>(original_size) / convert_to_seconds(std::max<Duration>(duration, 1us));
  const double mean = get_job_bytes_per_second();
  job_bytes_per_second_ = mean * std::pow(bytes_per_second / mean, kLatestJobWeight);
  last_job_time_ = runtime_.get_time();
}

bool BatchCompressor::is_enabled(pb::Compression mode) const {
  return mode == pb::COMPRESSION_ALWAYS ||
         (mode != pb::COMPRESSION_NEVER && get_fast_bytes() <= kMaxFastBytes &&
          has_spare_capacity());
}

bool BatchCompressor::should_compress(const BufferList& payload, pb::Compression mode) const {
  return is_enabled(mode) && get_total_size(payload) >= runtime_.get_size_limit(kMinBatchSize) &&
         std::ranges::any_of(payload, is_likely_compressible, &Buffer::get_view);
}

Task<> BatchCompressor::compress_batch(pb::Batch& descriptor, BufferList& payload,
                                       uint32_t stripe_unit, pb::Compression mode) {
  const auto permit = co_await running_jobs_.acquire();
  if (!is_enabled(mode)) co_return;
  // A contiguous copy and the output, each rounded up to its size class.
  const auto reservation = MemoryReservation::try_create_optional(3 * get_total_size(payload));
  if (!reservation) co_return;
  const auto batch = std::make_shared<EncodedBatch>(descriptor, payload);
  const LocalTime start_time = runtime_.get_time();
  co_await run_in_background(
      runtime_, [batch, stripe_unit, block_size = runtime_.get_size_limit(kMaxBlockSize)] {
        compress_encoded_batch(*batch, stripe_unit, block_size);
      });
  record_job(get_total_size(payload), runtime_.get_time() - start_time);
  descriptor = std::move(batch->descriptor);
  payload = std::move(batch->payload);
}

void BatchCompressor::record_delivery(uint64_t original_size, uint64_t sent_size,
                                      Duration latency) {
  // Jobs that are all busy then exceed their limit, whatever the ratio.
  delivered_bytes_.add_value(std::max(sent_size, original_size / 2), runtime_.get_time());
  const uint64_t fast_bytes = get_fast_bytes();
  fast_bytes_ = latency < kMinSlowLatency ? std::min(fast_bytes + original_size, 2 * kMaxFastBytes)
                                          : subtract_saturating(fast_bytes, original_size);
  last_delivery_time_ = runtime_.get_time();
}

}  // namespace leasefs::client
