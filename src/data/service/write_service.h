// Serves RESERVE, WRITE and RENEWTICKET.
#pragma once

#include "data/service/disk_router.h"
#include "data/service/expiry_verifier.h"
#include "data/service/write_coalescer.h"
#include "data/service/write_request.h"
#include "protocol/ticket_renewal.pb.h"

namespace leasefs::data {

// A WRITE has one admission per ticket, one clock query per term and one reply.
class WriteService {
 public:
  WriteService(SharedContext& server, DiskRouter& router, ExpiryVerifier& expiry_verifier,
               rpc::Dispatcher& dispatcher);

 private:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;
  using TimeBounds = std::map<uint64_t, Future<ExpiryVerifier::TimeBound>>;  // By term.

  Outcome<pb::Reserve> handle_reserve(rpc::Call<pb::Reserve> call);
  Outcome<pb::Write> handle_write(rpc::Call<pb::Write> call);
  Outcome<pb::RenewTicket> handle_renew_ticket(rpc::Call<pb::RenewTicket> call);

  TransferScheduler& get_write_scheduler(const rpc::Channel& channel);
  // Replaces each ticket that is refused with its error.
  void admit_tickets(DecodedWrite& write);
  // A ticket of an earlier epoch may add to an existing replica of a stripe without a fence.
  [[nodiscard]] Status admit_part(const pb::Ticket& ticket, ReplicaKey key) const;
  // Returns the waits for the placements that the parts need first.
  std::vector<Task<Status>> list_update_waits(const DecodedWrite& write);
  Task<Status> wait_for_update(ReplicaKey key, uint64_t epoch);
  TimeBounds request_times(const DecodedWrite& write, Duration max_delay);
  Task<> store_parts(std::shared_ptr<DecodedWrite> write, rpc::Channel& channel);
  // Fails the parts whose tickets had expired at those times.
  Task<> verify_expiries(DecodedWrite& write, TimeBounds time_bounds);
  Task<Status> verify_expiry(DecodedWrite& write, size_t ticket_index,
                             ExpiryVerifier::TimeBound time_bound);
  Status list_failures(const DecodedWrite& write, pb::Write::Reply& reply);

  SharedContext& server_;
  DiskRouter& router_;
  ExpiryVerifier& expiry_verifier_;
  WriteCoalescer write_coalescer_{server_.runtime};
  TaskScope scope_;
};

}  // namespace leasefs::data
