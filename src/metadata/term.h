// What every part of the active server shares: the state, the journal and the cluster clock.
#pragma once

#include <functional>

#include "metadata/layout/soft_layouts.h"
#include "metadata/metadata_server.h"
#include "metadata/metrics.h"
#include "metadata/namespace/pending_changes.h"
#include "metadata/placement/ring_selector.h"
#include "metadata/space/space_ledger.h"
#include "metadata/state/state.h"

namespace leasefs::metadata {

class Term {
 public:
  // Appends the term's first record.
  Term(Runtime& runtime, journal::Journal& journal, State& state,
       const MetadataServerOptions& options, Metrics& metrics, uint64_t number);

  // Applies `record`, appends it to the journal and calls the observers. Nothing that depends on it
  // may leave the process before wait_until_durable() completes.
  void write_record(stored::Record record);
  // Makes `mutation` a part of the next record, so that both take effect together. It replaces an
  // earlier one that is still unwritten.
  void attach_mutation(std::optional<stored::Mutation> mutation) {
    attached_mutation_ = std::move(mutation);
  }
  void write_settings(const stored::Settings& settings);
  Task<> wait_until_durable() { return journal_.wait_until_durable(); }
  void run_when_durable(Callback callback) { journal_.run_when_durable(std::move(callback)); }
  [[nodiscard]] uint64_t get_pending_bytes() const { return journal_.get_pending_bytes(); }
  [[nodiscard]] journal::StoreUsage get_store_usage() const { return journal_.get_store_usage(); }
  [[nodiscard]] journal::StoreHealth get_store_health() const {
    return journal_.get_store_health();
  }
  Task<> verify_store_health() { return journal_.verify_store_health(); }
  [[nodiscard]] bool has_leader_lease() const { return journal_.has_leader_lease(); }
  [[nodiscard]] LocalTime get_leader_lease_end() const { return journal_.get_leader_lease_end(); }
  // Returns null unless the leader lease holds, so that the durable state is the current one.
  [[nodiscard]] const PendingChanges* find_pending_changes() const {
    return has_leader_lease() ? &pending_changes_ : nullptr;
  }
  // `preparer` is called before each record, and may write records that allocate no id.
  void add_preparer(std::function<void(const stored::Record&)> preparer) {
    preparers_.push_back(std::move(preparer));
  }
  // `observer` is called after each record and must not write one.
  void add_observer(std::function<void(const Effects&)> observer) {
    observers_.push_back(std::move(observer));
  }

  // Returns an id that is unique once `record` is written.
  uint64_t allocate_id(stored::Record& record) const;
  // Adds a fence for the tickets of `file_id` below `epoch`, or for those of `client_id`.
  uint64_t add_fence(stored::Record& record, pb::Fence scope) const;
  // Adds a fence to a `record` that advances the epoch of `file`, if any ticket may be valid.
  // Unless `stripes` is empty, WRITEs to the file's other stripes stay admitted.
  void add_epoch_fence(stored::Record& record, const File& file,
                       std::span<const uint32_t> stripes = {}) const;

  [[nodiscard]] Duration get_age() const { return runtime.get_time() - start_time_; }
  [[nodiscard]] ClusterTime get_time() const { return first_time_ + get_age().count(); }
  // Returns the time one lease from now, and raises the journaled ceiling above it if necessary.
  ClusterTime issue_expiry();
  // Every ticket and serve_until of an earlier term has passed at this time.
  [[nodiscard]] ClusterTime get_inherited_expiry() const { return inherited_expiry_; }
  // Every ticket issued so far, in any term, has expired at this time.
  [[nodiscard]] ClusterTime get_ticket_horizon() const {
    return std::max(get_time() + options.lease.count(), inherited_expiry_);
  }
  // Returns the time left until a journaled `expiry` of any term; not positive if it has passed.
  [[nodiscard]] Duration get_time_until(ClusterTime expiry) const {
    return Duration((expiry < first_time_ ? inherited_expiry_ : expiry) - get_time());
  }
  // Keeps the ceiling ahead, and forgets a longer lease of earlier terms once it has passed.
  void maintain_settings();

  Runtime& runtime;
  const State& state;
  const MetadataServerOptions& options;
  Metrics& metrics;
  const uint64_t number;
  RingSelector ring_selector;
  SpaceLedger space_ledger;
  SoftLayouts soft_layouts{number};

 private:
  journal::Journal& journal_;
  State& mutable_state_;
  PendingChanges pending_changes_{state};
  const LocalTime start_time_;
  const ClusterTime first_time_;
  const ClusterTime inherited_expiry_;
  std::optional<stored::Mutation> attached_mutation_;
  std::vector<std::function<void(const stored::Record&)>> preparers_;
  std::vector<std::function<void(const Effects&)>> observers_;
};

// Logs and counts the abort of those of a client's `layout_ids` that ever had a writable segment.
void report_lost_transactions(const Term& term, const absl::btree_set<LayoutId>& layout_ids,
                              std::string_view cause);

}  // namespace leasefs::metadata
