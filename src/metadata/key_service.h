// The policies of single keys: revocation and root squash. See journal/key-policies.md.
#pragma once

#include "metadata/key_policy_copies.h"
#include "metadata/layout/fences.h"
#include "metadata/layout/lease_service.h"
#include "metadata/namespace/directory_leases.h"
#include "protocol/admin.pb.h"
#include "protocol/key_policy.pb.h"
#include "protocol/namespace.pb.h"

namespace leasefs::metadata {

class KeyService {
 public:
  // The user and group that replace id 0 under root squash.
  static constexpr uint32_t kAnonymousId = 65'534;

  KeyService(Term& term, Sessions& sessions, LeaseService& leases, Fences& fences,
             const DataServers& servers, DirectoryLeases& directory_leases);

  Task<Result<pb::SetKeyPolicy::Reply>> set_policy(const Caller& caller,
                                                   const pb::SetKeyPolicy::Request& request);
  Result<pb::ListKeys::Reply> list_keys(const Caller& caller, const pb::ListKeys::Request& request);

  // Squashes the credentials of `caller`, or fails with kAccessDenied if its key is revoked. The
  // clients of such a key learn of their eviction, and report the lost writes, in the usual way.
  template <typename Request>
  Status apply_policy(Caller& caller, const Request& request, bool needs_lease) {
    if constexpr (!std::is_same_v<Request, pb::GetServers::Request> &&
                  !std::is_same_v<Request, pb::GetStatus::Request>) {
      RETURN_IF_ERROR(check_policies_known(*caller.channel));
    }
    const pb::KeyPolicy* policy = find_policy(*caller.channel);
    if (policy == nullptr) return {};
    if (policy->squashes_root()) squash_root(*policy, caller);
    if (!policy->is_revoked()) return {};
    if (needs_lease && caller.channel->get_owner_id() != 0) {
      evict_if_leased(caller.channel->get_owner_id());
      return {};
    }
    return admit_revoked_key(*policy, request) ? Status() : make_revocation_error(*policy);
  }

 private:
  [[nodiscard]] const pb::KeyPolicy* find_policy(const rpc::Channel& channel) const;
  // After a restore, fails with kRetryLater until the data servers have reported their policies.
  [[nodiscard]] Status check_policies_known(const rpc::Channel& channel) const;
  void squash_root(const pb::KeyPolicy& policy, Caller& caller);
  void write_policy(stored::Record record, const pb::KeyPolicy& policy);
  void adopt_policy(const pb::KeyPolicy& policy);
  Task<> enforce_adopted_policy(pb::KeyPolicy policy);
  static Status make_revocation_error(const pb::KeyPolicy& policy);
  template <typename Request>
  static bool admit_revoked_key(const pb::KeyPolicy& /*policy*/, const Request& /*request*/) {
    return false;
  }
  bool admit_revoked_key(const pb::KeyPolicy& policy, const pb::Connect::Request& request);
  [[nodiscard]] bool admit_revoked_key(const pb::KeyPolicy& policy,
                                       const pb::MarkIncomplete::Request& request) const;
  // Returns false if the client has no lease.
  bool evict_if_leased(ClientId client_id);
  // Returns their number once no data server accepts a ticket of a client of the key.
  Task<uint32_t> evict_clients(std::string name);

  Term& term_;
  Sessions& sessions_;
  LeaseService& leases_;
  Fences& fences_;
  DirectoryLeases& directory_leases_;
  KeyPolicyCopies copies_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
