// Copies a journal to a byte string, and starts a new journal from one.
#pragma once

#include "journal/entry.pb.h"
#include "journal/replayer.h"

namespace leasefs::journal {

// A leader may append while it reads.
class BackupReader final : private StateMachine {
 public:
  explicit BackupReader(Store& store) : store_(store) {}

  // Returns the latest snapshot and the whole records after it, up to `minimum_index` at least.
  Task<Result<Backup>> read_backup(uint64_t minimum_index);
  // Returns the records of the next entries, without a state. Waits up to `wait` for an entry.
  // Fails with kNotActive at an entry that may belong to a new journal with the same id. After an
  // error that is not transient, read_backup() must come first.
  Task<Result<Backup>> read_increment(Duration wait);

 private:
  Status apply_record(std::string_view record) override;
  Status restore_state(std::string_view bytes) override;
  // A Replayer calls none of these.
  std::string serialize_state() override { return {}; }
  void start_term(uint64_t /*term*/) override {}
  void end_term() override {}

  Task<Status> replay_journal(uint64_t minimum_index);
  Task<Status> check_same_journal();
  Backup take_backup();

  Store& store_;
  Replayer replayer_{store_, *this};
  Backup backup_;
  LogPosition taken_position_;  // The end of the last result.
};

Task<Result<Backup>> read_backup(Store& store, uint64_t minimum_index);

// Makes `state` the content of the empty `store`, as of `term`. No Journal may be running.
Task<Status> initialize_store(Store& store, uint64_t term, std::string state);

}  // namespace leasefs::journal
