#include "client/write/batch_compressor.h"

#include <algorithm>

#include "common/arithmetic.h"
#include "common/background.h"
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
// and deliveries take several times as long.
constexpr Duration kMinSlowLatency = 50ms;
// Compression stops above this many fast bytes. The count saturates at twice as many.
constexpr uint64_t kMaxFastBytes = 4 * kMiB;
// After this idle time, earlier deliveries are disregarded. A checkpoint thus starts with
// compression, before any latency of its own is known.
constexpr Duration kDeliveryMemory = 10s;

// Deliveries are also slow if the client lacks processor time. So compression also stops if
// compressing at the present rate of the links would need more than this many concurrent jobs.
constexpr double kMaxJobCountAtLinkRate = 1.5;
constexpr Duration kRateWindow = 100ms;
constexpr double kEarlierJobWeight = 0.875;
// After this long without a job, the speed of compression is measured again.
constexpr Duration kJobMemory = 2s;

}  // namespace

BatchCompressor::BatchCompressor(Runtime& runtime)
    : runtime_(runtime),
      running_jobs_(runtime, kMaxRunningJobCount),
      delivered_bytes_(kRateWindow) {}

uint64_t BatchCompressor::get_fast_bytes() const {
  return runtime_.get_time() - last_delivery_time_ < kDeliveryMemory ? fast_bytes_ : 0;
}

bool BatchCompressor::has_spare_capacity() const {
  const LocalTime now = runtime_.get_time();
  const double bytes_per_second = delivered_bytes_.get_sum(now) / convert_to_seconds(kRateWindow);
  return now - last_job_time_ >= kJobMemory ||
         bytes_per_second * job_seconds_ <= kMaxJobCountAtLinkRate * job_bytes_;
}

void BatchCompressor::record_job(uint64_t original_size, Duration duration) {
  const LocalTime now = runtime_.get_time();
  const double weight =
      now - std::exchange(last_job_time_, now) < kJobMemory ? kEarlierJobWeight : 0;
  job_seconds_ = job_seconds_ * weight + convert_to_seconds(duration);
  job_bytes_ = job_bytes_ * weight + static_cast<double>(original_size);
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
