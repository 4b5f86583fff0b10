// Copies a journal to a byte string, and starts a new journal from one.
#pragma once

#include "journal/entry.pb.h"
#include "journal/replayer.h"

namespace leasefs::journal {

// A leader may append while it reads.
class BackupReader final : private StateMachine, private StateLoader {
 public:
  // May replace `state`, which is that of the snapshot at `position`, with one after a later entry.
  // Returns the position of the result.
  using StateFetcher =
      std::function<Task<Result<LogPosition>>(LogPosition position, std::string& state)>;

  explicit BackupReader(Store& store, StateFetcher fetch_state = {})
      : store_(store), fetch_state_(std::move(fetch_state)) {}

  // Returns the latest snapshot and the whole records after it, up to `minimum_index` at least.
  Task<Result<Backup>> read_backup(uint64_t minimum_index);
  // Returns the records of the next entries, without a state. Waits up to `wait` for an entry.
  // Fails with kNotActive at another leader's entry, which may belong to a new journal with the
  // same id. After an error that is not transient, read_backup() must come first.
  Task<Result<Backup>> read_increment(Duration wait);

 private:
  Status apply_record(std::string_view record) override;
  Task<Result<LogPosition>> load_state(DecodedSnapshot snapshot) override;
  // A Replayer calls none of these.
  Status restore_state(std::string_view /*bytes*/) override { return {}; }
  std::string serialize_state() override { return {}; }
  void start_term(uint64_t /*term*/) override {}
  void end_term() override {}

  Task<Status> replay_journal(uint64_t minimum_index);
  Backup take_backup();

  Store& store_;
  StateFetcher fetch_state_;
  Replayer replayer_{store_, *this, this};
  Backup backup_;
};

Task<Result<Backup>> read_backup(Store& store, uint64_t minimum_index);

// Makes `state` the content of the empty `store`, as of `term`. No Journal may be running.
Task<Status> initialize_store(Store& store, uint64_t term, std::string state);

}  // namespace leasefs::journal
