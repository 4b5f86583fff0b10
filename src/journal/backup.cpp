#include "journal/backup.h"

namespace leasefs::journal {
namespace {

constexpr int kMaxReadAttemptCount = 3;

}  // namespace

Status BackupReader::apply_record(std::string_view record) {
  backup_.add_records(std::string(record));
  return {};
}

Status BackupReader::restore_state(std::string_view bytes) {
  backup_.set_state(std::string(bytes));
  backup_.clear_records();
  return {};
}

Backup BackupReader::take_backup() {
  taken_position_ = replayer_.get_position();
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

// A new leader's entry may belong to a new journal with the same id. Writer ids are random, so that
// journal lacks the entry that was read last.
Task<Status> BackupReader::check_same_journal() {
  if (replayer_.get_position().writer_id == taken_position_.writer_id) co_return Status();
  if (taken_position_.writer_id != 0) {
    CO_ASSIGN_OR_RETURN(const auto entries,
                        co_await store_.read_entries(taken_position_.index, 0s));
    if (!entries.empty() &&
        decode_entry(entries[0]).value_or(Entry()).writer_id() == taken_position_.writer_id) {
      co_return Status();
    }
  }
  co_return make_error(ErrorCode::kNotActive, "the new leader may have another journal");
}

Task<Result<Backup>> BackupReader::read_increment(Duration wait) {
  CO_RETURN_IF_ERROR(co_await replayer_.replay_entries(wait));
  CO_RETURN_IF_ERROR(co_await check_same_journal());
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
