// Obtains the cells of one shard from the peers: as they are from a peer with the same shard index,
// and else by decoding the rows of the others. Each row may come from different peers.
#pragma once

#include <bit>
#include <list>

#include "data/copy/peer_session.h"
#include "data/replica/fragment_io.h"

namespace leasefs::data {

// True if the cells that `shards` have of a row determine that of shard `shard_index`.
inline bool can_restore_shard(ShardMask shards, uint32_t shard_index, uint32_t data_shard_count) {
  return (shards & get_shard_bit(shard_index)) != 0 ||
         std::cmp_greater_equal(std::popcount(shards), data_shard_count);
}

struct ShardSource {
  ShardSource(Runtime& runtime, rpc::ChannelPointer channel, std::string address,
              uint32_t shard_index, pb::OpenCopy::Reply reply)
      : session(runtime, std::move(channel), reply.session_id()),
        address(std::move(address)),
        shard_index(shard_index),
        reply(std::move(reply)) {}

  PeerSession session;
  std::string address;
  uint32_t shard_index;
  pb::OpenCopy::Reply reply;
  Status status;  // After an error, it is not asked again.
};
using ShardSources = std::list<ShardSource>;

// Verifies `payload`, and moves its cells to get_cells(i) for each element i of `requested`.
Task<Status> take_fetched_cells(Storage& storage, const FragmentRowsList& requested,
                                uint32_t shard_index, const pb::FetchFragments::Reply& reply,
                                BufferList payload, std::function<CellMap&(size_t)> get_cells);

class FragmentFetcher {
 public:
  // The shard whose cells are fetched.
  struct Target {
    Storage& storage;
    uint32_t shard_index = 0;
    uint32_t data_shard_count = 0;
    std::string name;  // For log messages.
    std::function<bool()> is_urgent = [] { return true; };
  };

  // `sources` has the best one first.
  FragmentFetcher(Target target, std::vector<ShardSource*> sources)
      : target_(std::move(target)), sources_(std::move(sources)) {}

  // The bytes that the sources send for each byte of this shard.
  [[nodiscard]] uint32_t get_amplification() const;
  // Adds the needed cells that the sources can supply. Fails if some remain and a source has
  // failed, or with kRetryLater if a source defers the transfer.
  Task<Status> fetch_cells(FragmentDrafts& drafts, bool is_repair = false);
  // True if a source has refused cells that it might supply later.
  [[nodiscard]] bool may_have_missed_bytes() const { return may_have_missed_bytes_; }

 private:
  struct Transfer;

  [[nodiscard]] bool has_enough_complete_sources() const;
  // Asks the sources which rows they store. Rounds repeat for as long as a row is lost, and would
  // otherwise fetch its remaining cells each time.
  Task<> remove_unobtainable_rows(FragmentRowsList& fragments);
  Task<Status> fetch_from_source(ShardSource& source, Transfer& transfer);

  Target target_;
  std::vector<ShardSource*> sources_;
  bool may_have_missed_bytes_ = false;
};

}  // namespace leasefs::data
