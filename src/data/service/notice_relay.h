// Keeps the write notices of clients that reach no metadata server, and forwards them. See
// journal/bugs/notice-lost-in-outage.md.
#pragma once

#include <absl/container/btree_map.h>

#include "data/disk/directory.h"
#include "data/service/disk_manager.h"
#include "data/service/reserved_message_file.h"
#include "protocol/write_notices.pb.h"

namespace leasefs::data {

class NoticeRelay {
 public:
  NoticeRelay(SharedContext& server, DiskRouter& router, const DiskManager& disks,
              rpc::Dispatcher& dispatcher);

  // In the background, loads the notices of each new disk, and saves all notices on each disk that
  // has others. A failed update is repeated by the next call.
  void start_disk_updates();
  // Sends all notices in the background, unless such a call is running.
  void start_forwarding(const rpc::ChannelPointer& channel);

 private:
  // The highest announced_end, by layout and announced_transaction.
  using Notices = absl::btree_map<std::pair<LayoutId, uint64_t>, uint64_t>;

  struct DiskState {
    std::weak_ptr<DiskStore> loaded_disk;
    std::optional<Notices> saved_notices;  // In the file on `loaded_disk`; unset if unknown.
    // On `loaded_disk`. It holds the notices while the other file cannot be saved.
    ReservedMessageFile reserve{kReservedNoticesName};
    bool is_updating = false;
    bool has_save_failed = false;  // Only the first of consecutive failures is logged.
    bool has_reserve_failed = false;
  };

  Task<Result<rpc::Response<pb::RelayNotice>>> handle_notice(rpc::Call<pb::RelayNotice> call);
  Task<> forward_notices(rpc::ChannelPointer channel);
  Task<> update_disk(DiskPointer disk, DiskState& state);
  Task<> update_files(DiskPointer disk, DiskState& state, const Notices& notices);
  Task<Result<Notices>> load_notices(DiskPointer disk);
  Task<Status> save_notices(DiskPointer disk, const Notices& notices);
  void merge_notices(const Notices& notices);
  // Returns no notices for the `body` of another cluster.
  [[nodiscard]] Notices parse_notices(const std::string& body) const;
  // Returns an empty string for no notices.
  [[nodiscard]] std::string serialize_notices(const Notices& notices) const;

  SharedContext& server_;
  DiskRouter& router_;
  const DiskManager& disks_;
  Notices notices_;
  std::map<std::string, DiskState> disk_states_;  // By path; never erased.
  TaskScope disk_scope_;
  TaskScope scope_;
};

}  // namespace leasefs::data
