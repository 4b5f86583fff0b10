// Admits WRITE payloads into the network a few at a time. See journal/write-reservations.md.
#pragma once

#include <map>

#include "common/async.h"
#include "data/receive_window.h"
#include "rpc/channel.h"

namespace leasefs::data {

class WriteReservations {
 public:
  explicit WriteReservations(Runtime& runtime);

  // Returns, in FIFO order, when the payload may be sent or the reservation has been released.
  Task<> reserve_bytes(uint64_t id, uint64_t byte_count, rpc::ChannelPointer channel);
  // Has no effect for an unknown `id`.
  void release_reservation(uint64_t id) { reservations_.erase(id); }
  [[nodiscard]] uint64_t get_window_size() const { return window_.get_size(); }

 private:
  struct Reservation {
    std::weak_ptr<rpc::Channel> channel;
    std::optional<Semaphore::Permit> permit;  // Set once granted.
    Timer timer;
  };

  void watch_reservation(uint64_t id, LocalTime deadline);
  Task<> run_probes();
  void start_probe();

  Runtime& runtime_;
  ReceiveWindow window_;
  std::map<uint64_t, Reservation> reservations_;  // Waiting and granted.
  bool is_probing_ = false;
  TaskScope scope_;
};

}  // namespace leasefs::data
