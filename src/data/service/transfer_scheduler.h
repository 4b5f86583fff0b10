// Decides when each transfer may use one direction of a data server's link: WRITEs, or the replies
// to large READs. docs/design/protocol.md describes the flow control.
#pragma once

#include <map>

#include "common/async.h"
#include "common/decaying_sum.h"
#include "data/service/fair_queue.h"
#include "data/service/transfer_window.h"
#include "data/service/write_load.h"
#include "protocol/data.pb.h"
#include "rpc/channel.h"

namespace leasefs::data {

// | Reservation | Counts against          | Ends with                                      |
// | waiting     |                         | A grant, a release, or kNotReady after a stall |
// | granted     | Window, backlog, memory | Its last byte, a release, the grant timeout    |
// | overdue     | Memory                  | Its last byte, a release, a further timeout    |
class TransferScheduler {
 public:
  // Transfers within one machine cross no link. Their delays come from busy processors, which a
  // small window would only load further, so theirs stays at its maximum.
  enum class Path { kLink, kLoopback };

  // Without a `load`, there is no backlog limit.
  TransferScheduler(Runtime& runtime, const WriteLoad* load, Path path = Path::kLink)
      : runtime_(runtime), load_(load), path_(path) {}

  // Completes when the client may send `request.byte_count()` bytes, which must not be 0, or has
  // released them.
  Future<Status> reserve_bytes(const pb::Reserve::Request& request,
                               const rpc::ChannelPointer& channel);
  // These three have no effect for an unknown `id`. A `byte_count` of 0 stands for the reserved
  // one.
  void expedite_reservation(uint64_t id);
  void release_reservation(uint64_t id);
  void record_arrival(uint64_t id, LocalTime first_byte_time, uint64_t byte_count = 0);
  // Call it after WriteLoad::finish_write().
  void record_completion();
  // Returns true if a small reply may be sent without a reservation. Such replies use at most about
  // half of the rate that the window allows.
  bool admit_unscheduled_reply(uint64_t byte_count);
  // Small READs make the server keep the queue in front of its link shorter.
  void record_read(uint64_t byte_count);

  // What one client may have in flight without a reservation; 0 while reservations have to wait.
  // Only with a `load`.
  [[nodiscard]] uint64_t get_unreserved_bytes() const;
  [[nodiscard]] const TransferWindow& get_window() const { return window_; }
  [[nodiscard]] uint64_t get_waiting_bytes() const { return waiting_bytes_; }
  // Includes the overdue reservations.
  [[nodiscard]] uint64_t get_granted_bytes() const { return granted_bytes_ + overdue_bytes_; }
  // The sum of `byte_count` in all calls of record_arrival().
  [[nodiscard]] uint64_t get_arrived_bytes() const { return arrived_bytes_; }
  // The total time during which there was a reservation.
  [[nodiscard]] Duration get_busy_time() const;

 private:
  enum class State { kWaiting, kGranted, kOverdue };

  struct Reservation {
    Promise<Status> promise;
    std::weak_ptr<rpc::Channel> channel;
    uint64_t requested_bytes = 0;
    uint64_t byte_count = 0;  // From the grant on, it includes the expected growth.
    State state = State::kWaiting;
    FairQueue::Position queue_position;
    LocalTime grant_time;
    Timer timer;
  };

  [[nodiscard]] uint64_t get_window_size() const;
  [[nodiscard]] bool is_backlog_limit_reached() const;
  void issue_grants();
  void grant_reservation(uint64_t id, Reservation& reservation);
  void mark_overdue(uint64_t id);
  void remove_reservation(uint64_t id, Status outcome);
  Task<> refuse_reservations_when_stalled();

  Runtime& runtime_;
  const WriteLoad* load_;
  Path path_;
  TransferWindow window_;
  std::map<uint64_t, Reservation> reservations_;
  FairQueue queue_;
  uint64_t waiting_bytes_ = 0;
  uint64_t granted_bytes_ = 0;
  uint64_t overdue_bytes_ = 0;
  uint64_t arrived_bytes_ = 0;
  size_t granted_count_ = 0;
  uint64_t mean_growth_bytes_ = 0;  // By which recent small WRITEs have exceeded their RESERVEs.
  LocalTime window_limited_time_ = LocalTime::min();
  LocalTime congested_until_ = LocalTime::min();
  LocalTime small_reads_until_ = LocalTime::min();
  DecayingSum unscheduled_bytes_{100ms};
  LocalTime progress_time_;
  LocalTime busy_start_time_;  // When `reservations_` last stopped being empty.
  Duration busy_time_{};  // Before busy_start_time_, or in total while `reservations_` is empty.
  TaskScope scope_;
};

}  // namespace leasefs::data
