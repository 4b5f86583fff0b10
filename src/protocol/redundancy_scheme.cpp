#include "protocol/redundancy_scheme.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

namespace leasefs {

Result<RedundancyScheme> check_erasure_coding(RedundancyScheme scheme) {
  const auto [data_count, parity_count] = scheme;
  if (data_count >= kMinDataShardCount && data_count <= kMaxDataShardCount &&
      parity_count >= kMinParityShardCount && parity_count <= kMaxParityShardCount) {
    return scheme;
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "erasure coding {} needs {} to {} data shards and {} to {} parity shards",
                    format_erasure_coding(scheme), kMinDataShardCount, kMaxDataShardCount,
                    kMinParityShardCount, kMaxParityShardCount);
}

pb::RedundancyScheme encode_scheme(RedundancyScheme scheme) {
  pb::RedundancyScheme message;
  message.set_data_shard_count(scheme.data_shard_count);
  message.set_parity_shard_count(scheme.parity_shard_count);
  return message;
}

Result<RedundancyScheme> decode_scheme(const pb::RedundancyScheme& message) {
  const RedundancyScheme scheme{message.data_shard_count(), message.parity_shard_count()};
  if (scheme == RedundancyScheme{0, 0}) return RedundancyScheme();
  if (scheme.data_shard_count == 1 && scheme.parity_shard_count < kMaxMirrorCount) return scheme;
  return check_erasure_coding(scheme);
}

Result<RedundancyScheme> parse_erasure_coding(std::string_view text) {
  const std::pair<std::string, std::string> counts =
      absl::StrSplit(std::string(text), absl::MaxSplits('+', 1));
  RedundancyScheme scheme;
  if (!absl::SimpleAtoi(counts.first, &scheme.data_shard_count) ||
      !absl::SimpleAtoi(counts.second, &scheme.parity_shard_count)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        R"(erasure coding is "{}", not K+M with K data and M parity shards, as in 8+2)",
        absl::CHexEscape(std::string(text)));
  }
  return check_erasure_coding(scheme);
}

std::string format_erasure_coding(RedundancyScheme scheme) {
  return fmt::format("{}+{}", scheme.data_shard_count, scheme.parity_shard_count);
}

std::string describe_scheme(RedundancyScheme scheme) {
  return scheme.is_erasure_coded() ? format_erasure_coding(scheme) + " shards"
                                   : fmt::format("{} mirrors", scheme.get_replica_count());
}

}  // namespace leasefs
