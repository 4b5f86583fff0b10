#include "metadata/term.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_join.h>
#include <spdlog/spdlog.h>

#include "metadata/term_clocks.h"

namespace leasefs::metadata {
namespace {

// Each failover skips at most this much cluster time, of which 292 years are representable.
constexpr Duration kCeilingStep = 10min;
constexpr uint64_t kDefaultCopyBytesPerSecond = 64 * kMiB;

Duration get_inherited_lease(const State& state) {
  const Duration lease(state.settings.longest_lease_ns());
  return lease + get_max_drift(lease);
}

}  // namespace

Term::Term(Runtime& runtime, journal::Journal& journal, State& state,
           const MetadataServerOptions& options, Metrics& metrics, uint64_t number)
    : runtime(runtime),
      state(state),
      options(options),
      metrics(metrics),
      number(number),
      ring_selector(runtime, state.rings.empty() ? 0 : state.rings.rbegin()->first),
      journal_(journal),
      mutable_state_(state),
      start_time_(runtime.get_time()),
      first_time_(state.settings.time_ceiling() + 1),
      inherited_expiry_(first_time_ + get_inherited_lease(state).count()) {
  stored::Record record;
  stored::Settings& settings = *record.add_mutations()->mutable_set_settings() = state.settings;
  settings.set_longest_lease_ns(std::max(settings.longest_lease_ns(), options.lease.count()));
  settings.set_time_ceiling(get_ticket_horizon() + kCeilingStep.count());
  add_term_clock(settings, runtime, number, first_time_, start_time_);
  if (settings.access_time_start_ns() == 0) {
    settings.set_access_time_start_ns(runtime.get_wall_time_ns());
  }
  if (settings.cluster_id() == 0) {
    settings.set_cluster_id(runtime.generate_random() | 1);
    settings.set_copy_bytes_per_second(kDefaultCopyBytesPerSecond);
    stored::Attributes& root = *record.add_mutations()->mutable_set_attributes() =
        state.inodes.at(kRootId).attributes;
    root.set_access_time_ns(runtime.get_wall_time_ns());
    root.set_modify_time_ns(runtime.get_wall_time_ns());
  }
  write_record(std::move(record));
}

void Term::write_record(stored::Record record) {
  if (auto mutation = std::exchange(attached_mutation_, std::nullopt)) {
    *record.add_mutations() = std::move(*mutation);
  }
  for (const auto& preparer : preparers_) preparer(record);
  record.set_format_version(kFormatVersion);
  record.set_wall_time_ns(runtime.get_wall_time_ns());
  record.set_time(get_time());
  record.set_ticket_horizon(get_ticket_horizon());
  pending_changes_.begin_record(record);
  const Result<Effects> effects = apply_record(mutable_state_, record);
  if (!effects) spdlog::critical("invalid journal record: {}", effects.error().message);
  LEASEFS_CHECK(effects.has_value());

  std::string bytes = record.SerializeAsString();
  metrics.journal_records.Increment();
  metrics.journal_bytes.Increment(static_cast<double>(bytes.size()));
  pending_changes_.finish_record(*effects);
  journal_.append_record(std::move(bytes));
  run_when_durable([this] { pending_changes_.remove_oldest_record(); });
  for (const auto& observer : observers_) observer(*effects);
}

void Term::write_settings(const stored::Settings& settings) {
  stored::Record record;
  *record.add_mutations()->mutable_set_settings() = settings;
  write_record(std::move(record));
}

uint64_t Term::allocate_id(stored::Record& record) const {
  const uint64_t id = std::max(state.next_id, record.next_id());
  record.set_next_id(id + 1);
  return id;
}

uint64_t Term::add_fence(stored::Record& record, pb::Fence scope) const {
  stored::Fence& fence = *record.add_mutations()->mutable_add_fence();
  fence.set_fence_id(allocate_id(record));
  fence.set_file_id(scope.file_id());
  if (const File* file = state.find_file(scope.file_id())) {
    fence.set_storage_id(file->foreign_storage_id);
  } else if (state.file_ids_by_storage_id.contains(scope.file_id())) {
    fence.set_storage_id(kRootId);  // Fences nothing: the id now names another file's storage.
  }
  fence.set_epoch(scope.epoch());
  *fence.mutable_stripes() = scope.stripes();
  fence.set_client_id(scope.client_id());
  fence.set_expiry(get_ticket_horizon());
  metrics.fences.Increment();
  return fence.fence_id();
}

void Term::add_epoch_fence(stored::Record& record, const File& file,
                           std::span<const uint32_t> stripes) const {
  const bool has_released_tickets =
      !file.released.writable.is_empty() && get_time_until(file.released_expiry) > 0s;
  if (file.layout_ids.empty() && !has_released_tickets) return;
  pb::Fence scope;
  scope.set_file_id(file.id);
  scope.set_epoch(file.placement.epoch + 1);
  if (stripes.size() < file.stripes.size()) {
    scope.mutable_stripes()->Add(stripes.begin(), stripes.end());
  }
  add_fence(record, scope);
}

ClusterTime Term::issue_expiry() {
  const ClusterTime expiry = get_time() + options.lease.count();
  if (expiry + kCeilingStep.count() / 2 > state.settings.time_ceiling()) {
    stored::Settings settings = state.settings;
    settings.set_time_ceiling(expiry + kCeilingStep.count());
    write_settings(settings);
  }
  return expiry;
}

void Term::maintain_settings() {
  issue_expiry();
  if (const auto settings = correct_wall_clock_offset(state.settings, runtime))
    write_settings(*settings);
  if (state.settings.longest_lease_ns() > options.lease.count() && get_time() > inherited_expiry_) {
    stored::Settings settings = state.settings;
    settings.set_longest_lease_ns(options.lease.count());
    write_settings(settings);
  }
}

void report_lost_transactions(const Term& term, const absl::btree_set<LayoutId>& layout_ids,
                              std::string_view cause) {
  ClientId client_id = 0;
  std::vector<FileId> file_ids;
  for (LayoutId layout_id : layout_ids) {
    const Layout& layout = term.state.layouts.at(layout_id);
    client_id = layout.client_id;
    if (layout.has_been_writable) file_ids.push_back(layout.file_id);
  }
  if (file_ids.empty()) return;
  term.metrics.lost_transactions.Increment(static_cast<double>(file_ids.size()));
  spdlog::warn("lost write transaction: client {} (\"{}\"), file {}: {}", client_id,
               absl::CEscape(term.state.clients.at(client_id).identity.name()),
               absl::StrJoin(file_ids, ", "), cause);
}

}  // namespace leasefs::metadata
