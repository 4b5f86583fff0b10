// Copies the key policies to the data servers, and recovers those from there that a restore of the
// metadata has lost. See journal/bugs/restore-undoes-key-revocation.md.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class KeyPolicyCopies {
 public:
  // `adopt_policy` journals a policy that is later than the one in the state.
  KeyPolicyCopies(Term& term, const DataServers& servers,
                  std::function<void(const pb::KeyPolicy&)> adopt_policy);

  // Call it after each change of a policy.
  void record_change();
  // Returns once every data server that is not down has saved the present policies, or after a
  // timeout.
  Task<> wait_until_saved();

 private:
  struct Copy {
    std::weak_ptr<rpc::Channel> channel;  // On which the server has confirmed `version`.
    uint64_t version = 0;                 // 0 if it has confirmed none in this term.
    bool is_exchanging = false;
  };

  // A cluster without policies that was never restored needs no exchange.
  void start_loop();
  Task<> run_exchanges();
  void start_exchanges();
  Task<> exchange_policies(ServerId server_id, rpc::ChannelPointer channel);
  [[nodiscard]] bool has_version(ServerId server_id, uint64_t version) const;
  [[nodiscard]] bool is_recovery_complete() const;

  Term& term_;
  const DataServers& servers_;
  std::function<void(const pb::KeyPolicy&)> adopt_policy_;
  bool is_loop_running_ = false;
  uint64_t version_ = 1;
  std::map<ServerId, Copy> copies_;
  std::optional<LocalTime> first_reply_time_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
