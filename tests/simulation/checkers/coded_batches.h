// The erasure-coded batches of one stripe, joined from the fragments that clients send.
#pragma once

#include <map>
#include <optional>

#include "protocol/batch.h"
#include "protocol/erasure/fragment_map.h"

namespace leasefs::simulation {

class CodedBatches {
 public:
  // Returns the original bytes of the batch once k of its fragments are known. Fails if the
  // fragment contradicts the others.
  Result<std::optional<std::string>> add_fragment(const pb::Batch& descriptor,
                                                  const Buffer& payload);
  // Returns the leading requested bytes that the reply's fragment map describes. Fails unless
  // `payload` has exactly the shard's part of them.
  [[nodiscard]] Result<std::string> resolve_reply(RedundancyScheme scheme,
                                                  const pb::Read::Request& request,
                                                  const pb::Read::Reply& reply,
                                                  std::string_view payload) const;

 private:
  struct CodedBatch {
    std::map<uint32_t, std::string> fragments;  // By shard index. All, once the batch is joined.
    std::optional<std::string> original;
  };

  static Status join_batch(const pb::Batch& descriptor, CodedBatch& batch);

  std::map<BatchId, CodedBatch> batches_;
};

}  // namespace leasefs::simulation
