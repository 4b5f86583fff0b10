// Combines the batches that wait for one data server into WRITEs, and obtains the grants for those.
#pragma once

#include <functional>
#include <list>
#include <memory>

#include "client/links/unreserved_allowance.h"
#include "client/links/write_throttle.h"
#include "common/buffer.h"
#include "protocol/data.pb.h"
#include "protocol/limits.h"

namespace leasefs::client {

// One batch for one server. What it refers to must stay unchanged until its outcome is known.
struct WritePart {
  uint32_t stripe = 0;
  const pb::Batch* batch = nullptr;
  const BufferList* payload = nullptr;
  const pb::JobShare* share = &pb::JobShare::default_instance();
  LayoutId layout_id = 0;
  bool is_urgent = false;
  std::function<bool()> is_bulk;  // See pb::Write. It may change while the part waits.
  Duration ticket_lifetime{};
  // Invoked once, when the WRITE leaves.
  std::function<const std::string&()> take_ticket;
};

struct OutgoingWrite {
  pb::Write::Request request;
  BufferList payload;
  std::vector<uint32_t> part_sizes;
  Duration ticket_lifetime = kNoTimeout;  // The shortest of its parts.
};

// Small parts of any stripes, files and Sessions join the one open WRITE until it leaves, which is
// after its grant. So the busier a server is, the fewer and larger are its messages. As in Nagle's
// algorithm, a small bulk WRITE also waits for the previous one. See journal/combined-writes.md.
class WriteQueue {
 public:
  struct Transport {
    std::function<Task<Status>(pb::Reserve::Request)> send_reserve;
    // A reply has only valid part indexes.
    std::function<Task<Result<pb::Write::Reply>>(OutgoingWrite)> send_write;
  };

  WriteQueue(Runtime& runtime, WriteThrottle& throttle, UnreservedAllowance& pool_allowance,
             Transport transport)
      : runtime_(runtime),
        throttle_(throttle),
        pool_allowance_(pool_allowance),
        transport_(std::move(transport)) {}

  // Returns the incarnation under which the part is durable. Waits for a grant without a timeout.
  // The queue must outlive the task.
  Task<Result<uint64_t>> write_part(WritePart part);
  // Makes the WRITEs urgent that wait with a part of the layout.
  void expedite_writes(LayoutId layout_id);

 private:
  struct PendingWrite;

  std::shared_ptr<PendingWrite> select_write(uint64_t cost);
  void expedite_write(PendingWrite& write);
  Task<> run_write(PendingWrite& write);
  Task<> wait_for_previous_write(PendingWrite& write);
  Task<Status> reserve_bytes(PendingWrite& write);
  Task<Result<pb::Write::Reply>> send_write(PendingWrite& write);
  Task<> update_reservation(uint64_t id, bool is_urgent);

  Runtime& runtime_;
  WriteThrottle& throttle_;
  UnreservedAllowance& pool_allowance_;
  UnreservedAllowance allowance_{runtime_, 0};
  Transport transport_;
  std::weak_ptr<PendingWrite> open_write_;
  std::list<PendingWrite*> unsent_writes_;
  size_t ungranted_small_write_count_ = 0;
  size_t unanswered_write_count_ = 0;
  Condition changed_{runtime_};
  TaskScope scope_;
};

}  // namespace leasefs::client
