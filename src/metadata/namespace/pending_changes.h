// The names and attributes that differ between the state and the durable part of the journal. A
// STAT that depends on none of them need not wait for the journal. See journal/fuse-mount.md.
#pragma once

#include "metadata/namespace/path_resolution.h"

namespace leasefs::metadata {

class PendingChanges {
 public:
  explicit PendingChanges(const State& state) : state_(state) {}

  // Call these two before and after each record is applied.
  void begin_record(const stored::Record& record);
  void finish_record(const Effects& effects);
  // Call it when that record is durable, before anything that depends on it is revealed.
  void remove_oldest_record();

  // True if no pending record affects the entry of `step`, or the attributes of its inode other
  // than through the entries of a directory. False for symbolic links, "." and "..".
  [[nodiscard]] bool is_step_durable(const ResolvedPath& step) const;
  // True if no pending record affects the attributes, the view or the placement of a file.
  [[nodiscard]] bool is_file_durable(FileId file_id) const {
    return !inode_counts_.contains(file_id);
  }
  // For the inode of such a step. Leaves out the effects of pending entries on a directory.
  [[nodiscard]] pb::Attributes encode_durable_attributes(const Inode& inode) const;

 private:
  using EntryKey = std::pair<FileId, std::string>;  // The directory and the name.
  struct RecordChanges {
    std::vector<EntryKey> entries;
    decltype(Effects::changed_inode_ids) inode_ids;
  };

  const State& state_;
  std::deque<RecordChanges> records_;
  // The numbers of occurrences in `records_`.
  absl::flat_hash_map<EntryKey, size_t> entry_counts_;
  absl::flat_hash_map<FileId, size_t> inode_counts_;
  // The attributes of a directory before each of its entries in `records_`, the oldest first.
  std::multimap<FileId, pb::Attributes> previous_attributes_;
};

}  // namespace leasefs::metadata
