#include "journal/backup.h"

#include "journal/replayer.h"

namespace leasefs::journal {
namespace {

constexpr int kMaxReadAttemptCount = 3;

class BackupCollector final : public StateMachine {
 public:
  explicit BackupCollector(Backup& backup) : backup_(backup) {}

  Status apply_record(std::string_view record) override {
    backup_.add_records(std::string(record));
    return {};
  }
  Status restore_state(std::string_view bytes) override {
    backup_.set_state(std::string(bytes));
    backup_.clear_records();
    return {};
  }
  // A Replayer calls none of these.
  std::string serialize_state() override { return {}; }
  void start_term(uint64_t /*term*/) override {}
  void end_term() override {}

 private:
  Backup& backup_;
};

Task<Result<Backup>> collect_backup(Store& store, uint64_t minimum_index) {
  Backup backup;
  BackupCollector collector(backup);
  Replayer replayer(store, collector);
  CO_RETURN_IF_ERROR(co_await replayer.load_snapshot());
  while (replayer.get_position().index < minimum_index) {
    Result<size_t> entry_count = co_await replayer.replay_entries(0s);
    if (has_error(entry_count, ErrorCode::kTrimmed)) {
      CO_RETURN_IF_ERROR(co_await replayer.load_snapshot());
    } else if (!entry_count) {
      co_return tl::unexpected(entry_count.error());
    } else if (*entry_count == 0) {
      co_return make_error(ErrorCode::kNotFound, "the journal ends before entry {}", minimum_index);
    }
  }
  backup.set_index(replayer.get_position().index);
  backup.set_term(replayer.get_position().term);
  co_return backup;
}

}  // namespace

Task<Result<Backup>> read_backup(Store& store, uint64_t minimum_index) {
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Backup> backup = co_await collect_backup(store, minimum_index);
    const bool is_damaged =
        has_error(backup, ErrorCode::kCorrupt) || has_error(backup, ErrorCode::kNotFound);
    if (!is_damaged || attempt_count == kMaxReadAttemptCount) co_return backup;
    store.avoid_last_replica();
  }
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
