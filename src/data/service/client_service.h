// The methods of data.proto that WriteService does not serve, and the operator methods that inspect
// stored replicas.
#pragma once

#include "data/service/disk_router.h"
#include "data/service/expiry_verifier.h"
#include "data/service/read_budget.h"
#include "protocol/admin.pb.h"

namespace leasefs::data {

class ClientService {
 public:
  ClientService(SharedContext& server, DiskRouter& router, ExpiryVerifier& expiry_verifier,
                rpc::Dispatcher& dispatcher);

 private:
  template <typename M>
  using Outcome = Task<Result<rpc::Response<M>>>;

  // Registers `function` for clients and counts its kFenced refusals.
  template <typename M>
  void add_ticket_handler(rpc::Dispatcher& dispatcher,
                          Outcome<M> (ClientService::*function)(rpc::Call<M>));
  template <typename M>
  Outcome<M> finish_ticket_request(Outcome<M> task);

  Outcome<pb::Confirm> handle_confirm(rpc::Call<pb::Confirm> call);
  Outcome<pb::Read> handle_read(rpc::Call<pb::Read> call);
  Outcome<pb::FinishRead> handle_finish_read(rpc::Call<pb::FinishRead> call);
  Outcome<pb::Ping> handle_ping(rpc::Call<pb::Ping> call);
  Outcome<pb::ReadClocks> handle_read_clocks(rpc::Call<pb::ReadClocks> call);
  Outcome<pb::InspectReplica> handle_inspect_replica(rpc::Call<pb::InspectReplica> call);
  Outcome<pb::ListStoredFiles> handle_list_stored_files(rpc::Call<pb::ListStoredFiles> call);

  SharedContext& server_;
  DiskRouter& router_;
  ExpiryVerifier& expiry_verifier_;
  ReadBudget read_budget_;
  TransferScheduler reply_scheduler_;
};

}  // namespace leasefs::data
