// What the Sessions of one Runtime know about the data servers.
#pragma once

#include "client/links/data_server_link.h"
#include "client/links/send_window.h"
#include "client/write/batch_compressor.h"
#include "protocol/layout.pb.h"
#include "protocol/placement.h"

namespace leasefs::client {

class DataServerPool {
 public:
  // The limit for running reads, and separately for running batches. Limits in bytes do not
  // suffice, because the tasks and timers of a small transfer need more memory than its payload.
  static constexpr uint64_t kMaxRunningTransferCount = 4096;

  DataServerPool(Runtime& runtime, rpc::Network& network)
      : runtime_(runtime),
        network_(network),
        send_window_(runtime),
        read_permits_(runtime, kMaxRunningTransferCount),
        replication_permits_(runtime, kMaxRunningTransferCount) {}

  // The reference stays valid as long as the pool.
  DataServerLink& get_link(ServerId server_id);
  Task<> connect_to_servers();
  // Servers that are up and not failing come first, in an order that differs between pools.
  std::vector<DataServerLink*> list_links_by_availability();
  // Makes the batches of the layout that wait for a reservation urgent.
  void expedite_writes(LayoutId layout_id);
  // True if batches wait for a congested path that advances, or for a pause that it has caused.
  [[nodiscard]] bool is_throttled() const {
    return throttle_.is_pausing() || link_monitor_.is_congested();
  }
  SendWindow& get_send_window() { return send_window_; }
  Semaphore& get_read_permits() { return read_permits_; }
  Semaphore& get_replication_permits() { return replication_permits_; }
  BatchCompressor& get_compressor() { return compressor_; }
  LinkMonitor& get_link_monitor() { return link_monitor_; }

  [[nodiscard]] uint64_t get_server_map_version() const { return server_map_version_; }
  void set_server_map(const pb::GetServers::Reply& server_map);
  // Returns true if the caller should fetch the server map, which limits the rate of fetches.
  bool claim_server_map_fetch();

  // Decodes `message`, unless another handle already holds that epoch of the file.
  Result<std::shared_ptr<const Placement>> share_placement(FileId file_id,
                                                           const pb::Placement& message);

  // Returns how long to wait for a READ of `byte_count` bytes before asking another replica too.
  [[nodiscard]] Duration get_hedge_delay(uint64_t byte_count) const;
  // Returns true if a hedged READ may be sent after that delay. It takes tokens from a bucket that
  // successful reads refill, so hedging cannot double the load when all servers are slow.
  bool claim_early_hedge();
  void record_read_latency(uint64_t byte_count, Duration latency);

 private:
  Runtime& runtime_;
  rpc::Network& network_;
  uint32_t queue_offset_ = static_cast<uint32_t>(runtime_.generate_random());
  SendWindow send_window_;
  UnreservedAllowance allowance_{runtime_, kSharedUnreservedBytes};
  WriteThrottle throttle_{runtime_};
  Semaphore read_permits_;
  Semaphore replication_permits_;
  BatchCompressor compressor_{runtime_};
  std::map<ServerId, DataServerLink> links_;
  LinkMonitor link_monitor_{runtime_, links_};
  uint64_t server_map_version_ = 0;
  std::optional<LocalTime> last_fetch_time_;
  std::map<FileId, std::weak_ptr<const Placement>> placements_;
  size_t prune_threshold_ = 64;
  std::array<Duration, 2> mean_read_latencies_ = {2ms, 50ms};  // Of small and of large reads.
  int used_hedge_tokens_ = 0;                                  // Each successful read returns one.
};

}  // namespace leasefs::client
