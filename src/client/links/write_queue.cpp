#include "client/links/write_queue.h"

#include <absl/cleanup/cleanup.h>

#include "common/yield.h"
#include "rpc/channel.h"

namespace leasefs::client {
namespace {

constexpr uint64_t kMaxCombinedCost = kMiB;
// The server can only estimate the parts that join after the RESERVE. This bounds its error, for a
// WRITE above kLargeWriteCost.
constexpr uint64_t kMaxCostPerReservedByte = 5;
// Bounds the delay behind a WRITE to a slow disk.
constexpr Duration kMaxReplyWait = 100ms;

}  // namespace

// Its parts own it, so it is abandoned with the last of them.
struct WriteQueue::PendingWrite {
  struct Slot {
    const WritePart* part;  // Null once cancelled.
    Promise<Result<uint64_t>> outcome;
  };

  explicit PendingWrite(WriteQueue& owner)
      : queue(owner),
        unsent_position(owner.unsent_writes_.insert(owner.unsent_writes_.end(), this)) {}
  PendingWrite(const PendingWrite&) = delete;
  ~PendingWrite() {
    if (unsent_position && reservation_id != 0) {
      queue.scope_.spawn(queue.update_reservation(reservation_id, /*is_urgent=*/false));
    }
    mark_sent();
  }

  [[nodiscard]] bool has_room(uint64_t part_cost) const {
    return cost + part_cost <= max_cost && slots.size() < rpc::kMaxPayloadPartCount;
  }
  [[nodiscard]] bool is_bulk() const {
    return !is_urgent && std::ranges::all_of(slots, [](const Slot& slot) {
      return slot.part == nullptr || slot.part->is_bulk();
    });
  }
  void mark_sent() {
    max_cost = 0;
    if (unsent_position) queue.unsent_writes_.erase(*std::exchange(unsent_position, std::nullopt));
  }

  WriteQueue& queue;
  std::optional<std::list<PendingWrite*>::iterator> unsent_position;
  std::vector<Slot> slots;
  absl::InlinedVector<size_t, 4> sent_slot_indexes;  // By part index.
  uint64_t cost = 0;
  uint64_t max_cost = 0;  // 0 if no further part may join.
  uint64_t reservation_id = 0;
  pb::JobShare share;  // That of its first part.
  bool is_urgent = false;
  TaskScope scope;
};

Task<Result<uint64_t>> WriteQueue::write_part(WritePart part) {
  // The descriptors of a WRITE must fit rpc::kMaxBodySize, however well its payloads compress.
  const uint64_t cost =
      get_write_cost(std::max<uint64_t>(get_total_size(*part.payload), part.batch->ByteSizeLong()));
  const std::shared_ptr<PendingWrite> write = select_write(cost);
  const size_t slot_index = write->slots.size();
  write->slots.push_back({&part, Promise<Result<uint64_t>>(runtime_)});
  write->cost += cost;
  const absl::Cleanup on_exit = [&] {
    write->slots[slot_index].part = nullptr;
    write->cost -= cost;
  };
  if (part.is_urgent) expedite_write(*write);
  if (write->cost >= kLargeWriteCost || !part.is_bulk()) changed_.notify_all();
  if (slot_index == 0) {
    write->share = *part.share;
    write->scope.spawn(run_write(*write));
  }
  co_return co_await write->slots[slot_index].outcome.get_future();
}

std::shared_ptr<WriteQueue::PendingWrite> WriteQueue::select_write(uint64_t cost) {
  // On a congested path, a larger WRITE might outlast its ticket.
  if (cost >= kLargeWriteCost || throttle_.is_limiting())
    return std::make_shared<PendingWrite>(*this);
  std::shared_ptr<PendingWrite> write = open_write_.lock();
  if (write && write->has_room(cost)) return write;
  if (write) write->max_cost = 0;
  open_write_ = write = std::make_shared<PendingWrite>(*this);
  write->max_cost = kMaxCombinedCost;
  changed_.notify_all();
  return write;
}

void WriteQueue::expedite_writes(LayoutId layout_id) {
  const auto is_of_layout = [layout_id](const PendingWrite::Slot& slot) {
    return slot.part != nullptr && slot.part->layout_id == layout_id;
  };
  for (PendingWrite* write : unsent_writes_) {
    if (std::ranges::any_of(write->slots, is_of_layout)) expedite_write(*write);
  }
}

void WriteQueue::expedite_write(PendingWrite& write) {
  if (std::exchange(write.is_urgent, true)) return;
  if (write.reservation_id != 0)
    scope_.spawn(update_reservation(write.reservation_id, /*is_urgent=*/true));
  changed_.notify_all();
}

Task<> WriteQueue::run_write(PendingWrite& write) {
  if (write.max_cost > 0) co_await wait_for_previous_write(write);
  const Semaphore::Permit throttle_permit = co_await throttle_.acquire_permit();
  Semaphore::Permit unreserved_permit;
  Status status;
  if (UnreservedAllowance& allowance =
          allowance_.has_room(write.cost) ? allowance_ : pool_allowance_;
      allowance.has_room(write.cost)) {
    unreserved_permit = co_await allowance.acquire_permit(write.cost);
  } else {
    status = co_await reserve_bytes(write);
  }
  // After a failure, the server has dropped the reservation.
  write.mark_sent();
  Result<pb::Write::Reply> reply =
      status ? co_await send_write(write) : tl::unexpected(status.error());
  if (reply) {
    for (const pb::Write::Failure& failure : reply->failures()) {
      write.slots[write.sent_slot_indexes[failure.part_index()]].outcome.set_value(
          tl::unexpected(rpc::decode_error_reply(failure.error())));
    }
  }
  // A Promise keeps its first value.
  const Result<uint64_t> outcome = reply.map(&pb::Write::Reply::incarnation);
  for (const PendingWrite::Slot& slot : write.slots) slot.outcome.set_value(outcome);
}

Task<> WriteQueue::wait_for_previous_write(PendingWrite& write) {
  // The other batches of a commit join first.
  co_await yield_to_ready_tasks(runtime_);
  const LocalTime deadline = runtime_.get_time() + kMaxReplyWait;
  while (write.max_cost > 0 && write.cost < kLargeWriteCost && !write.is_urgent) {
    if (ungranted_small_write_count_ > 0) {
      co_await changed_.wait();
    } else if (unanswered_write_count_ > 0 && write.is_bulk() && runtime_.get_time() < deadline) {
      co_await changed_.wait(deadline - runtime_.get_time());
    } else {
      break;
    }
  }
}

Task<Status> WriteQueue::reserve_bytes(PendingWrite& write) {
  const size_t small_count = write.cost < kLargeWriteCost ? 1 : 0;
  ungranted_small_write_count_ += small_count;
  const absl::Cleanup on_exit = [&] {
    ungranted_small_write_count_ -= small_count;
    changed_.notify_all();
  };
  write.max_cost =
      std::min(write.max_cost,
               small_count * std::max(kLargeWriteCost, kMaxCostPerReservedByte * write.cost));
  write.reservation_id = runtime_.generate_random() | 1;
  pb::Reserve::Request request;
  request.set_reservation_id(write.reservation_id);
  request.set_byte_count(write.cost);
  request.set_is_urgent(write.is_urgent);
  *request.mutable_share() = write.share;
  co_return co_await transport_.send_reserve(std::move(request));
}

Task<Result<pb::Write::Reply>> WriteQueue::send_write(PendingWrite& write) {
  OutgoingWrite outgoing;
  outgoing.request.set_reservation_id(write.reservation_id);
  outgoing.request.set_is_bulk(write.is_bulk());
  auto& tickets = *outgoing.request.mutable_tickets();
  for (size_t index = 0; index < write.slots.size(); ++index) {
    const WritePart* part = write.slots[index].part;
    if (part == nullptr) continue;
    write.sent_slot_indexes.push_back(index);
    const std::string& ticket = part->take_ticket();
    pb::Write::Part& message = *outgoing.request.add_parts();
    message.set_ticket_index(std::find(tickets.begin(), tickets.end(), ticket) - tickets.begin());
    if (std::cmp_equal(message.ticket_index(), tickets.size())) *tickets.Add() = ticket;
    message.set_stripe(part->stripe);
    *message.mutable_batch() = *part->batch;
    outgoing.payload.insert(outgoing.payload.end(), part->payload->begin(), part->payload->end());
    outgoing.part_sizes.push_back(get_total_size(*part->payload));
    outgoing.ticket_lifetime = std::min(outgoing.ticket_lifetime, part->ticket_lifetime);
  }
  ++unanswered_write_count_;
  const absl::Cleanup on_exit = [this] {
    if (--unanswered_write_count_ == 0) changed_.notify_all();
  };
  Result<pb::Write::Reply> reply = co_await transport_.send_write(std::move(outgoing));
  if (reply) {
    allowance_.set_limit(reply->unreserved_bytes());
    pool_allowance_.set_limit(reply->unreserved_bytes() > 0 ? kSharedUnreservedBytes : 0);
  }
  co_return reply;
}

Task<> WriteQueue::update_reservation(uint64_t id, bool is_urgent) {
  pb::Reserve::Request request;
  request.set_reservation_id(id);
  request.set_is_urgent(is_urgent);
  // After a failure, the server has dropped the reservation with the channel.
  std::ignore = co_await transport_.send_reserve(std::move(request));
}

}  // namespace leasefs::client
