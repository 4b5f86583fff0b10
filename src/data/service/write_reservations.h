// Admits WRITE payloads into the network a few at a time. See journal/write-reservations.md.
#pragma once

#include <map>

#include "common/async.h"
#include "rpc/channel.h"

namespace leasefs::data {

class WriteReservations {
 public:
  explicit WriteReservations(Runtime& runtime);

  // Returns, in FIFO order, when the payload may be sent or the reservation has been released.
  Task<> reserve_bytes(uint64_t id, uint64_t byte_count, rpc::ChannelPointer channel);
  // Has no effect for an unknown `id`.
  void release_reservation(uint64_t id) { reservations_.erase(id); }

 private:
  struct Reservation {
    Semaphore::Permit permit;
    Timer timer;
  };

  void watch_reservation(uint64_t id, std::weak_ptr<rpc::Channel> channel, LocalTime deadline);

  Runtime& runtime_;
  Semaphore budget_;
  std::map<uint64_t, Reservation> reservations_;  // Waiting and granted.
};

}  // namespace leasefs::data
