#include "data/replica/scrubber.h"

#include <deque>

#include "data/replica/data_verification.h"

namespace leasefs::data {
namespace {

// After this long without progress, repairs continue, but the scrub does not count them.
constexpr Duration kRepairTimeout = 10s;
constexpr Duration kRepairPollInterval = 20ms;

// A retired replica makes no copy, and the target of a move is not yet a mirror.
bool lacks_version(const Replica& replica) {
  return replica.is_behind() && replica.needs_copy() && replica.is_copy_urgent();
}

class Scrub {
 public:
  Scrub(DiskContext& server, pb::ScrubProgress& progress) : server_(server), progress_(progress) {}

  Task<> check_replicas() {
    progress_.set_total_bytes(server_.storage.get_used_bytes());
    for (ReplicaKey key; const ReplicaPointer replica = server_.replicas.find_next_replica(key);) {
      key = replica->get_key().get_successor();
      // Garbage and framing count as checked once the replica is done.
      const uint64_t checked_bytes = progress_.checked_bytes() + replica->get_stored_bytes();
      const uint64_t corrupt_count = replica->has_log() ? co_await check_replica(*replica) : 0;
      if (corrupt_count > 0 || lacks_version(*replica)) {
        repairs_.push_back({replica->get_key(), corrupt_count});
      }
      progress_.set_checked_bytes(checked_bytes);
      progress_.set_total_bytes(std::max(progress_.total_bytes(), checked_bytes));
    }
    progress_.set_total_bytes(progress_.checked_bytes());
  }

  Task<> wait_for_repairs() {
    const uint64_t& copy_count = server_.replicas.get_context().urgent_copy_count;
    uint64_t last_copy_count = copy_count;
    LocalTime deadline = server_.runtime.get_time() + kRepairTimeout;
    for (const auto [key, corrupt_count] : repairs_) {
      while (!is_repaired(key) && server_.runtime.get_time() < deadline) {
        co_await sleep_for(server_.runtime, kRepairPollInterval);
        if (std::exchange(last_copy_count, copy_count) != copy_count) {
          deadline = server_.runtime.get_time() + kRepairTimeout;
        }
      }
      if (is_repaired(key)) {
        progress_.set_repaired_count(progress_.repaired_count() + corrupt_count);
      } else if (corrupt_count == 0) {
        count_corruptions(1);
      }
    }
  }

 private:
  void count_corruptions(uint64_t count) {
    progress_.set_corrupt_count(progress_.corrupt_count() + count);
  }

  Task<> pace_transfer(uint64_t byte_count) {
    co_await server_.write_load.pace_scrub(byte_count);
    progress_.set_checked_bytes(progress_.checked_bytes() + byte_count);
  }

  // Returns the number of corruptions whose repair depends on a copy.
  Task<uint64_t> check_replica(Replica& replica) {
    const Result<StorePointer> loaded = co_await replica.load_store();
    if (!loaded) {
      count_corruptions(1);
      co_return 0;
    }
    ReplicaStore& store = **loaded;
    // The structure goes first, so that no repair is appended to a missing file.
    const uint64_t region_count = co_await store.verify_structure();
    const bool is_structure_intact = region_count == 0 || co_await store.repair_structure();
    const uint64_t transfer_count = co_await verify_file_data(
        server_.runtime, store, [this](uint64_t byte_count) { return pace_transfer(byte_count); });
    if (store.get_log().is_closed()) co_return 0;  // The replica has been removed.
    count_corruptions(region_count + transfer_count);
    if (store.has_pending_damage()) co_await store.seal();
    co_return transfer_count + (is_structure_intact ? region_count : 0);
  }

  [[nodiscard]] bool is_repaired(ReplicaKey key) const {
    const ReplicaPointer replica = server_.replicas.find_replica(key);
    return !replica || !(lacks_version(*replica) || replica->has_corrupt_chunks());
  }

  struct Repair {
    ReplicaKey key;
    uint64_t corrupt_count = 0;
  };

  DiskContext& server_;
  pb::ScrubProgress& progress_;
  std::deque<Repair> repairs_;
};

}  // namespace

Task<> scrub_replicas(DiskContext& server, pb::ScrubProgress& progress) {
  Scrub scrub(server, progress);
  co_await scrub.check_replicas();
  co_await scrub.wait_for_repairs();
}

}  // namespace leasefs::data
