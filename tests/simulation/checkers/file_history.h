// Checks P1, P3, P5, I3 and I4 on what applications called and got back, without regard to the
// protocol. A failed or unfinished call may take effect at any time after its start.
#pragma once

#include <deque>

#include "protocol/segments.h"
#include "simulation/checkers/report.h"

namespace leasefs::simulation {

// Orders the starts and ends of calls strictly, also within one instant of simulated time.
using Tick = uint64_t;
inline constexpr Tick kNever = UINT64_MAX;

struct Call {
  FileId file_id = 0;  // 0: whichever file had the path.
  uint64_t session_id = 0;
  uint64_t handle_id = 0;
  Tick start = 0;
  Tick end = kNever;  // Set only on success.
};

struct Mutation {
  enum class Kind { kWrite, kAppend, kTruncate, kGrow };

  Kind kind = Kind::kWrite;
  Call call;
  uint64_t offset = 0;  // The new size for kTruncate and kGrow. Set at the end of an append.
  std::string bytes;    // Never zero. The bytes of one append are all equal.
  uint32_t piece_index = 0;
  bool is_relaxed = false;
  Tick commit_time = kNever;  // The end of the sync, flush or close that covered it.
  bool is_atomic = false;     // The call was too short for an urgent commit to split it.
  Tick mark_time = kNever;    // By then it was committed, or its loss was marked in the file.
};

// A read, or with no `pieces` a call that returned a size.
struct Observation {
  struct Piece {
    uint64_t offset = 0;
    std::string bytes;  // Those at or beyond `min_size` are not checked.
  };

  Call call;
  // Everything that was committed before this must be visible.
  Tick view_time = 0;
  // So must every write that returned before the start, unless it is lost later.
  bool sees_uncommitted_writes = false;
  bool may_stop_at_lost_write = false;
  // The sizes that are consistent with the result.
  uint64_t min_size = 0;
  uint64_t max_size = kMaxFileSize;
  std::vector<Piece> pieces;
};

// The time for which a session provably held a lock.
struct LockInterval {
  Call call;
  ByteRange range;
  bool is_exclusive = false;
};

// The history of the files that had one path.
class FileHistory {
 public:
  explicit FileHistory(std::string path) : path_(std::move(path)) {}

  [[nodiscard]] const std::string& get_path() const { return path_; }
  // The reference stays valid, for setting the times.
  Mutation& add_mutation(Mutation mutation) { return mutations_.emplace_back(std::move(mutation)); }
  void add_observation(Observation observation) { observations_.push_back(std::move(observation)); }
  void add_lock_interval(LockInterval interval) { lock_intervals_.push_back(interval); }
  // Records that `commit` has committed the earlier writes of its handle.
  void add_commit(const Call& commit);
  // Records that the session has reported the loss of the handle's uncommitted writes by `time`.
  void add_mark(uint64_t handle_id, Tick time);
  // Records that lost writes may read as zeros from `time` on.
  void accept_losses(Tick time) { acceptance_time_ = time; }
  // Counts a started call that may remove or replace the path.
  void add_removal() { ++removal_count_; }

  void check_history(Report& report) const;

 private:
  using Mutations = std::vector<const Mutation*>;

  void check_observation(const Observation& observation, Report& report) const;
  void check_piece(const Observation& observation, const Observation::Piece& piece,
                   const Mutations& started, const Mutations& required, Report& report) const;
  void check_appends(Report& report) const;
  void check_locks(Report& report) const;

  std::string path_;
  std::deque<Mutation> mutations_;
  std::vector<Observation> observations_;
  std::vector<LockInterval> lock_intervals_;
  uint64_t removal_count_ = 0;
  Tick acceptance_time_ = kNever;
};

}  // namespace leasefs::simulation
