// Appends to one replica log with group commit. Writes continue while a sync runs.
#pragma once

#include <deque>
#include <functional>

#include "data/disk/storage.h"
#include "data/log/log_format.h"

namespace leasefs::data {

// A log whose `size` bytes are all durable.
struct LogFile {
  std::string name;
  std::shared_ptr<DiskFile> file;  // Null if the file does not exist.
  LogHeader header;
  uint64_t size = 0;

  // Describes a log that the first append creates.
  static LogFile make_empty(Runtime& runtime, ReplicaKey key);
};

// After a failed write or sync, every append that is not durable fails, and so do new ones until
// the writer has cut the log back to its durable size.
class LogWriter {
 public:
  // Receives the log position of the entry's payload.
  using DurableCallback = absl::AnyInvocable<void(Result<uint64_t>)>;

  // `on_change` is invoked after the size, the durable size or the status has changed.
  LogWriter(Storage& storage, LogFile log, std::function<void()> on_change);

  // Invokes `on_durable` in append order, in the step that moves the durable size past the entry.
  void append(pb::LogEntry entry, Buffer payload, DurableCallback on_durable);
  // Records in the header that the durable part holds `version` and is replayed from
  // `replay_position`. If the log is idle, also releases its preallocated space.
  Task<> seal(uint64_t version, uint64_t replay_position);
  // Fails all unfinished and future appends with kNotReady. The file stays readable.
  void close();
  // Waits until no disk operation of a closed writer is running.
  Task<> wait_until_stopped();

  // The file holds the part of the log that is durable now. Later appends may go to another file.
  [[nodiscard]] std::shared_ptr<DiskFile> get_file() const { return log_.file; }
  [[nodiscard]] LogSizeEstimate& get_size_estimate() { return size_estimate_; }
  [[nodiscard]] const std::string& get_name() const { return log_.name; }
  // Includes the payloads that are still queued.
  [[nodiscard]] uint64_t get_size() const { return size_ + queued_bytes_; }
  [[nodiscard]] uint64_t get_durable_size() const { return log_.size; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] bool is_idle() const { return status_ && queue_.empty() && groups_.empty(); }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct QueuedEntry {
    pb::LogEntry entry;
    Buffer payload;
    DurableCallback on_durable;
  };
  struct UnsyncedGroup {
    uint64_t end_position = 0;
    bool is_written = false;
    std::vector<uint64_t> payload_positions;
    std::vector<DurableCallback> callbacks;
  };
  struct GroupWrite {
    uint64_t position = 0;
    uint64_t payload_bytes = 0;
    BufferList blocks;
    // Held until the write completes, so that they count against the receive budget.
    std::vector<Buffer> payloads;
  };

  [[nodiscard]] bool can_start_write() const;
  [[nodiscard]] uint64_t get_written_size() const;
  Task<> dispatch_groups();
  Task<Status> create_file();
  Task<Status> open_file(Disk::OpenMode mode);
  [[nodiscard]] bool should_move_to_spare() const;
  Task<> claim_spare();
  // Copies the log to the spare `spare_name`, and renames that over the log.
  Task<Status> move_to_spare(std::string spare_name);
  Task<> start_write();
  // Takes queued entries with at most `max_bytes` of payload, or else one entry.
  GroupWrite form_group(uint64_t max_bytes);
  Task<> preallocate();
  // Needs resize_mutex_. Does nothing unless the log is idle.
  Task<> release_excess();
  Task<> release_excess_on_request();
  Task<> write_group(GroupWrite write, Semaphore::Permit permit);
  Task<> sync_groups();
  void complete_groups(uint64_t durable_size);
  void fail_appends(const Error& error);
  void handle_failure(const Error& error);
  Task<> reset_to_durable_size();

  Storage& storage_;
  LogFile log_;
  std::function<void()> on_change_;
  uint64_t size_;
  uint64_t allocated_size_;
  Status status_;
  std::deque<QueuedEntry> queue_;
  uint64_t queued_bytes_ = 0;
  std::deque<UnsyncedGroup> groups_;
  LocalTime last_append_time_;
  LogSizeEstimate size_estimate_;
  bool is_recycled_ = false;
  // The log's name may refer to another file than log_.file. Both hold the durable part.
  bool needs_reopen_ = false;
  size_t running_write_count_ = 0;
  bool is_dispatching_ = false;
  bool is_syncing_ = false;
  bool is_closed_ = false;
  std::optional<Future<Status>> directory_sync_;
  bool is_name_durable_ = false;
  Semaphore resize_mutex_;  // Held by whichever task may change the file's size.
  Condition operation_finished_;
  TaskScope scope_;
};

}  // namespace leasefs::data
