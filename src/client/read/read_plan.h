// Turns byte ranges into READ requests.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>

#include "common/buffer.h"
#include "protocol/data.pb.h"
#include "protocol/placement.h"
#include "protocol/segments.h"

namespace leasefs::client {

// One READ, and where its payload goes.
struct StripeRead {
  pb::Read::Request request;  // Without ticket and min_version.
  uint64_t byte_count = 0;
  ByteRange range;  // The smallest range that contains all requested bytes.
  std::vector<std::span<char>> destinations;
  Buffer payload;  // Receives the verified bytes if there are no destinations.
  uint64_t first_lost_offset = kMaxFileSize;  // See lost_bytes.h.
  // If set, it is called when the READ waits for the return of a server, or for a layout.
  std::function<void()> on_wait;
};

// Collects few requests of at most get_max_request_size() each.
class ReadPlan {
 public:
  static constexpr uint64_t kMaxRequestSize = kMiB;  // For mirrors.

  // A READ of shards is one call to each data shard, so it is larger.
  static uint64_t get_max_request_size(Striping striping) {
    return std::min(striping.data_shard_count, 4U) * kMaxRequestSize;
  }

  ReadPlan(Striping striping, uint64_t file_size) : striping_(striping), file_size_(file_size) {}

  // Adds the part of the `length` bytes at `offset` that lies below the file size. Either every
  // `destination` of a plan is null, or none is.
  void add_range(uint64_t offset, uint64_t length, char* destination);

  std::vector<StripeRead>& get_reads() { return reads_; }
  [[nodiscard]] uint64_t get_byte_count() const { return byte_count_; }
  // The lowest of the executed reads; kMaxFileSize if they met no lost byte.
  [[nodiscard]] uint64_t find_first_lost_offset() const;

 private:
  StripeRead& select_read(uint32_t stripe, uint64_t length);

  Striping striping_;
  uint64_t file_size_;
  std::vector<StripeRead> reads_;
  absl::flat_hash_map<uint32_t, size_t> latest_indices_;  // By stripe.
  uint64_t byte_count_ = 0;
};

}  // namespace leasefs::client
