// The bytes and inodes of each user, group and directory tree, and their limits. The usage is
// derived from the inodes as records are applied; only the limits are stored. See
// journal/quotas.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <string>

#include "common/result.h"
#include "metadata/state/state.pb.h"
#include "protocol/limits.h"
#include "protocol/quota.pb.h"

namespace leasefs::metadata {

struct File;
struct State;

struct Usage {
  uint64_t byte_count = 0;
  uint64_t file_count = 0;        // Inodes of any type.
  uint64_t trash_byte_count = 0;  // Part of byte_count.

  Usage& operator+=(const Usage& other);
  // Modulo 2^64, so that adding the result subtracts this usage.
  Usage operator-() const { return {-byte_count, -file_count, -trash_byte_count}; }
  bool operator==(const Usage&) const = default;
};

struct QuotaKey {
  pb::QuotaKind kind = pb::QUOTA_KIND_USER;
  uint64_t id = 0;  // A user, group or file id.

  auto operator<=>(const QuotaKey&) const = default;
};
using QuotaKeys = absl::InlinedVector<QuotaKey, 4>;

struct QuotaLimits {
  uint64_t max_bytes = 0;  // 0: no limit.
  uint64_t max_file_count = 0;
};

// What one inode adds to the usage of its user, its group, and a directory with its ancestors.
struct Charge {
  uint32_t user_id = 0;
  uint32_t group_id = 0;
  FileId directory_id = 0;  // 0 for none.
  Usage usage;

  bool operator==(const Charge&) const = default;
};

class UsageTable {
 public:
  // Of a directory below the root. A change of a file visits all directories above it.
  static constexpr uint32_t kMaxDepth = 4096;

  void add_charge(const Charge& charge);
  void remove_charge(Charge charge);

  // A new directory is detached. Removing one also removes its limits.
  void add_directory(FileId id) { directories_.try_emplace(id); }
  void remove_directory(FileId id);
  // Moves the usage below the directory with it. Fails with kCorrupt if that would form a cycle.
  Status attach_directory(FileId id, FileId parent_id, std::string_view name);
  void detach_directory(FileId id);
  // Between these calls, directories may only be added and attached, and the sums of trees are
  // invalid. Each change then takes constant time. The second call fails with kCorrupt on a cycle.
  void start_loading() { is_loading_ = true; }
  Status finish_loading();
  // Call it after the first name of a file in a directory is added, or its last one is removed.
  // `neighbor_ids` are the next lower and higher directories with a name of that file, or 0.
  void toggle_link(FileId file_id, FileId directory_id, std::pair<FileId, FileId> neighbor_ids);
  // Limits that are all 0 remove the quota.
  void set_limits(QuotaKey key, QuotaLimits limits);

  [[nodiscard]] Usage get_usage(QuotaKey key) const;
  [[nodiscard]] const Usage& get_total() const { return total_; }
  // The users and groups that own inodes.
  [[nodiscard]] const absl::btree_map<QuotaKey, Usage>& get_owners() const { return owners_; }
  [[nodiscard]] const absl::btree_map<QuotaKey, QuotaLimits>& get_limits() const { return limits_; }
  // The quotas that `charge` counts toward: user, group, then directories from the deepest.
  [[nodiscard]] QuotaKeys list_quotas(const Charge& charge) const;
  [[nodiscard]] QuotaKeys list_directory_quotas(FileId directory_id) const;
  // The deepest directory with a quota from `directory_id` upward; 0 for none.
  [[nodiscard]] FileId find_quota_directory(FileId directory_id) const;
  // Increases when list_quotas() may have changed for a Charge that has not.
  [[nodiscard]] uint64_t get_scope_version() const { return scope_version_; }

  // True if a file has names both below the directory and elsewhere.
  [[nodiscard]] bool has_external_links(FileId directory_id) const;

  // Fails with kNameTooLong if a new directory in `parent_id`, or else the move of the tree
  // `moved_id` there, would lower a directory below kMaxDepth.
  [[nodiscard]] Status check_depth(FileId parent_id, FileId moved_id = 0) const;
  // 0 for the root and for a detached directory.
  [[nodiscard]] FileId get_parent_id(FileId directory_id) const;
  // From the root, which is "/". Returns nothing for a directory that is not below the root.
  [[nodiscard]] std::optional<std::string> get_path(FileId directory_id) const;

  // For inodes without a name: find_quota_directory() of their last one, unless that was 0.
  absl::btree_map<FileId, FileId> unlinked_file_directories;

 private:
  struct Directory {
    FileId parent_id = 0;
    FileId previous_parent_id = 0;  // Set while it is detached.
    Usage usage;                    // Of all inodes below it.
    std::string name;
    // The directories of a file's names form a chain, in the order of their ids. Each pair of
    // neighbors has a hash, which is XORed into both and their ancestors. So it cancels out in
    // exactly the directories that are above both.
    uint64_t link_digest = 0;
    absl::btree_map<uint32_t, uint32_t> subdirectory_counts;  // By their height.

    // The number of levels of directories below it.
    [[nodiscard]] uint32_t get_height() const {
      return subdirectory_counts.empty() ? 0 : subdirectory_counts.rbegin()->first + 1;
    }
  };

  void add_to_ancestors(FileId directory_id, const Usage& usage);
  void toggle_link_digest(FileId directory_id, uint64_t digest);
  // Records that the height of a subdirectory has changed; nullopt stands for an absent one.
  void update_heights(FileId directory_id, std::optional<uint32_t> old_height,
                      std::optional<uint32_t> new_height);
  [[nodiscard]] uint32_t get_depth(FileId directory_id) const;
  [[nodiscard]] bool has_directory_quotas() const;

  Usage total_;
  absl::btree_map<QuotaKey, Usage> owners_;
  absl::flat_hash_map<FileId, Directory> directories_;
  absl::btree_map<QuotaKey, QuotaLimits> limits_;
  uint64_t scope_version_ = 0;
  bool is_loading_ = false;
};

uint64_t get_charged_bytes(const File& file);
// The offset below which a write cannot raise that charge.
uint64_t get_allocated_end(const File& file);
// A file with names in several directories is charged once, to the one with the lowest id.
Charge compute_charge(const State& state, FileId file_id);

stored::Quota encode_quota(QuotaKey key, QuotaLimits limits);

// Updates `state.usage` with the changes to an inode during its lifetime. It must not overlap with
// another one for that inode.
class [[nodiscard]] UsageUpdate {
 public:
  UsageUpdate(State& state, FileId file_id)
      : state_(state), file_id_(file_id), previous_(compute_charge(state, file_id)) {}
  UsageUpdate(const UsageUpdate&) = delete;
  UsageUpdate& operator=(const UsageUpdate&) = delete;
  ~UsageUpdate();

 private:
  State& state_;
  FileId file_id_;
  Charge previous_;
};

}  // namespace leasefs::metadata
