#include "metadata/servers/deleted_file_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/servers/inventory.h"
#include "metadata/state/restoration.h"

namespace leasefs::metadata {
namespace {

bool has_empty_stripe_within_size(const File& file) {
  const uint64_t unit = file.placement.stripe_unit;
  for (uint32_t index = 0; index < file.stripes.size() && index * unit < file.size; ++index) {
    if (file.stripes[index].version == 0) return true;
  }
  return false;
}

}  // namespace

void DeletedFileDetector::record_page(ServerId server_id,
                                      const pb::ReportInventory::Request& page) {
  for (const pb::InventoryEntry& entry : page.entries()) {
    const File* file = term_.state.find_file(entry.file_id());
    if (file == nullptr || !file->is_restored) continue;
    const stored::Restoration& restoration = file->restorations.back();
    const LayoutId first_id = restoration.first_open_layout_id();
    const bool has_commit = entry.last_committed_layout_id() >= first_id;
    if (!has_commit && entry.last_aborted_layout_id() < first_id && entry.uncommitted().empty()) {
      continue;
    }
    ReportedStripe& stripe = stripes_[{file->id, entry.stripe()}];
    stripe.server_ids.insert(server_id);
    stripe.has_later_commit |=
        has_commit && find_restored_stripe(restoration, entry.stripe()).version() > 0;
  }
  if (!page.is_last()) return;
  if (!term_.state.unreported_server_ids.contains(server_id)) {
    complete_server_ids_.insert(server_id);
  }
  mark_files();
}

// A commit needs a full set of mirrors, and only a deletion removes replicas from such a set.
void DeletedFileDetector::mark_files() {
  const State& state = term_.state;
  size_t unknown_count = 0;
  for (const stored::Server& server : state.servers) {
    if (server.inventory() == stored::INVENTORY_AWAITED) return;
    const bool is_empty = server.is_removed() && server.inventory() == stored::INVENTORY_COMPLETE;
    if (!is_empty && !complete_server_ids_.contains(server.server_id())) ++unknown_count;
  }
  const auto is_complete = [this](ServerId id) { return complete_server_ids_.contains(id); };
  for (const auto& [key, stripe] : std::exchange(stripes_, {})) {
    const File* file = state.find_file(key.first);
    const size_t max_count = unknown_count + std::ranges::count_if(stripe.server_ids, is_complete);
    if (file == nullptr || !file->is_restored || !stripe.has_later_commit ||
        max_count >= file->mirror_count || !has_empty_stripe_within_size(*file)) {
      continue;
    }
    spdlog::error(
        "file {} was probably deleted after the backup: stripe {} has at most {} of {} replicas, "
        "and another stripe has none; the file is incomplete",
        file->id, key.second, max_count, file->mirror_count);
    mark_file_diverged(term_, *file, file->size);
  }
  complete_server_ids_.clear();
}

}  // namespace leasefs::metadata
