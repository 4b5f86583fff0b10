#include "metadata/layout/commit_checker.h"

#include "metadata/placement/commit_rule.h"

namespace leasefs::metadata {
namespace {

enum class Acknowledgement : uint8_t { kMissing, kCurrent, kStale, kReported };
using Acknowledgements = absl::InlinedVector<Acknowledgement, 1024>;  // By server id.

Acknowledgements classify_servers(const State& state, const pb::LayoutCommit::Request& request) {
  Acknowledgements acknowledgements(state.servers.size() + 1);
  for (int index = 0; index < request.server_ids_size(); ++index) {
    const ServerId server_id = request.server_ids(index);
    if (!state.has_server(server_id)) continue;
    const bool is_current =
        state.get_server(server_id).incarnation() == request.incarnations(index);
    acknowledgements[server_id] =
        std::max(acknowledgements[server_id],
                 is_current ? Acknowledgement::kCurrent : Acknowledgement::kStale);
  }
  return acknowledgements;
}

}  // namespace

CommitChecker::CommitChecker(Term& term, DataServers& servers)
    : state_(term.state), servers_(servers) {
  servers.add_observer([this] { stripes_with_quorum_.clear(); });
  term.add_observer([this](const Effects& effects) {
    if (effects.has_changed_server) stripes_with_quorum_.clear();
    for (const auto& change : effects.changed_stripes) stripes_with_quorum_.erase(change.file_id);
    for (const FileId file_id : effects.migrated_file_ids) stripes_with_quorum_.erase(file_id);
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      const File* file = state_.find_file(removed.file_id);
      if (file == nullptr || file->layout_ids.empty()) stripes_with_quorum_.erase(removed.file_id);
    }
  });
}

CommitChecker::WritableStripe CommitChecker::unite_stripes(
    const SparseArray<WritableStripe>& stripes) {
  absl::btree_set<ServerId> server_ids;
  uint64_t changed_epoch = 0;
  for (const auto& entry : stripes.get_entries()) {
    server_ids.insert(entry.value.server_ids.begin(), entry.value.server_ids.end());
    changed_epoch = std::max(changed_epoch, entry.value.changed_epoch);
  }
  return {{server_ids.begin(), server_ids.end()}, changed_epoch};
}

CommitChecker::Outcome CommitChecker::check_stripes(const File& file,
                                                    const pb::LayoutCommit::Request& request,
                                                    std::span<const IndexedCount> batch_counts) {
  FileStripes uncached(file.stripes.size());
  FileStripes& cached =
      file.writer_ids.size() > 1
          ? stripes_with_quorum_.try_emplace(file.id, file.stripes.size()).first->second
          : uncached;
  Acknowledgements acknowledgements = classify_servers(state_, request);
  const auto is_current = [&](ServerId id) {
    return acknowledgements[id] == Acknowledgement::kCurrent;
  };
  if (cached.union_of_all && cached.union_of_all->changed_epoch <= request.known_epoch() &&
      std::ranges::all_of(cached.union_of_all->server_ids, is_current)) {
    return {};
  }
  Outcome outcome;
  const auto check_stripe = [&](const WritableStripe& stripe) {
    if (stripe.changed_epoch > request.known_epoch()) outcome.is_acknowledged = false;
    for (const ServerId server_id : stripe.server_ids) {
      Acknowledgement& acknowledgement = acknowledgements[server_id];
      if (acknowledgement == Acknowledgement::kCurrent) continue;
      outcome.is_acknowledged = false;
      if (std::exchange(acknowledgement, Acknowledgement::kReported) !=
          Acknowledgement::kReported) {
        outcome.stale_server_ids.push_back(server_id);
      }
    }
  };
  for (const IndexedCount& entry : batch_counts) {
    if (const WritableStripe* stripe = cached.stripes.find_element(entry.index)) {
      check_stripe(*stripe);
      continue;
    }
    const StripePlacement placement = file.placement.stripes[entry.index];
    WritableStripe stripe{.changed_epoch = placement.changed_epoch};
    for (const ReplicaPlacement& replica : placement.replicas) {
      if (replica.is_writable()) stripe.server_ids.push_back(replica.server_id);
    }
    check_stripe(stripe);
    if (has_commit_quorum(servers_, file, placement)) {
      cached.stripes.edit_element(entry.index) = std::move(stripe);
    } else if (!outcome.stripe_without_quorum) {
      outcome.stripe_without_quorum = entry.index;
    }
  }
  if (&cached != &uncached && !cached.union_of_all &&
      cached.stripes.get_entries().size() == file.stripes.size()) {
    cached.union_of_all = unite_stripes(cached.stripes);
  }
  return outcome;
}

}  // namespace leasefs::metadata
