// Appends to one replica log with group commit. Writes continue while a sync runs.
#pragma once

#include <deque>
#include <functional>

#include "data/index/payload_table.h"
#include "data/log/log_file.h"

namespace leasefs::data {

// After a failed write or sync, every append that is not durable fails, and so do new ones until
// the writer has cut the log back to its durable size.
class LogWriter {
 public:
  // Receives the location of the entry's payload.
  using DurableCallback = absl::AnyInvocable<void(Result<LogLocation>)>;
  // The fields of the header that describe the replica at the durable size.
  struct SealedState {
    uint64_t version = 0;
    uint64_t replay_position = 0;
    uint64_t max_reclaimable_bytes = 0;
    bool has_damage = false;
    bool has_lost_bytes = false;
  };

  // All of `log` must be durable. `on_change` is invoked after a size or the status has changed.
  LogWriter(Storage& storage, LogFile log, std::function<void()> on_change);

  // Invokes `on_durable` in append order, in the step that moves the durable size past the entry.
  void append(EncodedEntry entry, DurableCallback on_durable);
  // Appends `entry`, which is no batch, with the payload `bytes`.
  Task<Result<PayloadPointer>> append_payload(pb::LogEntry entry, Buffer bytes,
                                              std::vector<uint32_t> chunk_checksums,
                                              BlockTable blocks = {});
  // Makes later groups go to a new segment, and waits until the earlier ones are durable.
  Task<Status> finish_segment();
  // Frees those segments for which `is_unneeded` holds and that no payload refers to, but never the
  // last one. Returns their size. Of the first segment, the header remains.
  Task<uint64_t> release_segments(std::function<bool(const LogSegment&)> is_unneeded);

  // Records `state` in the header, without a sync. If the log is idle, also frees its preallocated
  // space. Neither step can lose data, so a failure only leaves it for the next call.
  Task<> seal(SealedState state);
  // Durably records `state` in the header. That needs no free space.
  Task<Status> sync_header(SealedState state);
  // Like sync_header(), for a header that is damaged or whose file has been removed.
  Task<Status> restore_header(SealedState state);
  // Fails all unfinished and future appends with kNotReady. The segments stay readable.
  void close();
  // Waits until no disk operation of a closed writer is running.
  Task<> wait_until_stopped();

  // As far as it is durable; its segments may extend further.
  [[nodiscard]] const LogFile& get_file() const { return log_; }
  [[nodiscard]] const SegmentMap& get_segments() const { return log_.segments; }
  [[nodiscard]] bool has_files() const { return log_.get_first()->file != nullptr; }
  [[nodiscard]] std::string get_name() const { return log_.get_name(); }
  // The position after the last entry, counting the payloads that are still queued.
  [[nodiscard]] uint64_t get_size() const { return size_ + queued_bytes_; }
  // Like get_size(), without the segments that were released.
  [[nodiscard]] uint64_t get_stored_bytes() const { return get_size() - released_bytes_; }
  [[nodiscard]] uint64_t get_durable_size() const { return log_.size; }
  [[nodiscard]] const Status& get_status() const { return status_; }
  [[nodiscard]] bool is_idle() const { return status_ && queue_.empty() && groups_.empty(); }
  [[nodiscard]] bool is_closed() const { return is_closed_; }

 private:
  struct QueuedEntry {
    EncodedEntry entry;
    DurableCallback on_durable;
  };
  struct UnsyncedGroup {
    SegmentPointer segment;
    std::shared_ptr<DiskFile> file;
    std::optional<Future<Status>> directory_sync;  // Makes the name of `file` durable.
    uint64_t end_position = 0;
    bool is_written = false;
    std::vector<uint64_t> payload_positions;
    std::vector<DurableCallback> callbacks;
  };
  struct GroupWrite {
    uint64_t file_offset = 0;
    uint64_t end_position = 0;
    uint64_t payload_bytes = 0;
    BufferList blocks;
  };

  [[nodiscard]] bool can_start_write() const;
  [[nodiscard]] bool needs_new_segment() const;
  [[nodiscard]] uint64_t get_written_size() const;
  [[nodiscard]] LogHeader make_header(SealedState state) const;
  void count_released_bytes();
  Task<> dispatch_groups();
  Task<Status> create_first_segment();
  Task<Status> create_next_segment();
  Task<Status> open_last_segment();
  Task<> start_write();
  // Takes queued entries with at most `max_bytes` of payload, or else one entry.
  GroupWrite form_group(uint64_t max_bytes);
  Task<> preallocate();
  Task<> write_group(GroupWrite write, Semaphore::Permit permit);
  Task<> sync_groups();
  // Syncs the files, and the new names, of the groups that end at or before `end_position`.
  Task<Status> sync_files(uint64_t end_position);
  void complete_groups(uint64_t durable_size);
  // Needs resize_mutex_.
  Task<Status> write_header(LogHeader header);
  void fail_appends(const Error& error);
  void handle_failure(const Error& error);
  Task<> reset_to_durable_size();

  Storage& storage_;
  SegmentPool& pool_;
  LogFile log_;  // Its size is the durable size.
  std::function<void()> on_change_;
  uint64_t size_;
  uint64_t released_bytes_ = 0;  // The positions below size_ that are in no segment.
  Status status_;
  std::deque<QueuedEntry> queue_;
  uint64_t queued_bytes_ = 0;
  std::deque<UnsyncedGroup> groups_;
  std::shared_ptr<DiskFile> last_file_;  // Null until the last segment is opened for appends.
  bool needs_directory_sync_ = false;    // For the name of last_file_.
  size_t running_write_count_ = 0;
  bool is_dispatching_ = false;
  bool is_syncing_ = false;
  bool is_closed_ = false;
  Semaphore resize_mutex_;  // Held by whichever task may change the header or the last segment.
  Condition operation_finished_;
  TaskScope scope_;
};

}  // namespace leasefs::data
