#include "journal/backup.h"

namespace leasefs::journal {
namespace {

constexpr int kMaxReadAttemptCount = 3;

}  // namespace

Status BackupReader::apply_record(std::string_view record) {
  backup_.add_records(std::string(record));
  return {};
}

Task<Result<LogPosition>> BackupReader::load_state(DecodedSnapshot snapshot) {
  backup_.set_state(std::string(snapshot.state));
  backup_.clear_records();
  if (!fetch_state_) co_return snapshot.position;
  co_return co_await fetch_state_(snapshot.position, *backup_.mutable_state());
}

Backup BackupReader::take_backup() {
  backup_.set_index(replayer_.get_position().index);
  backup_.set_term(replayer_.get_position().term);
  return std::exchange(backup_, {});
}

Task<Status> BackupReader::replay_journal(uint64_t minimum_index) {
  CO_RETURN_IF_ERROR(co_await replayer_.load_snapshot());
  while (replayer_.get_position().index < minimum_index) {
    Result<size_t> entry_count = co_await replayer_.replay_entries(0s);
    if (has_error(entry_count, ErrorCode::kTrimmed)) {
      const uint64_t missing_index = replayer_.get_position().index + 1;
      CO_RETURN_IF_ERROR(co_await replayer_.load_snapshot());
      if (replayer_.get_position().index < missing_index) {
        co_return make_error(ErrorCode::kCorrupt,
                             "journal entry {} is missing, and the snapshot ends at entry {}",
                             missing_index, replayer_.get_position().index);
      }
    } else if (!entry_count) {
      co_return tl::unexpected(entry_count.error());
    } else if (*entry_count == 0) {
      co_return make_error(ErrorCode::kNotFound, "the journal ends before entry {}", minimum_index);
    }
  }
  co_return Status();
}

Task<Result<Backup>> BackupReader::read_backup(uint64_t minimum_index) {
  for (int attempt_count = 1;; ++attempt_count) {
    const Status status = co_await replay_journal(minimum_index);
    if (status) co_return take_backup();
    const bool is_damaged =
        has_error(status, ErrorCode::kCorrupt) || has_error(status, ErrorCode::kNotFound);
    if (!is_damaged || attempt_count == kMaxReadAttemptCount) {
      co_return tl::unexpected(status.error());
    }
    store_.avoid_last_replica();
  }
}

Task<Result<Backup>> BackupReader::read_increment(Duration wait) {
  const uint64_t writer_id = replayer_.get_position().writer_id;
  CO_RETURN_IF_ERROR(co_await replayer_.replay_entries(wait));
  if (replayer_.get_position().writer_id != writer_id) {
    co_return make_error(ErrorCode::kNotActive, "the journal has a new leader");
  }
  co_return take_backup();
}

Task<Result<Backup>> read_backup(Store& store, uint64_t minimum_index) {
  BackupReader reader(store);
  co_return co_await reader.read_backup(minimum_index);
}

// Entry 1 claims the store. It does not decode, so no Journal can lead until the snapshot covers
// it.
Task<Status> initialize_store(Store& store, uint64_t term, std::string state) {
  CO_ASSIGN_OR_RETURN(bool is_stored, co_await store.append_entry(1, "unfinished restore"));
  if (!is_stored) co_return make_error(ErrorCode::kExists, "the journal is not empty");
  co_return co_await store.save_snapshot(
      encode_snapshot({.index = 1, .term = term}, std::move(state)));
}

}  // namespace leasefs::journal
