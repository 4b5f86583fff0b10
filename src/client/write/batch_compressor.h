// Compresses sealed batches, and decides when that shortens their delivery.
#pragma once

#include "common/async.h"
#include "common/buffer.h"
#include "common/decaying_sum.h"
#include "protocol/data.pb.h"
#include "protocol/types.pb.h"

namespace leasefs::client {

// The Sessions of one DataServerPool share it. With COMPRESSION_AUTO, it compresses while most
// batches are delivered slowly, provided that its threads can exceed the rate of those deliveries.
// See journal/compression.md.
class BatchCompressor {
 public:
  explicit BatchCompressor(Runtime& runtime);

  // Returns false, quickly, if compress_batch() is not worth calling.
  [[nodiscard]] bool should_compress(const BufferList& payload, pb::Compression mode) const;
  // Replaces `descriptor` and `payload`, unless they do not shrink or compression stops meanwhile.
  Task<> compress_batch(pb::Batch& descriptor, BufferList& payload, uint32_t stripe_unit,
                        pb::Compression mode);
  // `latency` is the time from the first attempt to send a batch to its last acknowledgement.
  void record_delivery(uint64_t original_size, uint64_t sent_size, Duration latency);

 private:
  [[nodiscard]] bool is_enabled(pb::Compression mode) const;
  [[nodiscard]] uint64_t get_fast_bytes() const;
  [[nodiscard]] double get_job_bytes_per_second() const;
  [[nodiscard]] bool has_spare_capacity() const;
  void record_job(uint64_t original_size, Duration duration);

  Runtime& runtime_;
  Semaphore running_jobs_;
  // The bytes of recent fast deliveries, less those of slow ones.
  uint64_t fast_bytes_ = 0;
  LocalTime last_delivery_time_;
  DecayingSum delivered_bytes_;
  // The geometric mean of the recent jobs. Their time includes waits for a processor.
  double job_bytes_per_second_;
  LocalTime last_job_time_;
};

}  // namespace leasefs::client
