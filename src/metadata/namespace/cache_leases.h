// The one short lease per client on which all its directory leases depend. It ends within the
// leader lease, so it is not journaled and no later term waits for it. See
// journal/cache-leases.md.
#pragma once

#include "metadata/sessions.h"

namespace leasefs::metadata {

// A client without a valid lease gets no callback. It learns of revocations with its next lease.
class CacheLeases {
 public:
  // The longest time for which an unreachable client delays a change.
  static constexpr Duration kDuration = 1s;
  // A client with more unacknowledged revocations loses all its directory leases.
  static constexpr size_t kMaxRevocationCount = 256;

  CacheLeases(Term& term, Sessions& sessions) : term_(term), sessions_(sessions) {}

  Result<pb::RenewCache::Reply> renew_lease(const Caller& caller,
                                            const pb::RenewCache::Request& request);
  // False without the leader lease.
  [[nodiscard]] bool can_grant() const { return get_duration() > 0s; }
  void grant_lease(const Caller& caller, pb::CacheLease& lease);
  // Every later lease of the client includes `revocation`.
  void add_revocation(ClientId client_id, const pb::CacheLease::Revocation& revocation);
  // False if the client cannot rely on its cache without a new lease.
  [[nodiscard]] bool has_valid_lease(ClientId client_id) const;
  // Returns once the client has applied its revocations, or its current lease has expired.
  Task<Status> deliver_revocations(ClientId client_id);
  // Returns once no client relies on anything that has been leased so far.
  Task<> end_all_leases();
  void remove_ended_clients();

 private:
  struct Holder {
    uint64_t generation = 0;
    bool is_restricted = false;
    LocalTime expiry = LocalTime::min();
    uint64_t revocation_count = 0;
    std::vector<pb::CacheLease::Revocation> revocations;  // The last ones, not acknowledged.
  };

  [[nodiscard]] Duration get_duration() const;
  void start_generation(Holder& holder);
  void encode_holder(ClientId client_id, const Holder& holder, pb::CacheLease& lease) const;
  void acknowledge_revocations(ClientId client_id, uint64_t generation, uint64_t count);

  Term& term_;
  Sessions& sessions_;
  uint64_t last_generation_ = 0;
  absl::btree_map<ClientId, Holder> holders_;
};

}  // namespace leasefs::metadata
