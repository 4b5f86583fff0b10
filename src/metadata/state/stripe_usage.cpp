#include "metadata/state/stripe_usage.h"

#include <algorithm>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

// count_degraded_stripes() runs without a suspension, and must end well within the leader lease.
constexpr size_t kMaxExactlyCountedStripes = 250'000;

// True if the file was created while the cluster had too few failure domains.
bool has_irregular_ring_stripes(const File& file) {
  const StripeMap& stripes = file.placement.stripes;
  return stripes.get_explicit_stripes().size() < stripes.size() &&
         stripes.get_window().replica_count != file.get_replica_count();
}

bool is_stripe_stale(const File& file, uint32_t stripe) {
  return std::ranges::binary_search(file.stale_stripes, stripe);
}

// Tests the placements of the explicit stripes in cyclic order, from `first_stripe` on.
template <typename Predicate>
bool has_explicit_stripe(const File& file, uint32_t first_stripe, Predicate predicate) {
  using Entry = SparseArray<StripePlacement>::Entry;
  const auto entries = file.placement.stripes.get_explicit_stripes();
  const auto first = std::ranges::lower_bound(entries, first_stripe, {}, &Entry::index);
  return std::ranges::any_of(first, entries.end(), predicate, &Entry::value) ||
         std::ranges::any_of(entries.begin(), first, predicate, &Entry::value);
}

bool are_ring_stripes_suspect(const State& state, const File& file) {
  const auto& ring = file.placement.stripes.get_ring();
  return has_irregular_ring_stripes(file) ||
         (ring && !state.replicas.is_ring_current(*ring, file.placement.scheme));
}

// Returns the stripes that are explicit or have a version.
StripeList list_stored_stripes(const File& file) {
  StripeList stripes;
  for (const auto& entry : file.stripes.get_entries()) stripes.push_back(entry.index);
  for (const auto& entry : file.placement.stripes.get_explicit_stripes()) {
    stripes.push_back(entry.index);
  }
  normalize_stripe_list(stripes);
  return stripes;
}

// Returns an upper bound of the degraded stripes that are not in `stored_stripes`, without visiting
// them. A stripe counts once for each of its servers that is not up.
uint64_t bound_degraded_ring_stripes(const State& state, const File& file,
                                     const StripeList& stored_stripes,
                                     absl::FunctionRef<bool(ServerId)> is_up) {
  const uint64_t stripe_count = file.stripes.size() - stored_stripes.size();
  if (are_ring_stripes_suspect(state, file)) return stripe_count;
  uint64_t absent_count = 0;
  const std::vector<uint32_t> counts = file.placement.stripes.count_writable_replicas();
  for (ServerId id = 1; id < counts.size(); ++id) {
    if (counts[id] > 0 && !is_up(id)) absent_count += counts[id];
  }
  for (const uint32_t stripe : stored_stripes) {
    for (const ReplicaPlacement& replica : file.placement.stripes[stripe].replicas) {
      if (replica.is_writable() && !is_up(replica.server_id)) --absent_count;
    }
  }
  return std::min(absent_count, stripe_count);
}

}  // namespace

StripeContent get_stripe_content(const File& file, uint32_t stripe) {
  const Stripe& state = file.stripes[stripe];
  const auto is_commit = [&](PendingRecord record) {
    const StripeRecord& row = file.record_table[record.row];
    return row.is_commit() && !is_padding(row);
  };
  if (state.get_trimmed_version() > 0 || std::ranges::any_of(state.records, is_commit)) {
    return StripeContent::kCommitted;
  }
  if (!file.writer_ids.empty() || is_stripe_stale(file, stripe)) return StripeContent::kUncommitted;
  return state.version == 0 ? StripeContent::kNothing : StripeContent::kRecords;
}

bool is_stripe_regular(const File& file, const StripePlacement& stripe) {
  return stripe.replicas.size() == file.get_replica_count() &&
         std::ranges::all_of(stripe.replicas, [](const ReplicaPlacement& replica) {
           return replica.state == pb::REPLICA_IN_SYNC;
         });
}

bool is_file_regular(const File& file, uint32_t first_stripe) {
  return !has_irregular_ring_stripes(file) &&
         !has_explicit_stripe(file, first_stripe, [&](const StripePlacement& stripe) {
           return !is_stripe_regular(file, stripe);
         });
}

bool is_stripe_used(const File& file, uint32_t stripe) {
  return file.stripes[stripe].version > 0 || is_stripe_stale(file, stripe) ||
         !is_stripe_regular(file, file.placement.stripes[stripe]);
}

bool has_used_stripe(const File& file, ServerId server_id, uint32_t first_stripe) {
  const StripeMap& placements = file.placement.stripes;
  if (has_irregular_ring_stripes(file)) {
    return std::ranges::any_of(placements.find_stripes(server_id),
                               [&](uint32_t stripe) { return is_stripe_used(file, stripe); });
  }
  const auto has_replica = [&](const StripePlacement& stripe) {
    return std::ranges::count(stripe.replicas, server_id, &ReplicaPlacement::server_id) > 0;
  };
  const auto has_irregular_replica = [&](const StripePlacement& stripe) {
    return has_replica(stripe) && !is_stripe_regular(file, stripe);
  };
  return has_explicit_stripe(file, first_stripe, has_irregular_replica) ||
         std::ranges::any_of(file.stale_stripes,
                             [&](uint32_t stripe) { return has_replica(placements[stripe]); }) ||
         std::ranges::any_of(file.stripes.get_entries(), [&](const auto& entry) {
           return entry.value.version > 0 && has_replica(placements[entry.index]);
         });
}

StripeList list_used_stripes(const File& file) {
  StripeList stripes;
  if (has_irregular_ring_stripes(file)) {
    for (uint32_t stripe = 0; stripe < file.stripes.size(); ++stripe) {
      if (is_stripe_used(file, stripe)) stripes.push_back(stripe);
    }
    return stripes;
  }
  stripes = file.stale_stripes;
  for (const auto& entry : file.stripes.get_entries()) stripes.push_back(entry.index);
  for (const auto& [stripe, placement] : file.placement.stripes.get_explicit_stripes()) {
    if (!is_stripe_regular(file, placement) && file.stripes[stripe].version == 0) {
      stripes.push_back(stripe);
    }
  }
  normalize_stripe_list(stripes);
  return stripes;
}

bool may_have_uncommitted_batches(const File& file) {
  return !file.writer_ids.empty() || !file.aborted_layout_ids.empty();
}

uint64_t count_degraded_stripes(
    const State& state, absl::FunctionRef<bool(ServerId)> is_up,
    absl::FunctionRef<bool(const File&, uint32_t)> may_have_missed_batches) {
  uint64_t count = state.replicas.count_degraded_stripes(is_up);
  const auto has_batches = [&](ServerId id) {
    return is_up(id) && !state.get_server(id).may_lack_batches();
  };
  std::vector<ServerId> absent_ids;
  for (ServerId id = 1; id <= state.servers.size(); ++id) {
    if (!has_batches(id)) absent_ids.push_back(id);
  }
  size_t visited_count = 0;
  for (const FileId file_id : state.written_file_ids) {
    const File& file = state.files.at(file_id);
    const bool is_exact = visited_count < kMaxExactlyCountedStripes;
    const StripeList stripes =
        is_exact ? list_suspect_stripes(state, file, absent_ids) : list_stored_stripes(file);
    if (!is_exact) count += bound_degraded_ring_stripes(state, file, stripes, has_batches);
    visited_count += stripes.size();
    for (const uint32_t stripe : stripes) {
      const StripePlacement placement = file.placement.stripes[stripe];
      if (state.replicas.count_set_members(file.placement.scheme, placement.replicas,
                                           has_batches) >= file.get_replica_count() &&
          !may_have_missed_batches(file, stripe)) {
        continue;
      }
      const bool is_counted =
          file.stripes[stripe].version > 0 &&
          state.replicas.count_set_members(file.placement.scheme, placement.replicas, is_up) <
              file.get_replica_count();
      if (!is_counted) ++count;
    }
  }
  return count;
}

StripeList list_suspect_stripes(const State& state, const File& file,
                                std::span<const ServerId> server_ids) {
  const StripeMap& placements = file.placement.stripes;
  if (placements.size() <= server_ids.size() || are_ring_stripes_suspect(state, file)) {
    return list_all_stripes(placements.size());
  }
  StripeList stripes;
  for (const auto& entry : placements.get_explicit_stripes()) stripes.push_back(entry.index);
  for (const ServerId server_id : server_ids) {
    const StripeList placed = placements.find_stripes(server_id);
    stripes.insert(stripes.end(), placed.begin(), placed.end());
  }
  normalize_stripe_list(stripes);
  return stripes;
}

}  // namespace leasefs::metadata
