// Brings a state machine up to date from a Store.
#pragma once

#include "journal/format.h"
#include "journal/journal.h"

namespace leasefs::journal {

// True for the errors after which a Store call may simply be repeated.
bool is_transient(const Error& error);

class Replayer {
 public:
  // A `loader` replaces StateMachine::restore_state().
  Replayer(Store& store, StateMachine& state_machine, StateLoader* loader = nullptr)
      : store_(store), state_machine_(state_machine), loader_(loader) {}

  // Replaces the state with the latest snapshot.
  Task<Status> load_snapshot();
  // Applies the next page of entries, waiting up to `wait` for one, and returns their count. After
  // an error that is not transient, load_snapshot() must come first.
  Task<Result<size_t>> replay_entries(Duration wait);

  // True if the state is the result of whole entries, with no record that the next one continues.
  [[nodiscard]] bool is_between_records() const { return partial_record_.empty(); }
  [[nodiscard]] const LogPosition& get_position() const { return position_; }

 private:
  Status apply_entry(std::string_view bytes);

  Store& store_;
  StateMachine& state_machine_;
  StateLoader* loader_;
  LogPosition position_;
  std::string partial_record_;
};

}  // namespace leasefs::journal
