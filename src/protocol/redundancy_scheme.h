// How the replicas of a stripe protect its data. See journal/erasure-coding-design.md.
#pragma once

#include <string>
#include <string_view>

#include "common/result.h"
#include "protocol/types.pb.h"

namespace leasefs {

inline constexpr uint32_t kMaxMirrorCount = 8;
inline constexpr uint32_t kMinDataShardCount = 2;
inline constexpr uint32_t kMaxDataShardCount = 32;
inline constexpr uint32_t kMinParityShardCount = 2;
inline constexpr uint32_t kMaxParityShardCount = 4;
inline constexpr uint32_t kMaxShardCount = kMaxDataShardCount + kMaxParityShardCount;

// Any data_shard_count replicas with different shard indexes have a stripe's data. Mirrors are the
// case of one data shard: they are interchangeable, and all have the shard index 0.
struct RedundancyScheme {
  uint32_t data_shard_count = 1;
  uint32_t parity_shard_count = 0;

  static constexpr RedundancyScheme create_mirrored(uint32_t mirror_count) {
    return {1, mirror_count - 1};
  }

  [[nodiscard]] bool is_erasure_coded() const { return data_shard_count > 1; }
  // The size of a *full set*.
  [[nodiscard]] uint32_t get_replica_count() const { return data_shard_count + parity_shard_count; }
  // The replicas in sync and up that a commit needs.
  [[nodiscard]] uint32_t get_commit_count() const {
    return is_erasure_coded() ? data_shard_count + 1 : get_replica_count();
  }
  // The most replicas of a full set in one failure domain. Commits survive its loss with shards.
  [[nodiscard]] uint32_t get_max_replicas_per_domain() const {
    return is_erasure_coded() ? parity_shard_count - 1 : 1;
  }

  auto operator<=>(const RedundancyScheme&) const = default;
};

pb::RedundancyScheme encode_scheme(RedundancyScheme scheme);
// An empty `message` is one mirror. Fails with kInvalidArgument if a count is out of range.
Result<RedundancyScheme> decode_scheme(const pb::RedundancyScheme& message);

// Returns `scheme`, or kInvalidArgument unless it is erasure-coded and within the limits.
Result<RedundancyScheme> check_erasure_coding(RedundancyScheme scheme);
// Parses "K+M".
Result<RedundancyScheme> parse_erasure_coding(std::string_view text);
// Returns "K+M".
std::string format_erasure_coding(RedundancyScheme scheme);
// Returns text such as "2 mirrors" or "8+2 shards".
std::string describe_scheme(RedundancyScheme scheme);

}  // namespace leasefs
