// Asks one data server for permission to send batches.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "common/async.h"
#include "protocol/data.pb.h"

namespace leasefs::client {

// Small batches of any stripes and files share a RESERVE, and are then sent together. As in Nagle's
// algorithm, at most one small RESERVE is outstanding, and the next one grows meanwhile. If that is
// not much larger, the grant covers it too, so a busy server gets one burst per client and wait.
class ReservationQueue {
 public:
  using SendFunction = std::function<Task<Status>(pb::Reserve::Request)>;

  // Releases what its batches have not used. The queue must outlive it.
  class Reservation {
   public:
    explicit Reservation(ReservationQueue& queue);
    Reservation(const Reservation&) = delete;
    ~Reservation();

    // Returns the id for a WRITE that is sent at once.
    uint64_t use_bytes(uint64_t byte_count) {
      unused_bytes_ -= byte_count;
      return id_;
    }

   private:
    friend class ReservationQueue;

    ReservationQueue& queue_;
    uint64_t id_;
    uint64_t unused_bytes_ = 0;
    bool is_urgent_ = false;
    bool is_requested_ = false;  // Stays false if another one's grant covers it.
    std::optional<Status> outcome_;
    Condition finished_;
  };

  ReservationQueue(Runtime& runtime, SendFunction send_request)
      : runtime_(runtime), send_request_(std::move(send_request)) {}

  // Returns when the server has granted `byte_count` bytes. There is no timeout.
  Task<Result<std::shared_ptr<Reservation>>> reserve_bytes(uint64_t byte_count, bool is_urgent);
  // Makes every reservation that waits urgent.
  void expedite_reservations();

 private:
  Task<> request_small_reservations();
  Task<> request_open_reservation();
  void share_grant(const Reservation& granted);
  Task<> update_reservation(uint64_t id, bool is_urgent);

  Runtime& runtime_;
  SendFunction send_request_;
  std::weak_ptr<Reservation> open_reservation_;  // Not requested yet.
  std::map<uint64_t, Reservation*> reservations_;
  TaskScope small_request_scope_;
  TaskScope scope_;
};

}  // namespace leasefs::client
