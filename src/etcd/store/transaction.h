// Builders for the parts of an etcd transaction.
#pragma once

#include "etcd/store/client.h"

namespace leasefs::etcd {

// A missing key never has a value, and has the revision 0.
api::Comparison has_value(std::string key, std::string value);
api::Comparison has_revision(std::string key, int64_t mod_revision);

// With an empty `end`, these name one key; otherwise the keys in [key, end).
api::Operation make_get(std::string key, std::string end = {});
api::Operation make_erase(std::string key, std::string end = {});
api::Operation make_put(std::string key, std::string value);

struct TransactionRequest {
  std::vector<api::Comparison> conditions;
  std::vector<api::Operation> on_success;
  std::vector<api::Operation> on_failure;
};

struct TransactionOutcome {
  bool has_succeeded = false;
  int64_t revision = 0;
  // One element for each operation of the branch that ran; empty except for a get.
  std::vector<std::vector<api::KeyValue>> pairs;

  // Returns the first pair of an operation; an empty one with revision 0 if there is none.
  [[nodiscard]] const api::KeyValue& get_first_pair(size_t operation_index) const;
};

// May execute `transaction` several times; see EtcdClient::call().
Task<Result<TransactionOutcome>> run_transaction(EtcdClient& client,
                                                 TransactionRequest transaction);

}  // namespace leasefs::etcd
