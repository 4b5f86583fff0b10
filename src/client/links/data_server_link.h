// The connections to one data server.
#pragma once

#include "client/links/link_monitor.h"
#include "client/links/write_queue.h"
#include "protocol/clock_readings.pb.h"
#include "protocol/data.pb.h"
#include "protocol/limits.h"
#include "protocol/types.pb.h"
#include "rpc/channel.h"

namespace leasefs::client {

// Has one channel for WRITE and CONFIRM and one for READ and PING, so that reads never queue behind
// writes. Each is opened on first use, and until then a small READ borrows an idle write channel.
class DataServerLink {
 public:
  static constexpr Duration kPingTimeout = 1s;

  DataServerLink(Runtime& runtime, rpc::Network& network, ServerId server_id,
                 UnreservedAllowance& pool_allowance, WriteThrottle& throttle, LinkMonitor& monitor,
                 uint32_t queue_offset);

  void set_address(const pb::ServerAddress& address);
  [[nodiscard]] const std::string& get_name() const { return name_; }
  // As last reported by the metadata server.
  [[nodiscard]] bool is_up() const { return is_up_; }
  [[nodiscard]] uint32_t get_domain_index() const { return domain_index_; }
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

  // See WriteQueue. Waits for as long as the server is responsive and makes progress.
  Task<Result<uint64_t>> write_part(WritePart part) { return writes_.write_part(std::move(part)); }
  // Counts the acknowledged WRITEs that one for this server may have waited for.
  [[nodiscard]] uint64_t get_acknowledged_write_count() const {
    return acknowledged_write_count_ + throttle_.get_throttled_write_count();
  }
  void expedite_writes(LayoutId layout_id) { writes_.expedite_writes(layout_id); }

  // True if a WRITE that starts now is not abandoned when its ticket expires. Its caller must
  // renew that ticket.
  [[nodiscard]] bool needs_ticket_renewal() const { return throttle_.is_serial(); }
  Task<Status> renew_ticket(std::string old_ticket, std::string new_ticket, Duration timeout);

  // Each of these sets the server_name of `request`, and serializes it before it first suspends.
  Task<Result<pb::Confirm::Reply>> confirm(pb::Confirm::Request& request);
  Task<Result<rpc::Response<pb::Read>>> read(pb::Read::Request& request);

  // Establishes the write channel, or gives up after a few seconds.
  Task<Status> connect();
  Task<Result<pb::ReadClocks::Reply>> read_clocks(Duration timeout);

  // For the LinkMonitor.

  // When a WRITE last succeeded.
  [[nodiscard]] LocalTime get_acknowledgement_time() const { return acknowledgement_time_; }
  // When a payload that had been queued for seconds last advanced.
  [[nodiscard]] LocalTime get_congestion_time() const;
  // Closes the write channel if a payload is still on its way although its ticket has expired, or
  // if a WRITE with a renewed ticket has not advanced for the timeout of a call.
  void abandon_expired_writes();
  // Since when calls on the write channel have waited without any frame, and without progress of
  // their payloads; unset if there are none.
  [[nodiscard]] std::optional<LocalTime> get_silence_start() const;
  // Closes the write channel if it stays silent for the timeout of a call.
  void ping_write_channel();
  // Fails its calls, whose repetitions open a new one. If replacements go on without an
  // acknowledged WRITE, the path passes only small packets, and the server counts as unreachable.
  void replace_stuck_write_channel();
  // Returns true if the server answers on the read channel within kPingTimeout.
  Task<bool> ping_server();
  // Fails all calls, and makes is_unreachable() true.
  void mark_unreachable(std::string_view answered_calls);

 private:
  template <typename M>
  Task<Result<rpc::Response<M>>> call(rpc::ChannelPointer& channel,
                                      const typename M::Request& request, Duration timeout,
                                      BufferList payload = {},
                                      std::vector<uint32_t> part_sizes = {});
  bool is_exempt_from_throttle(LocalTime write_start_time);
  void record_failure();
  void close_channels();
  Task<Status> send_reserve_request(pb::Reserve::Request request);
  Task<Result<pb::Write::Reply>> send_write_request(OutgoingWrite write);
  rpc::ChannelPointer& select_channel(const pb::Read::Request& request);
  // Outlives a cancelled read(), because the server waits for its FINISHREAD.
  Task<> run_read(const pb::Read::Request& request,
                  Promise<Result<rpc::Response<pb::Read>>> promise);
  Task<> run_write_channel_ping();
  void start_write_call();
  [[nodiscard]] bool has_pending_writes() const;
  [[nodiscard]] bool has_pending_probe() const;

  Runtime& runtime_;
  rpc::Network& network_;
  WriteThrottle& throttle_;
  LinkMonitor& monitor_;
  uint32_t queue_offset_;  // For RESERVE.
  std::string name_;
  std::string address_;
  uint32_t domain_index_ = 0;
  bool is_up_ = false;
  bool has_missed_ping_ = false;  // In the last ping_server().
  bool is_misdirected_ = false;   // Another server has refused the latest request with `name_`.
  rpc::ChannelPointer write_channel_;
  rpc::ChannelPointer read_channel_;
  uint64_t acknowledged_write_count_ = 0;
  LocalTime first_stuck_time_ = LocalTime::min();  // Since the last acknowledgement.
  Duration ticket_lifetime_ = kNoTimeout;          // Of the latest WRITE.
  std::optional<LocalTime> first_failure_time_;    // Of the current run of transport failures.
  LocalTime last_failure_time_;
  LocalTime acknowledgement_time_ = LocalTime::min();
  LocalTime exemption_time_ = LocalTime::min();  // See is_exempt_from_throttle().
  std::optional<LocalTime> probe_time_;
  std::optional<LocalTime> renewed_write_start_time_;     // Set while such a WRITE runs.
  LocalTime earlier_congestion_time_ = LocalTime::min();  // Of the previous write channels.
  LocalTime busy_since_;  // When the write channel last went from idle to busy.
  WriteQueue writes_;
  TaskScope scope_;
};

// True if the peer may not have received the request.
bool is_transport_error(const Error& error);

}  // namespace leasefs::client
