// What the charges of a SpaceLedger leave for further grants, copies and moves.
#include <algorithm>
#include <cmath>

#include "common/arithmetic.h"
#include "metadata/space/replacement_space.h"
#include "metadata/space/space_ledger.h"

namespace leasefs::metadata {
namespace {

// A batch is charged at least this, and creates at most one file.
constexpr uint64_t kMinBatchBytes = 12 * kKiB;
// Besides its first file, a replica creates one for at least this many bytes.
constexpr uint64_t kMinSegmentBytes = 4 * kMiB;

}  // namespace

uint64_t SpaceLedger::ServerSpace::get_inode_limit_bytes() const {
  return std::max(free_inode_count * kMinBatchBytes,
                  subtract_saturating(free_inode_count, charged_replica_count) * kMinSegmentBytes);
}

uint64_t SpaceLedger::ServerSpace::get_grantable_bytes(double target_count) const {
  const uint64_t byte_count =
      std::min(disk_limit_bytes,
               subtract_saturating(free_bytes, copy_bytes + replacement_bytes + spare_bytes));
  return std::min(get_usable_bytes(byte_count, target_count), get_inode_limit_bytes());
}

uint64_t SpaceLedger::get_placeable_bytes(ServerId id) const {
  const ServerSpace& server = get_server(id);
  return subtract_saturating(server.free_bytes, server.copy_bytes);
}

uint64_t SpaceLedger::get_max_move_bytes(ServerId id) const {
  const ServerSpace server = get_share(id);
  return subtract_saturating(server.get_grantable_bytes(0), server.get_charged_bytes()) /
         kTargetBytesPerMovedByte;
}

bool SpaceLedger::has_disk_space_for_moves(ServerId id, uint64_t part_bytes,
                                           uint64_t total_bytes) const {
  if (id >= servers_.size() || servers_[id].disks.empty() || part_bytes == 0) return true;
  uint64_t byte_count = 0;
  for (const pb::DiskFreeSpace& disk : servers_[id].disks) {
    byte_count += disk.unreserved_bytes() / part_bytes * part_bytes;
  }
  return total_bytes +
             subtract_saturating(servers_[id].copy_bytes, servers_[id].reported_copy_bytes) <=
         byte_count;
}

bool SpaceLedger::has_disk_for_copy(ServerId id, uint64_t byte_count,
                                    uint64_t planned_bytes) const {
  if (id >= servers_.size() || servers_[id].disks.empty()) return true;
  const ServerEntry& server = servers_[id];
  uint64_t surplus_bytes = 0;
  for (const pb::DiskFreeSpace& disk : server.disks) {
    surplus_bytes += subtract_saturating(disk.unreserved_bytes(), byte_count);
  }
  return planned_bytes + subtract_saturating(server.copy_bytes, server.reported_copy_bytes) <
         surplus_bytes;
}

uint64_t SpaceLedger::get_max_disk_bytes(ServerId id) const {
  if (id >= servers_.size() || servers_[id].disks.empty()) return UINT64_MAX;
  return std::ranges::max_element(servers_[id].disks, {}, &pb::DiskFreeSpace::free_bytes)
      ->free_bytes();
}

uint64_t SpaceLedger::get_max_growth_bytes(ServerId id, FileId file_id) const {
  const FileSpace& file = files_.at(file_id);
  if (file.has_spare(id)) return get_spare_share(id, file).disk_limit_bytes;
  if (file.target_count == 0 || servers_[id].disks.empty()) return UINT64_MAX;
  double total_bytes = 0;
  uint64_t largest_bytes = 0;
  const auto& replica_bytes = servers_[id].replica_bytes;
  for (auto entry = replica_bytes.lower_bound({file_id, 0});
       entry != replica_bytes.end() && entry->first.first == file_id; ++entry) {
    largest_bytes = std::max(largest_bytes, entry->second);
    total_bytes += static_cast<double>(entry->second);
  }
  if (largest_bytes == 0) return get_max_disk_bytes(id);
  const auto incoming_count = static_cast<uint32_t>(
      std::max(1.0, std::round(total_bytes / file.get_target_count(id) / largest_bytes)));
  std::vector<uint64_t> disk_sizes;
  disk_sizes.reserve(servers_[id].disks.size());
  for (const pb::DiskFreeSpace& disk : servers_[id].disks) disk_sizes.push_back(disk.free_bytes());
  return compute_max_growth_bytes(disk_sizes, incoming_count,
                                  largest_bytes + largest_bytes / kReplacementBytesPerMarginByte);
}

}  // namespace leasefs::metadata
