// The replicated state of the metadata server. Only apply_record() changes it.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>
#include <absl/container/node_hash_map.h>
#include <sys/stat.h>

#include <deque>
#include <map>

#include "common/cluster_clock.h"
#include "metadata/state/allocation.h"
#include "metadata/state/change_history.h"
#include "metadata/state/entry_table.h"
#include "metadata/state/id_map.h"
#include "metadata/state/legacy_records.h"
#include "metadata/state/lock_table.h"
#include "metadata/state/loss_state.h"
#include "metadata/state/pending_records.h"
#include "metadata/state/replica_index.h"
#include "metadata/state/state.pb.h"
#include "metadata/state/stripe_usage.h"
#include "metadata/state/trash_table.h"
#include "metadata/state/usage.h"
#include "protocol/key_policies.h"
#include "protocol/placement.h"
#include "protocol/range_set.h"
#include "protocol/segments.h"
#include "protocol/stripe_record.h"

namespace leasefs::metadata {

// Raise it in each release that adds a stored field or mutation: an older server would ignore an
// unknown field, and then lead or save a snapshot without it. All earlier versions are read.
inline constexpr uint32_t kFormatVersion = 8;

// Returns a pointer to the value of `key` in `map`, or null.
template <typename Map, typename Key>
auto* find_value(Map& map, const Key& key) {
  if constexpr (requires { map.find_object(key); }) {
    return map.find_object(key);
  } else {
    auto position = map.find(key);
    return position == map.end() ? nullptr : &position->second;
  }
}

struct Inode {
  stored::Attributes attributes;
  uint32_t link_count = 0;
  FileId parent_id = 0;      // Of a directory; 0 once it is removed.
  uint64_t entry_count = 0;  // Of a directory.
  // Of any other inode: the number of its names, by directory.
  absl::btree_map<FileId, uint32_t> name_counts;
  absl::btree_map<std::string, std::string> extended_attributes;
  ChangeHistory changes;
  // The active server's notes, which are neither journaled nor in snapshots; see AccessTimes.
  mutable int64_t close_time_ns = 0;
  mutable bool has_had_soft_layout = false;

  [[nodiscard]] FileId get_id() const { return attributes.file_id(); }
  [[nodiscard]] bool is_directory() const { return S_ISDIR(attributes.mode()); }
  [[nodiscard]] bool is_regular() const { return S_ISREG(attributes.mode()); }
  [[nodiscard]] bool is_symlink() const { return S_ISLNK(attributes.mode()); }
};

// The hulls of segments that no layout holds any more, but that old tickets still name.
struct ReleasedRanges {
  ByteRange writable;
  ByteRange exclusive;

  void add_ranges(const ReleasedRanges& other) {
    writable = writable.get_hull(other.writable);
    exclusive = exclusive.get_hull(other.exclusive);
  }
  // Returns the range in which a grant of `iomode` conflicts with the old tickets.
  [[nodiscard]] ByteRange get_conflict(pb::Iomode iomode) const {
    if (iomode < pb::IOMODE_WRITE) return {};
    return iomode == pb::IOMODE_EXCLUSIVE ? writable : exclusive;
  }
};

// The exclusive segments of a file are disjoint, so their ends order them.
struct ExclusiveSegment {
  uint64_t end = 0;
  uint64_t offset = 0;
  LayoutId layout_id = 0;

  auto operator<=>(const ExclusiveSegment&) const = default;
};

// The data and layout state of a regular file.
struct File {
  FileId id = 0;
  FileId foreign_storage_id = 0;  // From the last migration; read it with get_storage_id().
  uint64_t size = 0;
  Allocation allocation;
  uint64_t change_count = 0;
  uint64_t content_change_count = 0;  // As in pb::Attributes.
  Placement placement;
  SparseArray<Stripe> stripes;             // Has an entry for each stripe with a version above 0.
  std::vector<StripeRecord> record_table;  // See pending_records.h.

  absl::btree_set<LayoutId> layout_ids;
  absl::btree_set<LayoutId> writer_ids;  // Layouts with a writable segment.
  absl::btree_set<LayoutId> idle_layout_ids;
  // Layouts with an IOMODE_WRITE segment, ordered by the end of their last one.
  absl::btree_set<std::pair<uint64_t, LayoutId>> shared_writers;
  absl::btree_set<ExclusiveSegment> exclusive_segments;
  absl::btree_set<LayoutId> aborted_layout_ids;  // Removed, but without an abort record yet.
  LayoutId only_writer_id = 0;
  uint32_t open_transaction_count = 0;
  uint32_t silent_writer_count = 0;  // Of silent clients' layouts with sets_loss_state().
  uint32_t execution_count = 0;      // Of layouts with `is_executing`.
  uint32_t lost_transaction_count = 0;
  std::unique_ptr<LossState> losses;  // Read it with get_losses().
  ClusterTime truncate_time = 0;      // Of the last truncate to 0.
  // The latest descriptor whose commit has extended the file or filled a hole, or that has
  // truncated it. It is 0 after the last writer has closed a file without a loss.
  LayoutId growth_layout_id = 0;
  // It has lost a name below require_complete, and has had a loss or a writer ever since.
  bool keeps_require_complete = false;
  // Replicas have uncommitted batches from before a restore. Their abort record waits for the
  // file's next record, so that a later backup still matches the replicas until then.
  bool has_stale_batches = false;
  StripeList stale_stripes;  // Sorted. They have such batches, and no abort record for them yet.
  // By stripe, the StripeRecord::restore_number of its last record. Empty if all are 0.
  std::vector<uint8_t> restore_numbers;

  ReleasedRanges released;  // Since the last fence.
  ClusterTime released_expiry = 0;
  ReleasedRanges fenced;  // Free for conflicting grants once `fence_id` is complete.
  uint64_t fence_id = 0;

  // The id of the file in tickets, and in all messages to and from data servers.
  [[nodiscard]] FileId get_storage_id() const {
    return foreign_storage_id != 0 ? foreign_storage_id : id;
  }
  // Of the layouts that are open for writing, and not idle.
  [[nodiscard]] uint32_t count_active_writers() const {
    return open_transaction_count - idle_layout_ids.size();
  }
  [[nodiscard]] uint32_t get_replica_count() const { return placement.scheme.get_replica_count(); }
  [[nodiscard]] uint32_t get_restore_number(uint32_t stripe) const {
    return stripe < restore_numbers.size() ? restore_numbers[stripe] : 0;
  }
};

struct Layout {
  LayoutId id = 0;
  FileId file_id = 0;
  ClientId client_id = 0;
  SegmentSet segments;
  uint64_t last_transaction = 0;
  bool may_read = false;
  bool may_write = false;
  bool is_privileged = false;  // Its commits keep the set-user-ID and set-group-ID bits.
  bool has_been_writable = false;
  bool is_executing = false;  // The handle of a running program.
  bool is_append = false;     // This and the next are as in pb::Open.
  LayoutId first_layout_id = 0;
  bool is_superseded = false;  // This and the next are as in pb::Layout.
  bool is_idle = false;

  // True if its end without a close sets may_be_incomplete.
  [[nodiscard]] bool sets_loss_state() const { return may_write && !is_append && !is_idle; }
  [[nodiscard]] bool is_writer() const { return segments.overlaps(kWholeFile, pb::IOMODE_WRITE); }
};

// As stored::Outcome.
struct RequestOutcome {
  uint64_t result_id = 0;
  FileId file_id = 0;
};

struct Client {
  stored::Client identity;
  absl::btree_set<LayoutId> layout_ids;
  absl::btree_map<FileId, size_t> lock_counts;
  size_t lock_count = 0;
  uint64_t completed_below = 0;
  absl::btree_map<uint64_t, RequestOutcome> outcomes;  // By request id.

  [[nodiscard]] bool is_silent() const { return identity.silence_time() != 0; }
};

struct SharedRing {
  std::shared_ptr<const ServerRing> ring;
  uint64_t file_count = 0;
};

struct State {
  // Creates the initial state: an empty root directory with mode 01777.
  State();

  [[nodiscard]] const Inode* find_inode(FileId id) const { return find_value(inodes, id); }
  [[nodiscard]] const File* find_file(FileId id) const { return find_value(files, id); }
  [[nodiscard]] const Layout* find_layout(LayoutId id) const { return find_value(layouts, id); }
  [[nodiscard]] const Client* find_client(ClientId id) const { return find_value(clients, id); }
  [[nodiscard]] bool has_server(ServerId id) const { return id >= 1 && id <= servers.size(); }
  [[nodiscard]] const stored::Server& get_server(ServerId id) const { return servers.at(id - 1); }
  [[nodiscard]] bool is_drained(ServerId id) const;
  // Returns the file with that File::get_storage_id(), or null.
  [[nodiscard]] const File* find_stored_file(FileId storage_id) const;
  // Returns `file_id` for a file that does not exist.
  [[nodiscard]] FileId get_storage_id(FileId file_id) const;
  // Returns the files for which may_have_uncommitted_batches() holds and that place a stripe on
  // `id`.
  [[nodiscard]] std::vector<FileId> list_written_files(ServerId id) const;
  // kWithRingId if the state has the ring of `placement`; else kCompact.
  [[nodiscard]] pb::Placement encode_stored_placement(const Placement& placement) const;
  [[nodiscard]] std::vector<ClientId> get_sorted_client_ids() const;
  // Returns the layouts with these ids, faster than separate lookups.
  [[nodiscard]] std::vector<const Layout*> prefetch_layouts(
      const absl::btree_set<LayoutId>& layout_ids) const;

  uint32_t format_version = 0;  // Of the last record.
  stored::Settings settings;
  // The source of file, client, layout and fence ids, and of incarnations.
  uint64_t next_id = kRootId + 1;
  std::vector<stored::Server> servers;
  IdMap<Inode> inodes;
  EntryTable entries;
  // An estimate of the snapshot bytes of all inodes, entries, extended attributes, stripes
  // and trash entries.
  uint64_t namespace_bytes = 0;
  IdMap<File> files;
  absl::btree_map<uint64_t, SharedRing> rings;  // By id.
  absl::btree_set<FileId> written_file_ids;     // Files whose writer_ids is not empty.
  absl::btree_set<FileId> writable_file_ids;    // Files whose open_transaction_count is not 0.
  absl::btree_set<FileId> incomplete_file_ids;
  absl::btree_set<FileId> loss_file_ids;  // Files for which LossState::has_loss() holds.
  absl::btree_set<FileId> file_ids_with_unretired_aborts;  // See stored::LossState.
  absl::btree_set<FileId> retained_file_ids;               // See stored::RetainFile.
  FileIdSet file_ids_with_records;                         // Of any stripe.
  FileIdSet file_ids_with_aborts;  // Files whose aborted_layout_ids is not empty.
  ReplicaIndex replicas;
  // By file and stripe.
  std::map<std::pair<FileId, uint32_t>, stored::ReplicaMerge> replica_merges;
  absl::node_hash_map<LayoutId, Layout> layouts;
  absl::node_hash_map<ClientId, Client> clients;  // Iterate with get_sorted_client_ids().
  absl::flat_hash_map<uint64_t, ClientId> clients_by_verifier;
  std::map<FileId, LockTable> locks;
  uint64_t lock_count = 0;           // Of all clients.
  uint64_t segment_count = 0;        // Of all layouts.
  std::deque<stored::Fence> fences;  // In ascending order of fence_id.
  UsageTable usage;
  TrashTable trash;
  absl::btree_map<FileId, pb::LostFile> lost_files;
  absl::btree_map<FileId, stored::Migration> migrations;   // By target.
  absl::btree_map<FileId, FileId> file_ids_by_storage_id;  // Of the migrated files.
  LegacyReplay legacy;
  KeyPolicies key_policies;
  // The replies to the latest requests of commands, by send_time and request checksum.
  std::map<std::pair<ClusterTime, uint32_t>, stored::CommandReply> command_replies;
};

// What a record changed, for the parts of the active server that keep derived state.
struct Effects {
  struct RemovedLayout {
    LayoutId layout_id;
    FileId file_id;
    ClientId client_id;
    bool was_writer;
    bool may_have_lost_writes;
  };
  struct ChangedStripe {
    FileId file_id;
    uint32_t stripe;
    StripePlacement previous;
  };
  struct NewEpoch {
    FileId file_id;
    bool affects_readers;  // The placement or the size has changed too.
    bool has_new_placement = false;
  };
  struct ReleasedLock {
    FileId file_id;
    ByteRange range;
  };

  // Includes every inode for which encode_attributes() has changed, except for directories that
  // only gained or lost entries. May contain duplicates.
  absl::InlinedVector<FileId, 4> changed_inode_ids;
  std::vector<LayoutId> changed_layout_ids;
  std::vector<RemovedLayout> removed_layouts;
  std::vector<FileId> files_with_new_records;
  std::vector<FileId> files_with_new_aborts;
  std::vector<ChangedStripe> changed_stripes;
  std::vector<NewEpoch> new_epochs;
  std::vector<File> deleted_files;
  // They have other stripes, so all that is known about their replicas is void.
  std::vector<FileId> migrated_file_ids;
  std::vector<ReleasedLock> released_locks;
  bool has_new_fence = false;
  bool has_changed_server = false;
};

// Fails with kCorrupt if `record` does not fit the state, which is then partly changed.
Result<Effects> apply_record(State& state, const stored::Record& record);
Result<stored::Record> parse_record(std::string_view bytes);
Status apply_serialized_record(State& state, std::string_view bytes);

// True if `client` has a layout of `file`; with `needs_data_access`, one that may read or write.
bool has_open_handle(const State& state, const Client& client, const File& file,
                     bool needs_data_access);

// Returns the inode that the directory and name of `entry` lead to, or 0.
FileId find_entry(const State& state, const stored::Entry& entry);

// The versions end at the last one above 0.
pb::FileView encode_view(const File& file);
pb::Attributes encode_attributes(const State& state, const Inode& inode);
// Returns the mode of a file after a change of its owner, or of its data by an ordinary user.
uint32_t clear_set_id_bits(uint32_t mode);

}  // namespace leasefs::metadata
