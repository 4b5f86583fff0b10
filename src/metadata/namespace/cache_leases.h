// The one short lease per client on which all its directory leases depend. It ends within the
// leader lease, so it is not journaled and no later term waits for it. See
// journal/cache-leases.md.
#pragma once

#include "metadata/layout/grace.h"
#include "metadata/sessions.h"
#include "protocol/deferred_opens.pb.h"

namespace leasefs::metadata {

// A client without a valid lease gets no callback. It learns of revocations with its next lease.
class CacheLeases {
 public:
  // The longest time for which an unreachable client delays a change.
  static constexpr Duration kDuration = 1s;
  // A client with more unacknowledged revocations loses all its directory leases.
  static constexpr size_t kMaxRevocationCount = 256;

  CacheLeases(Term& term, Sessions& sessions, Grace& grace)
      : term_(term), sessions_(sessions), grace_(grace) {}

  Result<pb::RenewCache::Reply> renew_lease(const Caller& caller,
                                            const pb::RenewCache::Request& request);
  Result<pb::DeferOpens::Reply> defer_opens(const Caller& caller,
                                            const pb::DeferOpens::Request& request);
  // False without the leader lease.
  [[nodiscard]] bool can_grant() const { return get_duration() > 0s; }
  void grant_lease(const Caller& caller, pb::CacheLease& lease);
  // Every later lease of the client includes `revocation`.
  void add_revocation(ClientId client_id, const pb::CacheLease::Revocation& revocation);
  // Returns until when a revocation must wait for the client. That time has passed if the client
  // can neither use its cache without a new lease, nor is running with deferred opens.
  [[nodiscard]] LocalTime get_callback_deadline(ClientId client_id,
                                                const pb::CacheLease::Revocation& revocation) const;
  // Returns once the client has applied its revocations, or at `deadline`.
  Task<Status> deliver_revocations(ClientId client_id, LocalTime deadline);
  // Returns once no client relies on anything that has been leased so far.
  Task<> end_all_leases();
  void remove_ended_clients();
  // No deferred open has read its file after this time. Returns nothing if this term has permitted
  // none.
  [[nodiscard]] std::optional<LocalTime> get_deferral_end() const { return deferral_end_; }

 private:
  struct Holder {
    uint64_t generation = 0;
    bool is_restricted = false;
    bool defers_opens = false;
    uint64_t deferral_number = 0;  // Of the latest DEFEROPENS.
    LocalTime deferral_time;       // Likewise.
    LocalTime expiry = LocalTime::min();
    uint64_t revocation_count = 0;
    std::vector<pb::CacheLease::Revocation> revocations;  // The last ones, not acknowledged.
  };

  [[nodiscard]] Duration get_duration() const;
  Holder& get_holder(const Caller& caller);
  // The client's opens of the files that those revocations have named have their layouts.
  void confirm_revocations(ClientId client_id, uint64_t generation, uint64_t count);
  void start_generation(Holder& holder);
  void extend_deferral(const Holder& holder);
  void encode_holder(ClientId client_id, const Holder& holder, pb::CacheLease& lease) const;
  void acknowledge_revocations(ClientId client_id, uint64_t generation, uint64_t count);

  Term& term_;
  Sessions& sessions_;
  Grace& grace_;
  uint64_t last_generation_ = 0;
  std::optional<LocalTime> deferral_end_;
  absl::btree_map<ClientId, Holder> holders_;
};

}  // namespace leasefs::metadata
