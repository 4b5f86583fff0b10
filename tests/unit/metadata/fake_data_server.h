// A data server without data: it speaks the control protocol and records what it is told.
#pragma once

#include <deque>
#include <map>

#include "protocol/control.pb.h"
#include "protocol/key_policy.pb.h"
#include "protocol/limits.h"
#include "rpc/metadata_link.h"
#include "simulation/network.h"

namespace leasefs::metadata {

class FakeDataServer {
 public:
  struct Replica {
    pb::ReplicaUpdate update;  // The last one.
    std::vector<pb::RecordKind> record_kinds;
  };

  FakeDataServer(simulation::SimulatedNetwork& network, simulation::Node& node,
                 std::vector<std::string> addresses);

  void start_process();
  void kill_process();
  // Sends the report with the next heartbeat.
  void queue_report(pb::ReplicaReport report);

  simulation::Node& node;
  ServerId id = 0;
  uint64_t incarnation = 0;

  // Behavior that tests change.
  std::string name = node.get_name();
  std::string failure_domain;
  pb::Heartbeat::Request heartbeat;
  bool acknowledges_fences = true;
  bool finishes_copies = true;
  bool has_lost_data = false;  // Reports every replica with data as incomplete until it syncs.
  std::optional<LocalTime> stall_start_time;
  bool keeps_files = true;  // False leaves `files` empty, to save memory.
  // Heartbeats remove them, and report stripe 0 of each at epoch 1, at the rate of a real server.
  std::deque<FileId> unlisted_file_ids;
  uint32_t batch_stripe_count = 0;  // So many first stripes of each file have uncommitted batches.

  // What the metadata server has sent.
  std::map<FileId, std::map<uint32_t, Replica>> files;
  std::vector<pb::Fence> fences;
  size_t fence_message_count = 0;
  pb::Heartbeat::Reply heartbeat_reply;  // The last one.
  std::vector<FileId> deleted_file_ids;
  size_t update_count = 0;
  size_t file_update_count = 0;
  std::string refusal;  // Of the last registration.

 private:
  Task<Status> register_server(rpc::ChannelPointer channel);
  Task<> send_heartbeats();
  Task<> receive_reply(Future<Result<rpc::Response<pb::Heartbeat>>> call);
  Task<Result<rpc::Response<pb::ApplyFences>>> apply_fences(rpc::Call<pb::ApplyFences> call);
  Task<Result<rpc::Response<pb::ExchangeKeyPolicies>>> exchange_key_policies(
      rpc::Call<pb::ExchangeKeyPolicies> call);
  Task<Result<rpc::Response<pb::UpdateReplicas>>> update_replicas(
      rpc::Call<pb::UpdateReplicas> call);
  Task<Result<rpc::Response<pb::ListUnversionedReplicas>>> list_unversioned_replicas(
      rpc::Call<pb::ListUnversionedReplicas> call);
  void update_file(const pb::FileUpdate& file);

  simulation::SimulatedNetwork& network_;
  rpc::Network& interface_;
  std::vector<std::string> addresses_;
  uint64_t boot_id_ = 0;
  uint64_t cluster_id_ = 0;
  uint64_t report_number_ = 0;
  bool has_listing_ = false;
  size_t listing_page_size_ = 0;
  rpc::Dispatcher dispatcher_;
  std::optional<rpc::MetadataLink> link_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
