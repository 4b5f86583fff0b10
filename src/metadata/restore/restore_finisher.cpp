#include "metadata/restore/restore_finisher.h"

#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

// A page needs the indexes of its replicas, which may have to be rebuilt from their logs.
constexpr Duration kInventoryTimeout = 30min;
// A server with fewer listed entries gets its next request, so that all servers work at once.
constexpr size_t kNamesPerPage = 512;
constexpr size_t kMinBufferedEntryCount = 1024;
constexpr FileId kEndOfInventory = UINT64_MAX;

// Sets the path of a lost file that has none.
void add_lost_path(stored::Record& record, const pb::LostFile& lost_file, std::string path) {
  if (!lost_file.path().empty() || path.size() > kMaxPathLength) return;
  pb::LostFile& changed = *record.add_mutations()->mutable_put_lost_file() = lost_file;
  changed.set_path(std::move(path));
}

// Ends the charge to a directory's quota.
void add_charge_removal(stored::Record& record, FileId file_id) {
  record.add_mutations()->mutable_set_unlinked_file_directory()->set_file_id(file_id);
}

}  // namespace

RestoreFinisher::RestoreFinisher(Term& term,
                                 const std::map<ServerId, rpc::ChannelPointer>& channels,
                                 bool is_dry_run, pb::FinishRestore::Reply& progress)
    : term_(term), is_dry_run_(is_dry_run), progress_(progress) {
  for (const auto& [server_id, channel] : channels) sources_[server_id] = {server_id, channel};
}

Task<Status> RestoreFinisher::finish_restore() {
  co_await remove_lost_names();
  co_await remove_lost_trash_entries();
  co_await describe_migrated_files();
  term_.runtime.reach_fault_point("restore_names_removed");
  CO_RETURN_IF_ERROR(co_await join_servers());
  term_.runtime.reach_fault_point("restore_joined");
  stored::Settings settings = term_.state.settings;
  settings.clear_pending_restore();
  term_.write_settings(settings);
  co_await term_.wait_until_durable();
  co_return Status();
}

Status RestoreFinisher::describe_failure(const Source& source, const Error& error) const {
  return make_error(ErrorCode::kIo, "data server {}: {}",
                    term_.state.get_server(source.server_id).name(), error.message);
}

Task<Status> RestoreFinisher::fetch_page(Source& source) {
  pb::ListInventory::Request request;
  request.set_start_after(source.last_file_id);
  const std::vector<uint32_t>& units = matcher_.get_candidate_units();
  request.mutable_candidate_units()->Add(units.begin(), units.end());
  *request.mutable_writers() = term_.state.settings.pending_restore().writers();
  auto response = co_await source.channel->call<pb::ListInventory>(request, kInventoryTimeout);
  if (!response) co_return describe_failure(source, response.error());
  auto& entries = *response->reply.mutable_entries();
  source.last_file_id = entries.empty() ? kEndOfInventory : entries.rbegin()->file_id();
  for (pb::InventoryEntry& entry : entries) {
    // The id counter must stay above the id of every file.
    if (entry.file_id() >= term_.state.next_id || entry.stripe() >= kMaxStripeCount ||
        (term_.state.find_inode(entry.file_id()) && !term_.state.find_file(entry.file_id()))) {
      co_return describe_failure(
          source, {ErrorCode::kCorrupt,
                   fmt::format("its files {}-{}* are no replica of this cluster; move them away "
                               "and restart the server",
                               entry.file_id(), entry.stripe())});
    }
    source.entries.push_back(std::move(entry));
  }
  co_return Status();
}

// Merges the sorted inventories and the files of the backup, a window of file ids at a time.
Task<Status> RestoreFinisher::decide_files() {
  ScanPacer pacer(term_.runtime);
  std::deque<FileId> backup_ids;
  for (FileId file_id = 0; (file_id = term_.state.files.find_next(file_id)) != 0;) {
    backup_ids.push_back(term_.state.get_storage_id(file_id));
    if (pacer.count_stripes(1)) co_await pacer.pause_scan();
  }
  std::ranges::sort(backup_ids);
  progress_.set_backup_file_count(backup_ids.size());
  for (FileId last_id = 0; last_id != kEndOfInventory;) {
    TaskGroup fetches(term_.runtime);
    for (auto& [server_id, source] : sources_) {
      if (source.last_file_id != kEndOfInventory &&
          source.entries.size() < kMinBufferedEntryCount) {
        fetches.spawn_task(fetch_page(source));
      }
    }
    CO_RETURN_IF_ERROR(co_await fetches.finish());
    last_id = kEndOfInventory;
    for (const auto& [id, source] : sources_) last_id = std::min(last_id, source.last_file_id);

    std::map<FileId, std::vector<ReportedReplica>> window;
    for (auto& [server_id, source] : sources_) {
      for (auto& entries = source.entries; !entries.empty() && entries[0].file_id() <= last_id;
           entries.pop_front()) {
        std::vector<ReportedReplica>& replicas = window[entries[0].file_id()];
        replicas.push_back({server_id, std::move(entries[0])});
      }
      if (pacer.count_stripes(kMinBufferedEntryCount)) co_await pacer.pause_scan();
    }
    for (; !backup_ids.empty() && backup_ids[0] <= last_id; backup_ids.pop_front()) {
      window.try_emplace(backup_ids[0]);
      if (pacer.count_stripes(1)) co_await pacer.pause_scan();
    }
    for (const auto& [file_id, replicas] : window) {
      decide_file(file_id, replicas);
      if (pacer.count_stripes(replicas.size() + 1)) co_await pacer.pause_scan();
    }
    co_await term_.wait_until_durable();
    term_.runtime.reach_fault_point("restore_window_decided");
  }
  co_return Status();
}

void RestoreFinisher::add_diverged_replica(const ReportedReplica& replica) {
  progress_.set_diverged_replica_count(progress_.diverged_replica_count() + 1);
  pb::InventoryEntry& entry = *sources_.at(replica.server_id).join_request.add_diverged();
  entry.set_file_id(replica.entry.file_id());
  entry.set_stripe(replica.entry.stripe());
  entry.set_shard_index(replica.entry.shard_index());
  entry.set_version(replica.entry.version());
  entry.set_last_layout_id(replica.entry.last_layout_id());
}

void RestoreFinisher::decide_file(FileId storage_id, std::span<const ReportedReplica> replicas) {
  const File* file = term_.state.find_stored_file(storage_id);
  if (file == nullptr && term_.state.find_file(storage_id) != nullptr) {
    // A migration that the backup includes has replaced these replicas. After the restore of an
    // earlier backup they may have been written again, and their id is not free for a lost file.
    for (const ReportedReplica& replica : replicas) {
      if (matcher_.has_record_after_backup(replica.entry)) add_diverged_replica(replica);
    }
    return;
  }
  const FileId file_id = file != nullptr ? file->id : storage_id;
  FileDecision decision = matcher_.decide_file(file_id, replicas);
  if (decision.cause) {
    lost_file_ids_.insert(file_id);
    if (replicas.empty() && decision.cause == pb::LostFile::INCOMPLETE)
      empty_file_ids_.insert(file_id);
    // A copy that the backup has as a file of its own replaces no other.
    if (decision.cause == pb::LostFile::UNKNOWN ||
        file_id >= term_.state.settings.pending_restore().first_lost_id()) {
      record_migration(file_id, replicas, decision.record);
    }
  }
  if (!decision.cause) {
    progress_.set_restored_file_count(progress_.restored_file_count() + 1);
  } else if (*decision.cause == pb::LostFile::CHANGED) {
    progress_.set_changed_file_count(progress_.changed_file_count() + 1);
  } else if (*decision.cause == pb::LostFile::INCOMPLETE) {
    progress_.set_incomplete_file_count(progress_.incomplete_file_count() + 1);
  } else {
    progress_.set_unknown_file_count(progress_.unknown_file_count() + 1);
  }
  for (const ReportedReplica* replica : decision.diverged_replicas) add_diverged_replica(*replica);
  if (!is_dry_run_ && !decision.record.mutations().empty()) {
    term_.write_record(std::move(decision.record));
  }
}

// The migrated file has a lower storage id, so it has been decided.
void RestoreFinisher::record_migration(FileId lost_id, std::span<const ReportedReplica> replicas,
                                       stored::Record& record) {
  const File* migrated = matcher_.find_migrated_file(replicas);
  const pb::LostFile* lost_file = find_value(term_.state.lost_files, lost_id);
  // With a path, an earlier restore has handled it.
  if (migrated == nullptr || (lost_file != nullptr && !lost_file->path().empty())) return;
  if (latest_form_ids_.insert_or_assign(migrated->id, lost_id).second &&
      empty_file_ids_.contains(migrated->id)) {
    progress_.set_incomplete_file_count(progress_.incomplete_file_count() - 1);
  }
  if (!lost_file_ids_.insert(migrated->id).second) return;
  matcher_.add_replaced_file(record, *migrated);
  progress_.set_restored_file_count(progress_.restored_file_count() - 1);
  progress_.set_changed_file_count(progress_.changed_file_count() + 1);
}

Task<> RestoreFinisher::describe_migrated_files() {
  const State& state = term_.state;
  ScanPacer pacer(term_.runtime);
  for (const auto& [migrated_id, lost_id] : latest_form_ids_) {
    stored::Record record;
    pb::LostFile& lost_file = *record.add_mutations()->mutable_put_lost_file() =
        state.lost_files.at(migrated_id);
    lost_file.set_file_id(lost_id);
    lost_file.set_cause(state.lost_files.at(lost_id).cause());
    if (empty_file_ids_.contains(migrated_id)) {
      record.add_mutations()->set_remove_lost_file(migrated_id);
    } else {
      pb::LostFile& old_form = *record.add_mutations()->mutable_put_lost_file() =
          state.lost_files.at(migrated_id);
      old_form.clear_path();
    }
    term_.write_record(std::move(record));
    if (pacer.count_moved_file(state.files.at(lost_id))) co_await pacer.pause_scan();
  }
}

Task<> RestoreFinisher::remove_lost_names() {
  const State& state = term_.state;
  ScanPacer pacer(term_.runtime);
  std::vector<std::pair<FileId, std::string>> directories{{kRootId, "/"}};
  while (!directories.empty() && !state.lost_files.empty()) {
    const auto [directory_id, prefix] = std::move(directories.back());
    directories.pop_back();
    std::vector<std::pair<std::string, FileId>> lost_entries;
    for (auto page = state.entries.list_entries(directory_id, "", kNamesPerPage); !page.empty();
         page = state.entries.list_entries(directory_id, page.back().name, kNamesPerPage)) {
      for (const auto& [name, file_id] : page) {
        if (state.lost_files.contains(file_id)) {
          lost_entries.emplace_back(name, file_id);
        } else if (state.inodes.at(file_id).is_directory()) {
          directories.emplace_back(file_id, prefix.substr(0, kMaxPathLength + 1) + name + "/");
        }
        if (pacer.count_stripes(1)) co_await pacer.pause_scan();
      }
    }
    for (const auto& [name, file_id] : lost_entries) {
      stored::Record record;
      stored::Entry& entry = *record.add_mutations()->mutable_remove_entry();
      entry.set_directory_id(directory_id);
      entry.set_name(name);
      add_lost_path(record, state.lost_files.at(file_id), prefix + name);
      add_charge_removal(record, file_id);
      term_.write_record(std::move(record));
      if (pacer.count_moved_file(state.files.at(file_id))) co_await pacer.pause_scan();
    }
  }
}

Task<> RestoreFinisher::remove_lost_trash_entries() {
  const State& state = term_.state;
  ScanPacer pacer(term_.runtime);
  std::vector<FileId> file_ids;
  for (const auto& [file_id, lost_file] : state.lost_files) file_ids.push_back(file_id);
  for (const FileId file_id : file_ids) {
    while (const stored::TrashEntry* entry = state.trash.find_latest_entry(file_id)) {
      stored::Record record;
      add_lost_path(record, state.lost_files.at(file_id), entry->path());
      record.add_mutations()->set_remove_trash_entry(entry->entry_id());
      add_charge_removal(record, file_id);
      term_.write_record(std::move(record));
    }
    if (pacer.count_moved_file(state.files.at(file_id))) co_await pacer.pause_scan();
  }
}

// Each attempt has its own id, so a disk that only an earlier attempt has listed stays unused.
Task<Status> RestoreFinisher::join_servers() {
  stored::Settings settings = term_.state.settings;
  settings.mutable_restore()->set_id(settings.restore().id() + 1);
  term_.write_settings(settings);
  co_await term_.wait_until_durable();
  TaskGroup joins(term_.runtime);
  for (auto& [server_id, source] : sources_) joins.spawn_task(join_server(source));
  const Status status = co_await joins.finish();
  if (status) co_return status;
  // The next registration lets the servers use all of their disks again.
  for (const auto& [server_id, source] : sources_) source.channel->close();
  co_return status;
}

Task<Status> RestoreFinisher::join_server(Source& source) {
  *source.join_request.mutable_restore() = term_.state.settings.restore();
  const auto response =
      co_await source.channel->call<pb::JoinRestore>(source.join_request, kInventoryTimeout);
  co_return response ? Status() : describe_failure(source, response.error());
}

}  // namespace leasefs::metadata
