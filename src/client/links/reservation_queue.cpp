#include "client/links/reservation_queue.h"

#include "common/units.h"

namespace leasefs::client {
namespace {

// A reservation of this size is requested at once.
constexpr uint64_t kFullReservationBytes = 256 * kKiB;
// The server does not count the bytes that share a grant. Its window follows the measured delay, so
// it adapts to them, and this limit bounds the delay until it has.
constexpr uint64_t kMaxSharedBytesPerGrantedByte = 4;

}  // namespace

ReservationQueue::Reservation::Reservation(ReservationQueue& queue)
    : queue_(queue), id_(queue.runtime_.generate_random() | 1), finished_(queue.runtime_) {
  queue_.reservations_.emplace(id_, this);
}

ReservationQueue::Reservation::~Reservation() {
  queue_.reservations_.erase(id_);
  if (is_requested_ && unused_bytes_ > 0 && outcome_.value_or(Status())) {
    queue_.scope_.spawn(queue_.update_reservation(id_, /*is_urgent=*/false));
  }
}

Task<Result<std::shared_ptr<ReservationQueue::Reservation>>> ReservationQueue::reserve_bytes(
    uint64_t byte_count, bool is_urgent) {
  std::shared_ptr<Reservation> reservation = open_reservation_.lock();
  if (!reservation) open_reservation_ = reservation = std::make_shared<Reservation>(*this);
  reservation->unused_bytes_ += byte_count;
  reservation->is_urgent_ |= is_urgent;
  if (reservation->unused_bytes_ >= kFullReservationBytes) {
    scope_.spawn(request_open_reservation());
  } else if (small_request_scope_.get_task_count() == 0) {
    small_request_scope_.spawn(request_small_reservations());
  }
  while (!reservation->outcome_) co_await reservation->finished_.wait();
  CO_RETURN_IF_ERROR(*reservation->outcome_);
  co_return reservation;
}

void ReservationQueue::expedite_reservations() {
  for (const auto& [id, reservation] : reservations_) {
    if (!std::exchange(reservation->is_urgent_, true) && reservation->is_requested_ &&
        !reservation->outcome_) {
      scope_.spawn(update_reservation(id, /*is_urgent=*/true));
    }
  }
}

Task<> ReservationQueue::request_small_reservations() {
  // The other batches of a commit join first.
  co_await sleep_for(runtime_, 0s);
  while (!open_reservation_.expired()) co_await request_open_reservation();
}

Task<> ReservationQueue::request_open_reservation() {
  const std::weak_ptr<Reservation> weak_reservation = std::exchange(open_reservation_, {});
  pb::Reserve::Request request;
  if (const auto reservation = weak_reservation.lock()) {
    reservation->is_requested_ = true;
    request.set_reservation_id(reservation->id_);
    request.set_byte_count(reservation->unused_bytes_);
    request.set_is_urgent(reservation->is_urgent_);
  }
  Status outcome = co_await send_request_(std::move(request));
  if (const auto reservation = weak_reservation.lock()) {
    reservation->outcome_ = std::move(outcome);
    reservation->finished_.notify_all();
    if (*reservation->outcome_) share_grant(*reservation);
  }
}

void ReservationQueue::share_grant(const Reservation& granted) {
  const auto reservation = open_reservation_.lock();
  if (!reservation || granted.unused_bytes_ >= kFullReservationBytes ||
      reservation->unused_bytes_ > kMaxSharedBytesPerGrantedByte * granted.unused_bytes_) {
    return;
  }
  open_reservation_.reset();
  reservation->outcome_ = Status();
  reservation->finished_.notify_all();
}

Task<> ReservationQueue::update_reservation(uint64_t id, bool is_urgent) {
  pb::Reserve::Request request;
  request.set_reservation_id(id);
  request.set_is_urgent(is_urgent);
  // After a failure, the server has dropped the reservation with the channel.
  std::ignore = co_await send_request_(std::move(request));
}

}  // namespace leasefs::client
