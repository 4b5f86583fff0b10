#include "etcd/store/spare_keys.h"

#include "etcd/store/keys.h"
#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

// One alarm needs a key for each deletion by an operator, and a few for the servers' own.
constexpr uint64_t kSpareKeyCount = 16;

// Revision 0 is the latest one.
Task<Result<api::GetRange::Reply>> list_spare_keys(EtcdClient& client, int64_t revision) {
  api::GetRange::Request request;
  request.set_key(get_spare_key(0));
  request.set_end(get_spare_key(kSpareKeyCount));
  request.set_revision(revision);
  return client.call<api::GetRange>(std::move(request));
}

}  // namespace

Task<Status> create_spare_keys(EtcdClient& client) {
  TransactionRequest creation;
  for (uint64_t index = 0; index < kSpareKeyCount; ++index) {
    creation.on_success.push_back(make_put(get_spare_key(index), ""));
  }
  CO_RETURN_IF_ERROR(co_await run_transaction(client, std::move(creation)));
  co_return {};
}

Task<Status> erase_spare_key(EtcdClient& client) {
  CO_ASSIGN_OR_RETURN(const auto latest, co_await list_spare_keys(client, 0));
  if (latest.pairs().empty()) co_return {};
  // This read fails if an operator has compacted the latest revision, which leaves nothing to free.
  const auto previous = co_await list_spare_keys(client, latest.header().revision() - 1);
  if (!previous || previous->pairs_size() > latest.pairs_size()) co_return {};
  api::EraseRange::Request request;
  request.set_key(latest.pairs(0).key());
  CO_RETURN_IF_ERROR(co_await client.call<api::EraseRange>(request));
  co_return {};
}

}  // namespace leasefs::etcd
