// The policies of single keys: revocation and root squash. See journal/key-policies.md.
#pragma once

#include "metadata/layout/fences.h"
#include "metadata/layout/lease_service.h"
#include "protocol/key_policy.pb.h"
#include "protocol/namespace.pb.h"

namespace leasefs::metadata {

class KeyService {
 public:
  // The user and group that replace id 0 under root squash.
  static constexpr uint32_t kAnonymousId = 65'534;

  KeyService(Term& term, Sessions& sessions, LeaseService& leases, Fences& fences)
      : term_(term), sessions_(sessions), leases_(leases), fences_(fences) {}

  Task<Result<pb::SetKeyPolicy::Reply>> set_policy(const Caller& caller,
                                                   const pb::SetKeyPolicy::Request& request);
  Result<pb::ListKeys::Reply> list_keys(const Caller& caller, const pb::ListKeys::Request& request);

  // Squashes the credentials of `caller`, or fails with kAccessDenied if its key is revoked. The
  // clients of such a key learn of their eviction, and report the lost writes, in the usual way.
  template <typename Request>
  Status apply_policy(Caller& caller, const Request& request, bool needs_lease) {
    const stored::KeyPolicy* policy = find_policy(*caller.channel);
    if (policy == nullptr) return {};
    if (policy->squashes_root()) squash_root(caller.credentials);
    if (!policy->is_revoked()) return {};
    if (needs_lease && caller.channel->get_owner_id() != 0) {
      evict_if_leased(caller.channel->get_owner_id());
      return {};
    }
    return admit_revoked_key(*policy, request) ? Status() : make_revocation_error(*policy);
  }

 private:
  [[nodiscard]] const stored::KeyPolicy* find_policy(const rpc::Channel& channel) const;
  static void squash_root(pb::Credentials& credentials);
  static Status make_revocation_error(const stored::KeyPolicy& policy);
  template <typename Request>
  static bool admit_revoked_key(const stored::KeyPolicy& /*policy*/, const Request& /*request*/) {
    return false;
  }
  bool admit_revoked_key(const stored::KeyPolicy& policy, const pb::Connect::Request& request);
  [[nodiscard]] bool admit_revoked_key(const stored::KeyPolicy& policy,
                                       const pb::MarkIncomplete::Request& request) const;
  // Returns false if the client has no lease.
  bool evict_if_leased(ClientId client_id);
  // Returns their number once no data server accepts a ticket of a client of the key.
  Task<uint32_t> evict_clients(std::string name);

  Term& term_;
  Sessions& sessions_;
  LeaseService& leases_;
  Fences& fences_;
};

}  // namespace leasefs::metadata
