// Applies the mutations of one record. Internal to the state machine: use apply_record().
#pragma once

#include "metadata/state/state.h"
#include "protocol/packed_counts.h"

namespace leasefs::metadata {

class RecordApplier {
 public:
  RecordApplier(State& state, const stored::Record& record) : state_(state), record_(record) {}

  Result<Effects> apply_mutations() &&;

 private:
  template <typename Map>
  static Result<typename Map::mapped_type*> get_object(Map& map, uint64_t id,
                                                       std::string_view kind) {
    if (auto* object = find_value(map, id)) return object;
    return make_error(ErrorCode::kCorrupt, "the record names the unknown {} {}", kind, id);
  }
  // Change attributes only through these three, which record the inode in the effects.
  Result<Inode*> get_inode(FileId id) {
    effects_.changed_inode_ids.push_back(id);
    return get_object(state_.inodes, id, "inode");
  }
  Result<File*> get_file(FileId id) {
    effects_.changed_inode_ids.push_back(id);
    return get_object(state_.files, id, "file");
  }
  File& get_layout_file(const Layout& layout) { return *get_file(layout.file_id).value(); }
  Result<Inode*> get_directory(const stored::Entry& entry) {
    return get_object(state_.inodes, entry.directory_id(), "inode");
  }
  Result<Layout*> get_layout(LayoutId id) { return get_object(state_.layouts, id, "layout"); }
  Result<Client*> get_client(ClientId id) { return get_object(state_.clients, id, "client"); }

  // state.cpp: servers, clients and locks.
  Status apply_mutation(const stored::Mutation& mutation);
  Status put_server(const stored::Server& server);
  Status add_client(const stored::Client& identity);
  Status set_client_silence(const stored::ClientSilence& change);
  Status end_lease(const stored::EndLease& change);
  Status remove_client(ClientId client_id);
  Status add_outcome(const stored::Outcome& outcome);
  Status set_lock(const stored::SetLock& change);
  void update_lock_count(ClientId client_id, FileId file_id, size_t count);

  // state_namespace.cpp: inodes and directory entries.
  Status create_inode(const stored::CreateInode& change);
  Status set_attributes(const stored::Attributes& attributes);
  Status add_entry(const stored::Entry& entry);
  Status remove_entry(const stored::Entry& entry);
  Status set_extended_attribute(const stored::ExtendedAttribute& change);
  Status update_access_time(FileId file_id);
  void update_change_time(Inode& inode) const;
  void update_modify_time(Inode& inode) const;
  Status delete_inode_if_unused(FileId file_id);
  Status retain_file(const stored::RetainFile& change);

  // state_layouts.cpp: layouts and fences.
  Status add_layout(const stored::Layout& message);
  Status grant_segment(const stored::SegmentChange& change);
  Status return_segment(const stored::SegmentChange& change);
  Status end_append(LayoutId layout_id);
  Status remove_layout(const stored::RemoveLayout& change);
  void release_segments(File& file, const Layout& layout, ByteRange range) const;
  // Replaces the segments of `layout`, and updates the indexes of its `file`.
  void set_segments(File& file, Layout& layout, SegmentSet segments);
  Status add_fence(const stored::Fence& fence);
  void remove_fences(uint64_t last_fence_id);

  // state_files.cpp: sizes, stripe records and placements.
  Status create_file(FileId file_id, const stored::File& message);
  void delete_file(File& file);
  // Appends `record` to each of `stripes`, with that stripe's count as its batch count.
  void append_records(File& file, StripeRecord record, std::span<const IndexedCount> stripes);
  // Calls `change`, which may raise the stripe's version or alter the states of its replicas.
  void change_stripe(File& file, uint32_t stripe, absl::FunctionRef<void()> change);
  Result<Placement> decode_checked_placement(const pb::Placement& message) const;
  // Add and remove the file's stripes in the replica index, the ring table and namespace_bytes.
  void add_stripes(const File& file);
  void remove_stripes(const File& file);
  Status commit_transaction(const stored::Commit& commit);
  void abort_transaction(File& file, LayoutId layout_id);
  void queue_abort_record(File& file, LayoutId layout_id);
  Status flush_aborts(FileId file_id);
  Status record_aborts(const stored::RecordAborts& change);
  // The layouts have just left aborted_layout_ids.
  void append_abort_records(File& file, const absl::btree_set<LayoutId>& aborted_ids,
                            std::span<const IndexedCount> stripes);
  Status set_size(const stored::SetSize& change);
  Status advance_epoch(FileId file_id);
  Status set_placement(const stored::SetPlacement& change);
  Status set_replica_state(const stored::SetReplicaState& change);
  void set_replica_merge(const stored::ReplicaMerge& merge);
  Status trim_records(const stored::TrimRecords& change);

  // state_migrations.cpp: the conversion of files to other placements.
  Status put_migration(const stored::Migration& migration);
  void outdate_migrations(FileId source_id);
  void swap_storage(File& source, File& target);
  Status finish_migration(const stored::FinishMigration& change);

  // state_restore.cpp: restores from a backup.
  void add_restore_fields(File& file, std::span<const IndexedCount> stripes, StripeRecord& record);
  Status add_change_marker(const stored::ChangeMarker& marker);
  Status adopt_replicas(const stored::AdoptReplicas& change);
  Status put_lost_file(const pb::LostFile& lost_file);
  void remove_lost_file(FileId file_id);

  // legacy_records.cpp: records of earlier releases.
  // Call it before `mutation` is applied.
  void count_unlisted_records(const stored::Mutation& mutation);
  // Call it before a record is appended to `stripe`.
  void pad_legacy_stripe(File& file, uint32_t index, Stripe& stripe);
  // Returns false, and changes nothing, unless the stripe is padded.
  bool trim_padded_stripe(File& file, uint32_t index, uint64_t version);
  // Call it before the first record of a later format than `previous_version`.
  void finish_legacy_replay(uint32_t previous_version);
  void append_padding(File& file, const LegacyReplay::UnlistedRecords& unlisted);
  Status adopt_legacy_replica(const stored::LegacyAdoption& change);

  // loss_state.cpp: is_incomplete and may_be_incomplete.
  // Calls `change`, and updates the sets of such files.
  void change_losses(File& file, absl::FunctionRef<void(LossState&)> change);
  Status add_loss(const stored::AddLoss& loss);
  Status report_loss(const stored::LossReport& report);
  void clear_losses(File& file, bool is_rewrite);
  // Drops what a file needs only while it has a writer or a loss.
  void release_losses(File& file);
  Status retire_aborts(FileId file_id);
  Status end_idle_state(FileId file_id, LayoutId writer_id);
  // Call it before `inode` loses a name.
  void keep_require_complete(const Inode& inode);
  void record_unclean_end(File& file, const Layout& layout, const stored::RemoveLayout& removal);
  // Call these two before the size changes.
  void record_commit_after_loss(File& file, const Layout& layout, const stored::Commit& commit);
  void truncate_losses(File& file, const stored::SetSize& change);

  // loss_migration.cpp: the same for earlier format versions.
  void load_losses(File& file, const stored::File& message);
  Status set_lost_ranges(const stored::SetLostRanges& change);
  // Call it before `mutation` is applied.
  void replay_legacy_losses(const stored::Mutation& mutation);
  void replay_legacy_removals(const absl::btree_set<LayoutId>& layout_ids,
                              stored::RemoveLayout removal);
  LegacyLosses* find_legacy_losses(FileId file_id);
  void convert_legacy_losses();
  void import_losses(File& file, const LegacyLosses& legacy);
  // Stored bytes in `ranges` count as lost if their stamp is below `stamp`.
  void import_lost_ranges(File& file, const RangeSet& ranges, ClusterTime stamp);

  // state_policies.cpp: quotas, the trash and key policies.
  Status set_quota(const stored::Quota& quota);
  // A `directory_id` of 0 ends the charge.
  void charge_unlinked_file(FileId file_id, FileId directory_id);
  // Charges a file without a name to the directory of its latest trash entry, if that is known.
  void charge_trash_directory(const Inode& inode);
  Status set_unlinked_file_directory(const stored::Entry& entry);
  Status set_trash_retention(const stored::TrashRetention& change);
  Status charge_unreported_bytes(const stored::UnreportedBytes& change);
  Status add_trash_entry(const stored::TrashEntry& entry);
  Status remove_trash_entry(uint64_t entry_id);
  void remove_inode_policies(const Inode& inode);
  void set_key_policy(const pb::KeyPolicy& policy);
  void add_command_reply(const stored::CommandReply& reply);

  State& state_;
  const stored::Record& record_;
  Effects effects_;
  // Inodes that lost a link or a layout. Deletion comes last, so that a rename can relink one.
  std::vector<FileId> deletion_candidates_;
};

}  // namespace leasefs::metadata
