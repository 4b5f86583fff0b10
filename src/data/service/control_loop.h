// The data server's side of control.proto.
#pragma once

#include "data/restore/inventory.h"
#include "data/service/disk_manager.h"
#include "data/service/expiry_verifier.h"
#include "data/service/key_policy_store.h"
#include "data/service/rewrite_service.h"
#include "data/service/space_monitor.h"
#include "data/service/usage_meter.h"

namespace leasefs::data {

class ControlLoop {
 public:
  // `on_startup` is invoked when the server starts to serve clients, or is refused for good.
  ControlLoop(SharedContext& server, DiskRouter& router, DiskManager& disks,
              ExpiryVerifier& expiry_verifier, std::string address,
              std::function<void(Status)> on_startup);
  ~ControlLoop() { stop_serving(); }

  // Admits no client request from now on. Heartbeats continue.
  void stop_serving();

 private:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;

  // The position in the repeated listing of the stored files.
  struct Listing {
    FileId last_file_id = 0;
    size_t first_pass_page_size = 0;          // 0 until a heartbeat has been answered.
    std::optional<LocalTime> next_page_time;  // Unset during the first pass.
  };

  Task<Status> register_server(rpc::ChannelPointer channel);
  // Registers like a restarted process, so that the metadata server learns what the disks lack.
  void start_incarnation();
  Outcome<pb::ApplyFences> handle_apply_fences(rpc::Call<pb::ApplyFences> call);
  Outcome<pb::UpdateReplicas> handle_update_replicas(rpc::Call<pb::UpdateReplicas> call);

  Task<> run_heartbeats();
  Task<> prune_fences_periodically();
  Task<> send_heartbeat(rpc::ChannelPointer channel);
  pb::Heartbeat::Request make_heartbeat();
  // Returns true if no report is left.
  bool add_reports(pb::Heartbeat::Request& request);
  void add_stored_files(pb::Heartbeat::Request& request);
  void apply_heartbeat_reply(const pb::Heartbeat::Reply& reply);
  Task<> run_scrubs();
  // Returns true if every disk has finished.
  bool sum_scrub_progress();
  void update_gauges();

  SharedContext& server_;
  DiskRouter& router_;
  DiskManager& disks_;
  ExpiryVerifier& expiry_verifier_;
  std::string address_;
  std::function<void(Status)> on_startup_;
  uint64_t boot_id_;
  uint64_t incarnation_ = 0;
  std::string last_refusal_;  // Of a registration; logged once.
  bool has_applied_updates_ = false;
  bool has_listing_ = false;
  bool is_ready_ = false;
  bool is_stopping_ = false;
  std::weak_ptr<rpc::Channel> channel_;  // The latest channel to the metadata server.
  uint64_t last_update_number_ = 0;      // On that channel.
  uint64_t last_report_number_ = 0;
  size_t unacknowledged_report_count_ = 0;
  Listing listing_;
  uint64_t requested_scrub_id_;
  pb::ScrubProgress scrub_progress_;
  Condition scrub_requested_;
  SpaceMonitor space_monitor_{server_, router_};
  KeyPolicyStore key_policies_{server_, router_, disks_};
  ServerListStore server_lists_{server_.runtime, router_, disks_};
  Inventory inventory_{server_.runtime, router_, disks_, server_lists_};
  UsageMeter usage_meter_{server_.runtime, router_};
  rpc::Dispatcher dispatcher_;
  RewriteService rewrite_service_{router_, dispatcher_};
  std::optional<rpc::MetadataLink> link_;
  TaskScope scope_;
};

}  // namespace leasefs::data
