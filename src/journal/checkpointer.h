// For a state machine that keeps its state on a local disk, in place of the Store's snapshots.
#pragma once

#include <span>

#include "journal/format.h"

namespace leasefs::journal {

class StateLoader {
 public:
  virtual ~StateLoader() = default;

  // Replaces the state with that after any entry which the Store can continue, and returns the
  // position of that entry. `snapshot` is the Store's latest one.
  virtual Task<Result<LogPosition>> load_state(DecodedSnapshot snapshot) = 0;
  // Precedes the application of `entries`.
  virtual Task<> prepare_entries(std::span<const std::string> /*entries*/) { co_return; }
};

// Every node saves *checkpoints* for itself. The Checkpointer also decides when the Store is
// trimmed.
class Checkpointer : public StateLoader {
 public:
  // As in Snapshotter. The growth is 0 while a checkpoint is being saved.
  [[nodiscard]] virtual double measure_growth(const LogPosition& position) const = 0;
  virtual Future<Result<std::string>> capture_state() = 0;
  virtual void start_saving(const LogPosition& position, Future<Result<std::string>> state) = 0;
  // See StoreUsage::disk_limit_bytes.
  [[nodiscard]] virtual uint64_t get_disk_limit() const = 0;
};

}  // namespace leasefs::journal
