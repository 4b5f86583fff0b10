// The state of a data server that is not journaled.
#pragma once

#include <string>

#include "common/cluster_clock.h"
#include "metadata/servers/write_activity.h"
#include "protocol/control.pb.h"
#include "protocol/limits.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

// A slow or unreachable server is tried again after this time.
constexpr Duration kAvoidanceDuration = 60s;

enum class Health : uint8_t {
  kConnecting,  // Neither relied on nor replaced: it has a moment to register and become ready.
  kUp,
  kDown,
};

// What this term knows about one data server.
struct RegisteredServer {
  ServerId id = 0;
  uint32_t domain_index = 0;  // Equal for the servers of one failure domain.
  rpc::ChannelPointer channel;
  std::string version;  // Empty until it registers.
  Health health = Health::kConnecting;
  LocalTime health_change_time;
  LocalTime connect_deadline;     // While kConnecting.
  LocalTime last_heartbeat_time;  // Of a server that is ready.
  LocalTime last_progress_time;   // The last heartbeat, less its disk stall.
  LocalTime suspected_until;      // A client could not reach it.
  LocalTime slow_until;           // Written replicas have left it for its slowness.
  LocalTime last_copy_time;       // The last heartbeat that showed progress of its copies.
  // Another process has claimed its name and its address, so clients may reach the wrong one.
  LocalTime address_conflict_until;
  LocalTime unusable_source_until;  // Copies from it have stalled, so its peers deem it down.
  bool has_empty_disk = false;      // It started without data, and has not been absent since.
  // While kDown: health_change_time, or the end of a later outage of the cluster.
  LocalTime repair_delay_start_time;
  LocalTime ignores_reports_until;  // Its own absence explains the clients' failures.
  // It has returned from an outage of its domain, and the others are expected soon.
  bool is_rejoining = false;
  WriteActivity activity;
  std::string down_reason;
  double slow_share = 1;          // Of the usual number of replicas, until slow_until.
  ClusterTime serve_until = 0;    // The latest that any term has granted.
  pb::Heartbeat::Request report;  // The last heartbeat, without its lists.

  [[nodiscard]] bool is_up() const { return health == Health::kUp; }
  [[nodiscard]] bool is_connected() const { return channel && channel->is_open(); }
};

}  // namespace leasefs::metadata
