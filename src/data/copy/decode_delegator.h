// Has the sources of a rebuild decode its rows in turn, so that each link, the target's too,
// carries the shard about once. See journal/shard-rebuild.md.
#pragma once

#include "data/copy/fragment_fetcher.h"

namespace leasefs::data {

class DecodeDelegator {
 public:
  DecodeDelegator(Storage& storage, ShardSources& sources);

  // Adds the needed cells that one source can decode from the complete ones. It reports no failure:
  // a FragmentFetcher asks all sources for the rest, and alone decides what is lost.
  Task<> add_decoded_cells(FragmentDrafts& drafts);

 private:
  struct Decoder {
    ShardSource* source = nullptr;
    uint64_t random_rank = 0;  // Small shards must not all choose the same decoders.
    uint64_t pending_bytes = 0;
    uint64_t total_bytes = 0;
    bool has_failed = false;  // It remains a source for the others.
  };

  // Returns those whose sessions are usable, the least busy first.
  std::vector<Decoder*> rank_decoders();
  Task<Status> call_decoder(Decoder& decoder, pb::DecodeFragments::Request request,
                            const FragmentRowsList& requested, FragmentDrafts& drafts);

  Storage& storage_;
  std::vector<Decoder> decoders_;
};

}  // namespace leasefs::data
