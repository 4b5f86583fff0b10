// The journal's Store in etcd. Numbers in keys and values are zero-padded decimals.
//
//   leasefs/head                  the index of the last entry
//   leasefs/entry/INDEX           one entry
//   leasefs/manifest              the Manifest of the latest snapshot
//   leasefs/chunk/INDEX/NUMBER    one chunk of the snapshot at INDEX
//   leasefs/upload                a random id of the only save that may write chunks
#pragma once

#include "etcd/store/client.h"
#include "journal/store.h"

namespace leasefs::etcd {

// Destroy it before `client`, outside the runtime's callbacks.
class Store final : public journal::Store {
 public:
  explicit Store(Client& client) : client_(client), runtime_(client.get_runtime()) {}
  ~Store() override;

  Future<Result<bool>> append_entry(uint64_t index, std::string entry) override;
  Future<Result<std::vector<std::string>>> read_entries(uint64_t first_index,
                                                        Duration wait) override;
  // Fails with kRetryLater if a concurrent save displaces this one.
  Future<Status> save_snapshot(journal::Snapshot snapshot) override;
  Future<Result<journal::Snapshot>> load_snapshot() override;
  Task<Result<journal::SnapshotInfo>> describe_snapshot() override;

  // Returns 0 for an empty journal.
  Task<Result<uint64_t>> read_last_index();
  // Deletes every entry and snapshot.
  Task<Status> erase_all();

 private:
  template <typename T>
  Future<T> start_task(Task<T> task);
  Task<Result<std::vector<std::string>>> poll_entries(uint64_t first_index, Duration wait);

  Client& client_;
  RealRuntime& runtime_;
  uint64_t page_entry_count_ = 1;
  LocalTime next_poll_time_;
  TaskScope scope_;
};

}  // namespace leasefs::etcd
