// The connections to one data server, with flow control and failure detection.
#pragma once

#include <set>

#include "protocol/data.pb.h"
#include "protocol/limits.h"
#include "protocol/types.pb.h"
#include "rpc/channel.h"

namespace leasefs::client {

// The state of failure detection that the links of one pool share.
struct SuspectedServers {
  Condition raised;               // Notified after a missed PING, unless many links are silent.
  std::set<ServerId> server_ids;  // Silent servers that have missed their last PING.
  std::set<FileId> reported_file_ids;  // Since then. One report per file and pool is enough.
  size_t silent_link_count = 0;
};

// Has one channel for WRITE and CONFIRM and one for READ and PING, so that reads never queue behind
// writes. Each is opened on first use.
class DataServerLink {
 public:
  DataServerLink(Runtime& runtime, rpc::Network& network, ServerId server_id,
                 SuspectedServers& suspected_servers);

  void set_address(const pb::ServerAddress& address);
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // As last reported by the metadata server.
  [[nodiscard]] bool is_up() const { return is_up_; }
  // True if the last call failed in transport, recently.
  [[nodiscard]] bool is_failing() const;
  // True if calls have failed in transport for long enough to justify a LAYOUTERROR.
  [[nodiscard]] bool is_unreachable() const;
  [[nodiscard]] size_t get_pending_read_count() const;
  // Sends a PING if the read channel has received nothing for `silence_duration`, at most once per
  // such silence. A server answers it at once, even while its READs wait for the disk.
  void probe_read_channel(Duration silence_duration);
  // True if that PING is overdue, and the read channel is still silent.
  [[nodiscard]] bool has_missed_probe() const;

  // Hold the permit for the payload of a WRITE until its reply. Permits total at most the server's
  // credit and `max_credit`.
  Task<Semaphore::Permit> acquire_credit(uint64_t byte_count, uint64_t max_credit);
  void limit_credit(uint64_t max_credit);

  // Returns when the server is ready to receive `byte_count` bytes, for which the caller holds
  // credit. Pass the result, which may be 0, to write() at once as the reservation id.
  Task<Result<uint64_t>> reserve_write(uint64_t byte_count);

  // Each of these serializes `request` before it first suspends.
  Task<Result<pb::Write::Reply>> write(const pb::Write::Request& request, BufferList payload);
  Task<Result<pb::Confirm::Reply>> confirm(const pb::Confirm::Request& request);
  Task<Result<rpc::Response<pb::Read>>> read(const pb::Read::Request& request);

  // Establishes the write channel, or gives up after a few seconds.
  Task<Status> connect();
  // Returns true if the server answers on the read channel within the PING timeout.
  Task<bool> ping_server();

 private:
  template <typename M>
  Task<Result<rpc::Response<M>>> call(rpc::ChannelPointer& channel,
                                      const typename M::Request& request, Duration timeout,
                                      BufferList payload = {});
  void record_failure();
  void close_channels();
  void start_monitor();
  Task<> monitor_write_channel();
  // Pings the server until the write channel receives a frame, is idle or is given up.
  Task<> investigate_silence(LocalTime silent_since);
  [[nodiscard]] LocalTime get_silence_start() const;
  [[nodiscard]] bool has_pending_writes() const;
  [[nodiscard]] bool has_pending_probe() const;

  Runtime& runtime_;
  rpc::Network& network_;
  ServerId server_id_;
  SuspectedServers& suspected_servers_;
  std::string name_;
  std::string address_;
  bool is_up_ = false;
  rpc::ChannelPointer write_channel_;
  rpc::ChannelPointer read_channel_;
  uint64_t server_credit_;
  Semaphore credit_;
  uint64_t unreserved_bytes_ = 0;
  LocalTime unreserved_until_;
  std::optional<LocalTime> first_failure_time_;  // Of the current run of transport failures.
  LocalTime last_failure_time_;
  std::optional<LocalTime> probe_time_;
  LocalTime busy_since_;  // When the write channel last went from idle to busy.
  TaskScope monitor_scope_;
};

// True if the peer may not have received the request.
bool is_transport_error(const Error& error);

}  // namespace leasefs::client
