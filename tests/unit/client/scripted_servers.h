// Minimal servers for one file. Tests change their state directly and decide on every callback.
#pragma once

#include <set>

#include "protocol/batch.h"
#include "protocol/clock_readings.pb.h"
#include "protocol/layout.pb.h"
#include "protocol/link.pb.h"
#include "protocol/placement.h"
#include "protocol/segments.h"
#include "rpc/server.h"
#include "simulation/network.h"

namespace leasefs::client {

inline constexpr FileId kFileId = 7;

// Records the requests of each method, and fails them as the test asks.
class ScriptedServer {
 public:
  ScriptedServer(simulation::SimulatedNetwork& network, simulation::Node& node);

  template <typename M>
  [[nodiscard]] std::vector<typename M::Request> get_requests() const {
    std::vector<typename M::Request> requests;
    for (const auto& [method, body] : request_log_) {
      if (method == M::ID) LEASEFS_CHECK(requests.emplace_back().ParseFromString(body));
    }
    return requests;
  }
  template <typename M>
  [[nodiscard]] size_t count_requests() const {
    return std::ranges::count(request_log_, M::ID, &std::pair<int, std::string>::first);
  }
  void close_channels() { server_.close_channels(); }

  simulation::Node& node;
  std::map<int, ErrorCode> failures;     // By method; requests fail while it has an entry.
  std::map<int, Duration> reply_delays;  // By method.

 protected:
  template <typename M, typename Object>
  void add_method(Result<rpc::Response<M>> (Object::*function)(rpc::Call<M>&)) {
    dispatcher_.add_handler<M>(rpc::Role::kClient, [this, function](rpc::Call<M> call) {
      request_log_.emplace_back(M::ID, call.request.SerializeAsString());
      if (failures.contains(M::ID)) {
        return delay_response<M>(make_error(failures[M::ID], "scripted failure"));
      }
      return delay_response<M>((static_cast<Object*>(this)->*function)(call));
    });
  }
  template <typename M>
  Result<rpc::Response<M>> accept_request(rpc::Call<M>& /*call*/) {
    return typename M::Reply();
  }

 private:
  template <typename M>
  Task<Result<rpc::Response<M>>> delay_response(Result<rpc::Response<M>> response) {
    if (reply_delays.contains(M::ID)) co_await sleep_for(node, reply_delays[M::ID]);
    co_return response;
  }

  std::vector<std::pair<int, std::string>> request_log_;
  rpc::Dispatcher dispatcher_;
  rpc::Server server_;
};

// The committed state, which every scripted server sees at once.
struct ScriptedFile {
  Placement placement;
  pb::FileView view;
  std::set<std::pair<LayoutId, uint64_t>> committed_transactions;
};

class ScriptedDataServer : public ScriptedServer {
 public:
  struct StoredBatch {
    std::vector<Extent> extents;
    std::string payload;
  };

  ScriptedDataServer(simulation::SimulatedNetwork& network, simulation::Node& node,
                     const ScriptedFile& file, uint64_t first_incarnation);

  uint64_t incarnation;
  uint64_t unreserved_bytes = 4 * kMiB;
  bool has_scattered_reads = false;
  size_t prefetch_request_count = 0;
  bool corrupts_reads = false;        // Flips a bit after computing the checksums.
  bool sends_invalid_blocks = false;  // To a READ that accepts blocks.
  std::map<std::pair<uint32_t, BatchId>, StoredBatch> batches;  // By stripe and id.
  std::vector<ScriptedDataServer*> peers;                       // The sources for CONFIRM.

 private:
  [[nodiscard]] Result<pb::Ticket> check_ticket(const std::string& bytes) const;
  [[nodiscard]] std::string read_range(uint32_t stripe, ByteRange range) const;
  Status store_part(const std::string& ticket_bytes, const pb::Write::Part& part,
                    const Buffer& payload);
  Result<rpc::Response<pb::Write>> serve_write(rpc::Call<pb::Write>& call);
  Result<rpc::Response<pb::Confirm>> serve_confirm(rpc::Call<pb::Confirm>& call);
  Result<rpc::Response<pb::Read>> serve_read(rpc::Call<pb::Read>& call);

  const ScriptedFile& file_;
};

// Grants every request at once and recalls nothing by itself. Fails the test if a commit lists a
// batch that a writable replica lacks.
class ScriptedMetadataServer : public ScriptedServer {
 public:
  struct LayoutState {
    ClientId client_id = 0;
    uint64_t seqid = 1;
    SegmentSet segments;
    bool is_only_writer = false;
  };

  ScriptedMetadataServer(simulation::SimulatedNetwork& network, simulation::Node& node,
                         ScriptedFile& file, const std::deque<ScriptedDataServer>& data_servers);

  [[nodiscard]] ClusterTime get_cluster_time() const;
  Future<Result<rpc::Response<pb::LayoutRecall>>> send_recall(LayoutId layout_id, ByteRange range);
  Future<Result<rpc::Response<pb::LayoutFlush>>> send_flush(LayoutId layout_id, ByteRange range);
  // Starts a new epoch, and with `notify` sends the callbacks.
  void advance_epoch(bool notify);
  void expire_client(ClientId client_id);
  void start_next_term();

  uint64_t term = 1;
  Duration lease_duration = 10s;
  bool may_stamp = true;
  bool grants_only_writer = false;  // To new writable handles.
  std::map<LayoutId, LayoutState> layouts;

 private:
  [[nodiscard]] pb::Layout encode_layout(LayoutId layout_id,
                                         std::optional<uint64_t> known_epoch) const;
  [[nodiscard]] pb::Lease encode_lease(ClientId client_id) const;
  [[nodiscard]] Status check_client(const rpc::Channel& channel) const;
  Result<LayoutState*> find_layout(const rpc::Channel& channel, LayoutId layout_id);
  void check_evidence(const pb::LayoutCommit::Request& request, pb::LayoutCommit::Reply& reply);

  Result<rpc::Response<pb::Locate>> serve_locate(rpc::Call<pb::Locate>& call);
  Result<rpc::Response<pb::Probe>> serve_probe(rpc::Call<pb::Probe>& call);
  Result<rpc::Response<pb::ReadClocks>> serve_read_clocks(rpc::Call<pb::ReadClocks>& call);
  Result<rpc::Response<pb::Connect>> serve_connect(rpc::Call<pb::Connect>& call);
  Result<rpc::Response<pb::Renew>> serve_renew(rpc::Call<pb::Renew>& call);
  Result<rpc::Response<pb::GetServers>> serve_get_servers(rpc::Call<pb::GetServers>& call);
  Result<rpc::Response<pb::Open>> serve_open(rpc::Call<pb::Open>& call);
  Result<rpc::Response<pb::LayoutGet>> serve_get(rpc::Call<pb::LayoutGet>& call);
  Result<rpc::Response<pb::LayoutCommit>> serve_commit(rpc::Call<pb::LayoutCommit>& call);
  Result<rpc::Response<pb::LayoutReturn>> serve_return(rpc::Call<pb::LayoutReturn>& call);
  Result<rpc::Response<pb::SyncRead>> serve_sync_read(rpc::Call<pb::SyncRead>& call);
  Result<rpc::Response<pb::SetLock>> serve_set_lock(rpc::Call<pb::SetLock>& call);

  ScriptedFile& file_;
  const std::deque<ScriptedDataServer>& data_servers_;  // Server id `i + 1` is at index `i`.
  uint64_t next_id_ = 100;
  std::map<ClientId, rpc::ChannelPointer> channels_;
  std::set<ClientId> expired_clients_;
  std::map<std::pair<ClientId, uint64_t>, pb::LayoutCommit::Reply> commit_outcomes_;
};

}  // namespace leasefs::client
