#include "metadata/disk/disk_checkpointer.h"

#include <spdlog/spdlog.h>

#include "journal/snapshotter.h"
#include "metadata/disk/disk_operation.h"
#include "metadata/disk/image.h"
#include "metadata/disk/prefetch.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kEvictionInterval = 10ms;
constexpr Duration kIdleEvictionInterval = 250ms;
constexpr size_t kVisitsPerEviction = 4096;  // About two milliseconds.
// It also bounds the changes that accumulate in memory meanwhile.
constexpr Duration kCheckpointWriteTimeout = 2min;
constexpr Duration kCopyLogInterval = 10s;
// Estimates of what each checkpoint stores again.
constexpr uint64_t kBytesPerLayout = 64;
constexpr uint64_t kBytesPerResidentName = 192;

}  // namespace

DiskCheckpointer::DiskCheckpointer(Runtime& runtime, rpc::Network& network, journal::Store& store,
                                   State& state, const MetadataServerOptions& options,
                                   std::function<bool(FileId)> is_open)
    : runtime_(runtime),
      network_(network),
      store_(store),
      state_(state),
      options_(options),
      disk_(options.disk),
      is_open_(std::move(is_open)),
      trimmer_(runtime, store, state, options) {
  scope_.spawn(evict_periodically());
}

// The previous state stays until the end, because a standby answers READ_CLOCKS from its settings.
Task<Result<journal::LogPosition>> DiskCheckpointer::load_state(journal::DecodedSnapshot snapshot) {
  const auto permit = co_await disk_mutex_.acquire();
  is_loaded_ = false;
  const auto state = std::make_shared<State>();
  CO_ASSIGN_OR_RETURN(const stored::CheckpointHeader header,
                      co_await prepare_disk(snapshot, state));
  if (state->pager == nullptr) {
    CO_RETURN_IF_ERROR(co_await compute_in_background(
        runtime_, [state, disk = disk_] { return open_checkpoint(*state, disk); }));
  }
  move_paged_state(*state, state_);
  is_loaded_ = true;
  disk_id_ = header.disk_id();
  trimmer_.record_checkpoint(header, /*is_complete=*/true);
  saved_position_ = get_position(header);
  saved_position_.journal_id = snapshot.position.journal_id;
  saved_position_.snapshot = snapshot.position.snapshot;
  spdlog::info("loaded the checkpoint at journal entry {} with {} inodes", header.index(),
               state_.inodes.size());
  co_return saved_position_;
}

// An import also loads `state`.
Task<Result<stored::CheckpointHeader>> DiskCheckpointer::prepare_disk(
    journal::DecodedSnapshot snapshot, std::shared_ptr<State> state) {
  auto read_header = [disk = disk_] { return read_checkpoint_header(*disk); };
  CO_ASSIGN_OR_RETURN(const auto local, co_await compute_in_background(runtime_, read_header));
  if (local) {
    CO_ASSIGN_OR_RETURN(const bool is_current,
                        co_await is_checkpoint_current(store_, *local, snapshot.position));
    if (is_current) co_return *local;
    spdlog::warn("the journal no longer continues the checkpoint at entry {}", local->index());
  }
  trimmer_.record_checkpoint(make_header({.journal_id = snapshot.position.journal_id}, 0),
                             /*is_complete=*/false);
  if (snapshot.state.starts_with(kMarkerPrefix))
    co_return co_await copy_checkpoint(snapshot.position);
  const stored::CheckpointHeader header =
      make_header(snapshot.position, runtime_.generate_random());
  auto import_state = [bytes = std::string(snapshot.state), header, disk = disk_, state] {
    return import_snapshot(bytes, header, disk, *state);
  };
  if (const Status status = co_await compute_in_background(runtime_, std::move(import_state));
      !status) {
    co_return make_error(status.error().code, "cannot load journal snapshot {}: {}",
                         snapshot.position.index, status.error().message);
  }
  co_return header;
}

Task<Result<stored::CheckpointHeader>> DiskCheckpointer::copy_checkpoint(
    journal::LogPosition snapshot) {
  CheckpointFetcher fetcher(runtime_, network_);
  CO_ASSIGN_OR_RETURN(stored::CheckpointHeader header,
                      co_await fetcher.open_source(store_, snapshot, options_.name));
  header.set_disk_id(runtime_.generate_random());
  trimmer_.record_checkpoint(header, /*is_complete=*/false);
  CO_RETURN_IF_ERROR(
      co_await compute_in_background(runtime_, [disk = disk_] { return disk->erase_all(); }));
  uint64_t copied_bytes = 0;
  LocalTime next_log_time = runtime_.get_time();
  for (bool is_last = false; !is_last;) {
    if (runtime_.get_time() >= next_log_time) {
      next_log_time = runtime_.get_time() + kCopyLogInterval;
      spdlog::info(
          "copying the checkpoint at journal entry {} from another metadata server: {} so far",
          header.index(), format_size(copied_bytes));
    }
    CO_ASSIGN_OR_RETURN(std::optional<std::string> page, co_await fetcher.fetch_page());
    is_last = !page;
    if (is_last) page = encode_checkpoint_header(header);
    copied_bytes += page->size();
    auto write_page = [disk = disk_, batch = std::move(*page), is_last] {
      return disk->write_batch(batch, /*should_sync=*/is_last);
    };
    CO_RETURN_IF_ERROR(co_await compute_in_background(runtime_, std::move(write_page)));
    runtime_.reach_fault_point("checkpoint_page_copied");
  }
  co_return header;
}

// A record that spans entries, or that is corrupt, only lacks its prefetch.
Task<> DiskCheckpointer::prepare_entries(std::span<const std::string> entries) {
  std::vector<stored::Record> records;
  for (const std::string& bytes : entries) {
    const Result<journal::Entry> entry = journal::decode_entry(bytes);
    if (!entry) break;
    for (const std::string& fragment : entry->fragments()) {
      if (Result<stored::Record> record = parse_record(fragment))
        records.push_back(std::move(*record));
    }
  }
  co_await prefetch_state(runtime_, state_, [&] {
    for (const stored::Record& record : records) touch_record(state_, record);
  });
}

double DiskCheckpointer::measure_growth(const journal::LogPosition& position) const {
  if (state_.pager->generation != state_.pager->saved_generation + 1) return 0;
  const uint64_t resident_bytes =
      state_.layouts.size() * kBytesPerLayout +
      (state_.trash.get_entries().size() + state_.lost_files.size()) * kBytesPerResidentName;
  return journal::measure_log_growth(options_.journal, store_.get_usage(), resident_bytes,
                                     position.index - saved_position_.index,
                                     position.total_bytes - saved_position_.total_bytes);
}

Future<Result<std::string>> DiskCheckpointer::capture_state() {
  auto changes = journal::start_capture(runtime_, options_.journal,
                                        [this] { return encode_state_changes(state_); });
  start_saving_changes(state_);
  captured_settings_ = state_.settings;
  return changes;
}

void DiskCheckpointer::start_saving(const journal::LogPosition& position,
                                    Future<Result<std::string>> state) {
  scope_.spawn(save_checkpoint(position, std::move(state)));
}

Task<> DiskCheckpointer::save_checkpoint(journal::LogPosition position,
                                         Future<Result<std::string>> changes) {
  const auto permit = co_await disk_mutex_.acquire();
  stored::CheckpointHeader header = make_header(position, disk_id_);
  *header.mutable_settings() = captured_settings_;
  Result<std::string> batch = co_await changes;
  if (!batch) exit_on_disk_error(batch.error());
  const size_t batch_size = batch->size();
  runtime_.reach_fault_point("checkpoint_captured");
  auto write_checkpoint = [disk = disk_, bytes = std::move(*batch), header]() mutable {
    const Status status =
        disk->write_batch(bytes.append(encode_checkpoint_header(header)), /*should_sync=*/true);
    if (!status) exit_on_disk_error(status.error());
  };
  co_await run_disk_operation(runtime_, kCheckpointWriteTimeout, std::move(write_checkpoint));
  finish_saving_changes(state_);
  runtime_.reach_fault_point("checkpoint_saved");
  spdlog::info("saved the checkpoint at journal entry {} ({})", position.index,
               format_size(batch_size));
  trimmer_.record_checkpoint(
      header, /*is_complete=*/true,
      position.total_bytes - saved_position_.total_bytes +
          (position.index - saved_position_.index) * journal::kEntryCostBytes);
  saved_position_ = position;
}

Task<> DiskCheckpointer::evict_periodically() {
  for (bool is_behind = false;;) {
    co_await sleep_for(runtime_, is_behind ? kEvictionInterval : kIdleEvictionInterval);
    source_.close_idle_views();
    if (!is_loaded_) continue;
    const size_t max_count = options_.cached_inode_count;
    const size_t count = state_.inodes.get_cached_count();
    evict_cached_objects(state_, max_count, kVisitsPerEviction, is_open_);
    // A pass that finds only changed or pinned objects need not be fast.
    is_behind = count > max_count &&
                (count > kVisitsPerEviction || state_.inodes.get_cached_count() < count);
  }
}

}  // namespace leasefs::metadata
