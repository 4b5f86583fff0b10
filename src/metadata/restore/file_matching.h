// Decides what becomes of one file in a restore, from all of its replicas. The decision changes no
// replica that it adopts, and can be repeated. docs/design/metadata-format.md has the rules.
#pragma once

#include <absl/container/flat_hash_set.h>

#include "metadata/term.h"
#include "protocol/inventory.pb.h"

namespace leasefs::metadata {

struct ReportedReplica {
  ServerId server_id = 0;
  pb::InventoryEntry entry;
};

struct FileDecision {
  std::optional<pb::LostFile::Cause> cause;  // Absent if the file keeps its names.
  stored::Record record;                     // May be empty. It removes no name.
  // They were written before a restore that another replica of their stripe has followed.
  std::vector<const ReportedReplica*> diverged_replicas;
};

class FileMatcher {
 public:
  // The state of `term` must have a pending restore.
  explicit FileMatcher(const Term& term);

  // For pb::ListInventory.
  [[nodiscard]] const std::vector<uint32_t>& get_candidate_units() const {
    return candidate_units_;
  }
  // `replicas` may be empty only if the state has the file.
  [[nodiscard]] FileDecision decide_file(FileId file_id,
                                         std::span<const ReportedReplica> replicas) const;
  // Returns the file that a migration after the backup has moved to `replicas`, or null.
  [[nodiscard]] const File* find_migrated_file(std::span<const ReportedReplica> replicas) const;
  // Moves such a file to lost+found, although servers that were down may still have all of it.
  void add_replaced_file(stored::Record& record, const File& file) const;
  [[nodiscard]] bool has_record_after_backup(const pb::InventoryEntry& entry) const;

 private:
  struct Comparison;

  [[nodiscard]] bool is_from_backup(const File& file, const pb::InventoryEntry& entry) const;
  [[nodiscard]] bool is_matching(const File& file, const pb::InventoryEntry& entry) const;
  void compare_stripe(const File& file, uint32_t index,
                      std::vector<const ReportedReplica*> replicas, Comparison& comparison) const;
  [[nodiscard]] std::optional<Striping> find_striping(
      std::span<const ReportedReplica> replicas) const;
  [[nodiscard]] File make_unknown_file(Striping striping,
                                       std::span<const ReportedReplica> replicas) const;

  const Term& term_;
  const uint64_t first_lost_id_;
  const uint64_t epoch_gap_;
  absl::flat_hash_set<FileId> open_file_ids_;
  absl::flat_hash_set<FileId> unverifiable_file_ids_;
  std::vector<uint32_t> candidate_units_;
};

}  // namespace leasefs::metadata
