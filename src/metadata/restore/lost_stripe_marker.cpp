#include "metadata/restore/lost_stripe_marker.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "metadata/placement/file_scan.h"
#include "metadata/restore/inventory.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kLostStripeCheckInterval = 250ms;

}  // namespace

bool is_report_expected(const State& state, const DataServers& servers) {
  return std::ranges::any_of(state.unreported_server_ids, [&](ServerId server_id) {
    const stored::Server& server = state.get_server(server_id);
    if (server.inventory() == stored::INVENTORY_AWAITED) return true;
    const auto& disks = servers.get_server(server_id).report.disks();
    return !server.is_draining() &&
           (disks.empty() ||
            std::ranges::count(disks, pb::DISK_FAILED, &pb::DiskStatus::state) > 0);
  });
}

LostStripeMarker::LostStripeMarker(Term& term, const DataServers& servers)
    : term_(term), servers_(servers), deleted_file_detector_(term) {
  // Only a restore starts inventories, and it starts a term too.
  if (term.state.settings.has_restore()) scope_.spawn(scan_after_changes());
}

Task<> LostStripeMarker::scan_after_changes() {
  while (true) {
    co_await sleep_for(term_.runtime, kLostStripeCheckInterval);
    deleted_file_detector_.mark_files();  // A drain may have ended the wait for an inventory.
    const absl::btree_set<ServerId>& server_ids = term_.state.unreported_server_ids;
    if (server_ids.empty() || is_report_expected(term_.state, servers_)) {
      request_scan();
    } else if (std::exchange(scanned_server_ids_, server_ids) != server_ids) {
      for (ServerId id = 1; id <= term_.state.servers.size(); ++id) co_await mark_files(id);
    }
  }
}

Task<> LostStripeMarker::mark_files(ServerId server_id) {
  const State& state = term_.state;
  ScanPacer pacer(term_.runtime);
  for (FileId file_id = 0;
       (file_id = state.replicas.get_replicas(server_id).file_ids.find_next(file_id)) != 0;) {
    const File& file = state.files.at(file_id);
    if (may_lack_stripe(state, file)) {
      if (is_report_expected(state, servers_)) co_return request_scan();
      spdlog::error(
          "file {} was written after the backup, and one of its stripes may have been on lost "
          "disks "
          "only; the file is incomplete",
          file_id);
      mark_file_diverged(term_, file, file.size);
    }
    if (pacer.count_file(file)) co_await pacer.pause_scan();
  }
}

}  // namespace leasefs::metadata
