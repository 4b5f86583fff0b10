#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

template <typename T>
void move_elements(std::vector<T>& source, google::protobuf::RepeatedPtrField<T>* target) {
  for (T& element : source) target->Add(std::move(element));
}

void set_range(api::KeyRange* range, std::string key, std::string end) {
  range->set_key(std::move(key));
  range->set_end(std::move(end));
}

}  // namespace

api::Comparison has_value(std::string key, std::string value) {
  api::Comparison comparison;
  comparison.set_target(api::Comparison::VALUE);
  comparison.set_key(std::move(key));
  comparison.set_value(std::move(value));
  return comparison;
}

api::Comparison has_revision(std::string key, int64_t mod_revision) {
  api::Comparison comparison;
  comparison.set_target(api::Comparison::MOD_REVISION);
  comparison.set_key(std::move(key));
  comparison.set_mod_revision(mod_revision);
  return comparison;
}

api::Operation make_get(std::string key, std::string end) {
  api::Operation operation;
  set_range(operation.mutable_get(), std::move(key), std::move(end));
  return operation;
}

api::Operation make_erase(std::string key, std::string end) {
  api::Operation operation;
  set_range(operation.mutable_erase(), std::move(key), std::move(end));
  return operation;
}

api::Operation make_put(std::string key, std::string value) {
  api::Operation operation;
  operation.mutable_put()->set_key(std::move(key));
  operation.mutable_put()->set_value(std::move(value));
  return operation;
}

const api::KeyValue& TransactionOutcome::get_first_pair(size_t operation_index) const {
  return pairs[operation_index].empty() ? api::KeyValue::default_instance()
                                        : pairs[operation_index].front();
}

Task<Result<TransactionOutcome>> run_transaction(EtcdClient& client,
                                                 TransactionRequest transaction) {
  api::Transaction::Request request;
  move_elements(transaction.conditions, request.mutable_conditions());
  move_elements(transaction.on_success, request.mutable_on_success());
  move_elements(transaction.on_failure, request.mutable_on_failure());
  CO_ASSIGN_OR_RETURN(auto reply, co_await client.call<api::Transaction>(std::move(request)));

  TransactionOutcome outcome{reply.has_succeeded(), reply.header().revision()};
  for (api::OperationReply& operation : *reply.mutable_replies()) {
    auto* pairs = operation.mutable_range()->mutable_pairs();
    outcome.pairs.emplace_back(std::make_move_iterator(pairs->begin()),
                               std::make_move_iterator(pairs->end()));
  }
  const auto& branch = outcome.has_succeeded ? transaction.on_success : transaction.on_failure;
  if (outcome.pairs.size() != branch.size()) {
    co_return make_error(ErrorCode::kCorrupt, "etcd returned {} replies for {} operations",
                         outcome.pairs.size(), branch.size());
  }
  co_return outcome;
}

}  // namespace leasefs::etcd
