// An open file whose calls are recorded in a FileHistory.
// LEASEFS_SIMULATION_LOG=debug prints each call with the ticks that violations refer to.
#pragma once

#include "client/session/session.h"
#include "simulation/checkers/file_history.h"

namespace leasefs::simulation {

// Shared by all applications of a run.
class Recorder {
 public:
  explicit Recorder(const Simulator& simulator) : simulator_(simulator) {}

  [[nodiscard]] SimulatedTime get_time() const { return simulator_.get_time(); }
  Tick advance_tick() { return ++tick_; }
  FileHistory& get_history(const std::string& path) {
    return histories_.try_emplace(path, path).first->second;
  }
  [[nodiscard]] const std::map<std::string, FileHistory>& get_histories() const {
    return histories_;
  }

  bool marks_lost_writes = false;  // As in the sessions' options.
  // If set, a write call stops for that long between copying its record and publishing it.
  std::function<Duration()> draw_publication_delay;

 private:
  const Simulator& simulator_;
  Tick tick_ = 0;
  std::map<std::string, FileHistory> histories_;
};

struct RecordedSession {
  Recorder& recorder;
  client::Session& session;
  uint64_t id = recorder.advance_tick();
};

// Records the size that STAT returns for `path`.
Task<Status> stat_file(RecordedSession session, std::string path);
// Sets the size of `path` without a handle.
Task<Status> truncate_path(RecordedSession session, std::string path, uint64_t size);

class RecordedFile {
 public:
  struct Write {
    uint64_t offset = 0;
    std::string bytes;
  };

  // With `uses_lookup`, an OPENPATH precedes the open, which must be for writing.
  static Task<Result<RecordedFile>> open_file(RecordedSession session, pb::Open::Request request,
                                              client::OpenOptions options = {},
                                              bool uses_lookup = false);

  [[nodiscard]] client::File& get_file() const { return *file_; }
  [[nodiscard]] bool is_writable() const { return is_writable_; }

  Task<Status> write_pieces(std::vector<Write> writes);
  Task<Status> append_bytes(char value, size_t length);
  Task<Status> read_ranges(std::vector<ByteRange> ranges);
  Task<Status> truncate_file(uint64_t size, bool grow_only);
  Task<Status> sync_file();
  Task<Status> flush_file();
  Task<Status> close_file();
  // Call it once a request of the session has succeeded after a failed close_file().
  void record_mark() { history_->add_mark(open_call_.handle_id, recorder_->advance_tick()); }
  // Locks `range`, runs `body`, syncs and unlocks. Without `wait`, a conflict counts as success.
  Task<Status> run_locked(ByteRange range, bool is_exclusive, bool wait, Task<Status> body);

 private:
  RecordedFile(RecordedSession session, FileHistory& history, std::shared_ptr<client::File> file)
      : recorder_(&session.recorder), history_(&history), file_(std::move(file)) {}

  Task<Status> write_piece(client::WritePiece piece);
  Call start_call(std::string_view description);
  Tick end_call(const Call& call);
  Task<Status> record_commit(const char* name, Task<Status> task);

  Recorder* recorder_;
  FileHistory* history_;
  std::shared_ptr<client::File> file_;
  Call open_call_;
  bool is_writable_ = false;
  bool is_relaxed_ = false;
};

}  // namespace leasefs::simulation
