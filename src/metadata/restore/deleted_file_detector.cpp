#include "metadata/restore/deleted_file_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/restore/inventory.h"
#include "metadata/restore/restoration.h"

namespace leasefs::metadata {
namespace {

bool has_empty_stripe_within_size(const File& file) {
  const uint64_t unit = file.placement.stripe_unit;
  for (uint32_t index = 0; index < file.stripes.size() && index * unit < file.size; ++index) {
    if (file.stripes[index].version == 0) return true;
  }
  return false;
}

// True if `server` may have had replicas before the restore that no awaited report will list.
bool may_have_lost_replicas(const State& state, const stored::Server& server) {
  if (server.inventory() == stored::INVENTORY_AWAITED) return false;
  // Adding a removed name again resets its inventory state.
  return server.inventory() != stored::INVENTORY_COMPLETE ||
         (server.rejoin_count() > 0 &&
          server.first_incarnation() >= get_restore_id_boundary(state));
}

// A commit needs a full set of mirrors, and only a deletion removes replicas from such a set.
bool has_deleted_replica(const State& state, const File& file,
                         const stored::ReportedStripe& stripe) {
  const int64_t missing_count = int64_t{file.mirror_count} - stripe.server_ids_size();
  if (missing_count <= 0 || !stripe.has_commit() ||
      find_restored_stripe(file.restorations.back(), stripe.stripe()).version() == 0) {
    return false;
  }
  return missing_count > std::ranges::count_if(state.servers, [&](const stored::Server& server) {
           return may_have_lost_replicas(state, server) &&
                  std::ranges::count(stripe.server_ids(), server.server_id()) == 0;
         });
}

}  // namespace

bool is_deletion_suspected(const State& state, const File& file) {
  return file.is_restored && has_empty_stripe_within_size(file) &&
         std::ranges::any_of(file.restorations.back().reported_stripes(), [&](const auto& stripe) {
           return has_deleted_replica(state, file, stripe);
         });
}

DeletedFileDetector::DeletedFileDetector(Term& term) : term_(term) {
  if (!term.state.settings.has_restore()) return;
  for (const auto& [file_id, file] : term.state.files) {
    if (file.is_restored && !file.restorations.back().reported_stripes().empty()) {
      unchecked_file_ids_.insert(file_id);
    }
  }
}

void DeletedFileDetector::record_page(ServerId server_id,
                                      const pb::ReportInventory::Request& page) {
  stored::Record record;
  for (const pb::InventoryEntry& entry : page.entries()) {
    const File* file = term_.state.find_file(entry.file_id());
    if (file == nullptr || !file->is_restored || entry.stripe() >= file->stripes.size()) continue;
    const LayoutId first_id = file->restorations.back().first_open_layout_id();
    const bool has_commit = entry.last_committed_layout_id() >= first_id;
    // The replicas of a partial page are unreadable, but were not deleted.
    if (!page.is_partial() && !has_commit && entry.last_aborted_layout_id() < first_id &&
        entry.uncommitted().empty()) {
      continue;
    }
    stored::CountReplica& change = *record.add_mutations()->mutable_count_replica();
    change.set_file_id(file->id);
    change.set_stripe(entry.stripe());
    change.set_server_id(server_id);
    change.set_has_commit(has_commit);
    unchecked_file_ids_.insert(file->id);
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  if (page.is_last()) mark_files();
}

void DeletedFileDetector::mark_files() {
  const State& state = term_.state;
  if (has_awaited_server(state)) return;
  for (const FileId file_id : std::exchange(unchecked_file_ids_, {})) {
    const File* file = state.find_file(file_id);
    if (file == nullptr || !is_deletion_suspected(state, *file)) continue;
    spdlog::error(
        "file {} was probably deleted after the backup: one stripe has fewer than {} replicas, "
        "and another stripe has none; the file is incomplete",
        file_id, file->mirror_count);
    mark_file_diverged(term_, *file, file->size);
  }
}

}  // namespace leasefs::metadata
