// Checks that the batches of a LAYOUTCOMMIT are durable on enough replicas of each listed stripe.
#pragma once

#include "metadata/servers/data_servers.h"
#include "protocol/layout.pb.h"
#include "protocol/packed_counts.h"

namespace leasefs::metadata {

// Thousands of commits list the same stripes. So it caches those that have a commit quorum, until
// their file's placement or the health of a server changes.
class CommitChecker {
 public:
  struct Outcome {
    // Every writable replica has acknowledged the batches, under the current placement and in its
    // current incarnation.
    bool is_acknowledged = true;
    std::vector<ServerId> stale_server_ids;
    std::optional<uint32_t> stripe_without_quorum;  // The first one.
  };

  CommitChecker(Term& term, DataServers& servers);

  // `batch_counts` are those of `request`, whose server_ids must have one incarnation each.
  Outcome check_stripes(const File& file, const pb::LayoutCommit::Request& request,
                        std::span<const IndexedCount> batch_counts);

 private:
  struct WritableStripe {
    absl::InlinedVector<ServerId, 4> server_ids;
    uint64_t changed_epoch = 0;
  };
  struct FileStripes {
    explicit FileStripes(uint32_t stripe_count) : stripes(stripe_count) {}

    SparseArray<WritableStripe> stripes;
    // Once `stripes` has all: their servers and their highest changed_epoch.
    std::optional<WritableStripe> union_of_all;
  };

  static WritableStripe unite_stripes(const SparseArray<WritableStripe>& stripes);

  const State& state_;
  const DataServers& servers_;
  // Of files with several writers.
  absl::flat_hash_map<FileId, FileStripes> stripes_with_quorum_;
};

}  // namespace leasefs::metadata
