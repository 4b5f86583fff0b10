#include "metadata/state/snapshot.h"

#include <absl/container/flat_hash_set.h>
#include <google/protobuf/io/coded_stream.h>

#include <utility>

#include "metadata/state/state.h"

namespace leasefs::metadata {
namespace {

namespace io = google::protobuf::io;

constexpr int kMutationsPerRecord = 1024;
constexpr size_t kLengthSize = sizeof(uint32_t);

// Collects mutations into records of bounded size, each after its length. One message for the whole
// state would be limited to 2 GiB.
class SnapshotWriter {
 public:
  explicit SnapshotWriter(uint64_t next_id) {
    record_.set_format_version(kFormatVersion);
    record_.set_next_id(next_id);
  }

  stored::Mutation& add_mutation() {
    if (record_.mutations_size() == kMutationsPerRecord) flush_record();
    return *record_.add_mutations();
  }

  std::string finish_snapshot() {
    flush_record();
    return std::move(bytes_);
  }

 private:
  void flush_record() {
    uint8_t length[kLengthSize];
    io::CodedOutputStream::WriteLittleEndian32ToArray(record_.ByteSizeLong(), length);
    bytes_.append(std::begin(length), std::end(length));
    LEASEFS_CHECK(record_.AppendToString(&bytes_));
    record_.clear_mutations();
  }

  std::string bytes_;
  stored::Record record_;
};

void encode_released_ranges(const ReleasedRanges& ranges, stored::ReleasedRanges& message) {
  if (!ranges.writable.is_empty()) *message.mutable_writable() = encode_range(ranges.writable);
  if (!ranges.exclusive.is_empty()) *message.mutable_exclusive() = encode_range(ranges.exclusive);
}

// The first file with a ring stores it, and adds it to `ring_ids`.
void encode_file(const File& file, absl::flat_hash_set<uint64_t>& ring_ids, stored::File& message) {
  const auto& ring = file.placement.stripes.get_ring();
  const bool is_new_ring = ring != nullptr && ring_ids.insert(ring->get_id()).second;
  *message.mutable_placement() = encode_placement(
      file.placement, is_new_ring ? PlacementForm::kCompact : PlacementForm::kWithRingId);
  pb::FileView& view = *message.mutable_view() = encode_view(file);
  const auto entries = file.stripes.get_entries();
  const bool has_gaps = std::cmp_less(entries.size(), view.stripe_versions_size());
  if (has_gaps) view.clear_stripe_versions();
  for (const auto& [index, stripe] : entries) {
    if (has_gaps) {
      message.add_written_stripes(index);
      view.add_stripe_versions(stripe.version);
    }
    if (stripe.records.empty()) continue;
    stored::PendingRecords& pending = *message.add_pending_records();
    pending.set_stripe(index);
    pending.mutable_records()->set_first_version(stripe.get_trimmed_version() + 1);
    append_stripe_records(list_pending_records(file, stripe), *pending.mutable_records());
  }
  message.set_lost_transaction_count(file.lost_transaction_count);
  view.clear_loss();
  if (file.losses) *message.mutable_losses() = file.losses->encode();
  message.set_hole_bytes(file.allocation.hole_bytes);
  message.set_saved_bytes(file.allocation.saved_bytes);
  message.set_excess_bytes(file.allocation.excess_bytes);
  message.set_content_change_count(file.content_change_count);
  message.set_truncate_time(file.truncate_time);
  message.set_growth_layout_id(file.growth_layout_id);
  message.set_keeps_require_complete(file.keeps_require_complete);
  encode_released_ranges(file.released, *message.mutable_released());
  message.set_released_expiry(file.released_expiry);
  encode_released_ranges(file.fenced, *message.mutable_fenced());
  message.set_fence_id(file.fence_id);
  message.set_has_stale_batches(file.has_stale_batches);
  message.mutable_stale_stripes()->Add(file.stale_stripes.begin(), file.stale_stripes.end());
  message.mutable_restore_numbers()->assign(file.restore_numbers.begin(),
                                            file.restore_numbers.end());
  for (LayoutId layout_id : file.aborted_layout_ids) message.add_aborted_layout_ids(layout_id);
}

void write_inodes(const State& state, SnapshotWriter& writer) {
  absl::flat_hash_set<uint64_t> ring_ids;
  for (FileId file_id = 0; (file_id = state.inodes.find_next(file_id)) != 0;) {
    const Inode& inode = state.inodes.at(file_id);
    if (file_id == kRootId) {
      *writer.add_mutation().mutable_set_attributes() = inode.attributes;
    } else {
      stored::CreateInode& creation = *writer.add_mutation().mutable_create_inode();
      *creation.mutable_attributes() = inode.attributes;
      if (inode.changes.time != 0) *creation.mutable_changes() = inode.changes.encode();
      if (inode.is_regular()) {
        encode_file(state.files.at(file_id), ring_ids, *creation.mutable_file());
      }
    }
    for (const auto& [name, value] : inode.extended_attributes) {
      stored::ExtendedAttribute& message = *writer.add_mutation().mutable_set_extended_attribute();
      message.set_file_id(file_id);
      message.set_name(name);
      message.set_value(value);
    }
  }
}

void write_entries(const State& state, SnapshotWriter& writer) {
  for (FileId directory_id = 0; (directory_id = state.inodes.find_next(directory_id)) != 0;) {
    if (!state.inodes.at(directory_id).is_directory()) continue;
    for (const auto& [name, file_id] : state.entries.list_entries(directory_id, "", SIZE_MAX)) {
      stored::Entry& entry = *writer.add_mutation().mutable_add_entry();
      entry.set_directory_id(directory_id);
      entry.set_name(name);
      entry.set_file_id(file_id);
    }
  }
}

void encode_layout(const State& state, const Layout& layout, stored::Layout& message) {
  message.set_layout_id(layout.id);
  message.set_file_id(layout.file_id);
  message.set_client_id(layout.client_id);
  message.set_may_read(layout.may_read);
  message.set_may_write(layout.may_write);
  message.set_is_privileged(layout.is_privileged);
  layout.segments.encode_segments(*message.mutable_segments());
  message.set_is_only_writer(state.files.at(layout.file_id).only_writer_id == layout.id);
  message.set_has_been_writable(layout.has_been_writable);
  message.set_is_executing(layout.is_executing);
  message.set_is_append(layout.is_append);
  message.set_is_superseded(layout.is_superseded);
  message.set_is_idle(layout.is_idle);
  if (layout.first_layout_id != layout.id) message.set_first_layout_id(layout.first_layout_id);
  message.set_last_transaction(layout.last_transaction);
}

void write_clients(const State& state, SnapshotWriter& writer) {
  for (ClientId client_id : state.get_sorted_client_ids()) {
    const Client& client = state.clients.at(client_id);
    *writer.add_mutation().mutable_add_client() = client.identity;
    for (const auto& [request_id, ids] : client.outcomes) {
      stored::Outcome& outcome = *writer.add_mutation().mutable_add_outcome();
      outcome.set_client_id(client_id);
      outcome.set_request_id(request_id);
      outcome.set_completed_below(client.completed_below);
      outcome.set_result_id(ids.result_id);
      outcome.set_file_id(ids.file_id);
    }
    for (const Layout* layout : state.prefetch_layouts(client.layout_ids)) {
      encode_layout(state, *layout, *writer.add_mutation().mutable_add_layout());
    }
  }
}

void write_locks(const State& state, SnapshotWriter& writer) {
  for (const auto& [file_id, table] : state.locks) {
    for (const Lock& lock : table.get_locks()) {
      stored::SetLock& message = *writer.add_mutation().mutable_set_lock();
      message.set_file_id(file_id);
      message.set_client_id(lock.client_id);
      *message.mutable_lock() = encode_lock(lock);
    }
  }
}

void write_policies(const State& state, SnapshotWriter& writer) {
  for (const auto& [key, limits] : state.usage.get_limits()) {
    *writer.add_mutation().mutable_set_quota() = encode_quota(key, limits);
  }
  for (const auto& [file_id, directory_id] : state.usage.unlinked_file_directories) {
    stored::Entry& entry = *writer.add_mutation().mutable_set_unlinked_file_directory();
    entry.set_directory_id(directory_id);
    entry.set_file_id(file_id);
  }
  for (const auto& [directory_id, retention_ns] : state.trash.retention_times) {
    stored::TrashRetention& retention = *writer.add_mutation().mutable_set_trash_retention();
    retention.set_directory_id(directory_id);
    retention.set_retention_ns(retention_ns);
  }
  for (const auto& [entry_id, entry] : state.trash.get_entries()) {
    *writer.add_mutation().mutable_add_trash_entry() = *entry;
  }
  for (const auto& [name, policy] : state.key_policies) {
    *writer.add_mutation().mutable_set_key_policy() = policy;
  }
}

void write_replica_merges(const State& state, SnapshotWriter& writer) {
  for (const auto& [key, merge] : state.replica_merges) {
    *writer.add_mutation().mutable_set_replica_merge() = merge;
  }
}

void write_retentions(const State& state, SnapshotWriter& writer) {
  for (const auto& [file_id, lost_file] : state.lost_files) {
    *writer.add_mutation().mutable_put_lost_file() = lost_file;
  }
  for (const FileId file_id : state.retained_file_ids) {
    stored::RetainFile& message = *writer.add_mutation().mutable_retain_file();
    message.set_file_id(file_id);
    message.set_is_retained(true);
  }
}

// True for the kinds that a snapshot has up to its last directory entry.
bool is_tree_mutation(const stored::Mutation& mutation) {
  return mutation.has_set_settings() || mutation.has_put_server() || mutation.has_add_fence() ||
         mutation.has_create_inode() || mutation.has_set_attributes() ||
         mutation.has_set_extended_attribute() || mutation.has_add_entry();
}

}  // namespace

std::string serialize_snapshot(const State& state) {
  SnapshotWriter writer(state.next_id);
  *writer.add_mutation().mutable_set_settings() = state.settings;
  for (const stored::Server& server : state.servers) {
    *writer.add_mutation().mutable_put_server() = server;
  }
  // Before the files, because adding a fence changes its file.
  for (const stored::Fence& fence : state.fences) {
    *writer.add_mutation().mutable_add_fence() = fence;
  }
  write_inodes(state, writer);
  write_entries(state, writer);
  write_policies(state, writer);
  write_clients(state, writer);
  write_locks(state, writer);
  write_retentions(state, writer);
  write_replica_merges(state, writer);
  for (const auto& [target_id, migration] : state.migrations) {
    *writer.add_mutation().mutable_put_migration() = migration;
  }
  for (const auto& [key, reply] : state.command_replies) {
    *writer.add_mutation().mutable_add_command_reply() = reply;
  }
  return writer.finish_snapshot();
}

Result<std::string_view> take_snapshot_record(std::string_view& bytes) {
  uint32_t length = 0;
  if (bytes.size() >= kLengthSize) {
    io::CodedInputStream::ReadLittleEndian32FromArray(
        reinterpret_cast<const uint8_t*>(bytes.data()), &length);
  }
  if (kLengthSize + length > bytes.size()) {
    return make_error(ErrorCode::kCorrupt, "the snapshot ends within a record of {} bytes", length);
  }
  const std::string_view record = bytes.substr(kLengthSize, length);
  bytes.remove_prefix(kLengthSize + length);
  return record;
}

Status restore_snapshot(std::string_view bytes, State& state) {
  state = State();
  state.usage.start_loading();
  while (!bytes.empty()) {
    ASSIGN_OR_RETURN(const std::string_view record_bytes, take_snapshot_record(bytes));
    ASSIGN_OR_RETURN(const stored::Record record, parse_record(record_bytes));
    if (!std::ranges::all_of(record.mutations(), is_tree_mutation)) {
      RETURN_IF_ERROR(state.usage.finish_loading());
    }
    RETURN_IF_ERROR(apply_record(state, record));
  }
  return state.usage.finish_loading();
}

}  // namespace leasefs::metadata
