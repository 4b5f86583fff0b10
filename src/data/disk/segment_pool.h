// The segment files of one disk: which ones exist, which are open, and which await reuse.
#pragma once

#include <deque>
#include <map>

#include "data/disk/log_segment.h"

namespace leasefs::data {

class Storage;

// On a file system mounted with `discard`, freeing a checkpoint takes a third as long as writing it
// (journal/space-reclamation.md). So a released segment stays for a while as a *spare* that any log
// can overwrite. Recovery ignores its old groups, which have another salt or position.
class SegmentPool {
 public:
  static constexpr std::string_view kSparePrefix = "spare-";
  // So that the disk's reserve holds the live bytes of a few segments while they are relocated.
  static constexpr uint64_t kMinSegmentsPerDisk = 128;

  explicit SegmentPool(Storage& storage);

  // Registers the segments among `files`, a listing of the directory.
  void add_stored_files(const std::vector<DiskEntry>& files);
  // Returns new objects for the stored segments of `key` in ascending order, without the first.
  [[nodiscard]] std::vector<SegmentPointer> list_segments(ReplicaKey key) const;
  // Corrects the list after a loss of files or of their tails. The log must not be loaded.
  Task<Status> refresh_segments(ReplicaKey key);
  // Records that the file of `segment` has at most `file_size` bytes, and all that are durable.
  void set_file_size(LogSegment& segment, uint64_t file_size);

  // Returns the size limit of segment `id` in a log that has `stored_bytes` in other segments.
  [[nodiscard]] uint64_t get_size_limit(SegmentId id, uint64_t stored_bytes) const;
  [[nodiscard]] uint64_t get_max_segment_size() const;

  // Creates the file of `segment`, from a spare if one suits its size_limit. The name is not yet
  // durable, and may exist even after a failure.
  Task<Status> create_segment(SegmentPointer segment);
  Task<Result<std::shared_ptr<DiskFile>>> open_segment(SegmentPointer segment);
  // Opens the file by its name, for reads from the device.
  Task<Result<OpenedFile>> open_uncached(SegmentId id);
  // Frees the part of the file beyond segment->size.
  Task<Status> trim_segment(SegmentPointer segment);

  // Durably deletes `segments`, whose positions their log will use again.
  Task<Status> delete_segments(std::vector<SegmentPointer> segments);
  // Forgets `segments` at once, and frees or recycles each when it has no other owner.
  Future<Status> release_segments(std::vector<SegmentPointer> segments);
  // Releases all segments of `key`. `segments` is empty unless the log is loaded.
  Task<Status> remove_log(ReplicaKey key, SegmentMap segments, uint64_t stored_bytes);

  // Starts to free all spares.
  void expire_spares();
  // True until the disk's free space includes every released segment.
  [[nodiscard]] bool is_releasing() const { return release_count_ > 0 || !spares_.empty(); }

 private:
  struct ReleasedFile {
    std::string name;
    uint64_t size = 0;
    SegmentPointer segment;  // May be null.
  };
  struct Spare {
    std::string name;
    LocalTime release_time;
  };

  std::string make_spare_name();
  Future<Status> release_files(std::vector<ReleasedFile> files);
  Task<> run_release(std::vector<ReleasedFile> files, Promise<Status> finished);
  Task<Status> release_file(std::string name, uint64_t size);
  Task<> free_file(std::string name);
  Task<> retry_removal(std::string name);
  Task<> run_spare_expiry();
  void retain_file(const SegmentPointer& segment, std::shared_ptr<DiskFile> file);

  Storage& storage_;
  absl::btree_map<SegmentId, uint64_t> file_sizes_;      // Without the first segments.
  std::deque<std::weak_ptr<LogSegment>> open_segments_;  // In the order of opening.
  std::multimap<uint64_t, Spare> spares_;                // By size.
  uint64_t next_spare_number_ = 0;
  LocalTime spare_expiry_time_;
  Condition spares_expired_;
  size_t release_count_ = 0;
  TaskScope expiry_scope_;
  TaskScope release_scope_;
};

}  // namespace leasefs::data
