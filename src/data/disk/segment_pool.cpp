#include "data/disk/segment_pool.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/arithmetic.h"
#include "common/task_group.h"
#include "data/disk/storage.h"

namespace leasefs::data {
namespace {

constexpr SizeLimit kMaxSegmentSize{"segment size", 64 * kMiB, 16 * kKiB};
// A replica below this size is one file. A later segment is at most as large as the rest of its
// log, which bounds the preallocated space.
constexpr uint64_t kFirstSegmentSize = 4 * kMiB;

// Beyond this count, the segments that were opened first are closed.
constexpr SizeLimit kMaxOpenSegmentCount{"open segments", 1024, 1};
constexpr size_t kMaxRunningReleaseCount = 16;
constexpr Duration kOwnerPollInterval = 10ms;
constexpr Duration kRemovalRetryDelay = 10s;
// A smaller first segment is only unlinked, which frees its blocks a little later.
constexpr uint64_t kMinReleasedLogSize = 256 * kKiB;

// With less free space, the disk could fill up before a spare expires.
constexpr uint64_t kMinFreeBytesForSpares = 16 * kGiB;
// Spares expire after this long without a new segment, so that discards do not slow a checkpoint,
constexpr Duration kSpareIdleTime = 5s;
// and at this age.
constexpr Duration kMaxSpareAge = 1min;
constexpr Duration kExpiryPollInterval = 1s;

}  // namespace

SegmentPool::SegmentPool(Storage& storage)
    : storage_(storage), spares_expired_(storage.get_runtime()) {}

void SegmentPool::add_stored_files(const std::vector<DiskEntry>& files) {
  for (const DiskEntry& file : files) {
    if (const auto id = SegmentId::parse_file_name(file.name)) file_sizes_[*id] = file.size;
  }
}

std::vector<SegmentPointer> SegmentPool::list_segments(ReplicaKey key) const {
  std::vector<SegmentPointer> segments;
  for (auto next = file_sizes_.lower_bound({{key}});
       next != file_sizes_.end() && next->first.identity.key == key; ++next) {
    segments.push_back(std::make_shared<LogSegment>(next->first, next->second, next->second));
  }
  return segments;
}

void SegmentPool::set_file_size(LogSegment& segment, uint64_t file_size) {
  segment.file_size = file_size;
  if (const auto entry = file_sizes_.find(segment.id); entry != file_sizes_.end()) {
    entry->second = file_size;
  }
}

uint64_t SegmentPool::get_max_segment_size() const {
  const uint64_t size =
      std::max(storage_.get_capacity_bytes() / kMinSegmentsPerDisk, kMaxSegmentSize.minimum);
  return round_up(std::min(size, storage_.get_runtime().get_size_limit(kMaxSegmentSize)),
                  kBlockSize);
}

uint64_t SegmentPool::get_size_limit(SegmentId id, uint64_t stored_bytes) const {
  const uint64_t size = id.is_first() ? 0 : stored_bytes;
  return std::min(std::max(size, kFirstSegmentSize), get_max_segment_size());
}

Task<Status> SegmentPool::create_segment(SegmentPointer segment) {
  Disk& disk = storage_.get_disk();
  const std::string name = segment->id.get_file_name();
  file_sizes_[segment->id] = 0;
  spare_expiry_time_ = storage_.get_runtime().get_time() + kSpareIdleTime;
  // The largest spare of at most twice the size. The segment then ends where that file does.
  if (const auto next = spares_.upper_bound(2 * segment->size_limit); next != spares_.begin()) {
    const auto spare = spares_.extract(std::prev(next));
    segment->size_limit = std::min(round_up(spare.key(), kBlockSize), get_max_segment_size());
    if (!co_await storage_.await_operation(disk.rename_file(spare.mapped().name, name))) {
      co_await free_file(spare.mapped().name);
    }
  }
  CO_ASSIGN_OR_RETURN(OpenedFile opened,
                      co_await storage_.open_file(name, Disk::OpenMode::kCreateIfMissing));
  set_file_size(*segment, opened.size);
  retain_file(segment, std::move(opened.file));
  co_return Status();
}

Task<Result<std::shared_ptr<DiskFile>>> SegmentPool::open_segment(SegmentPointer segment) {
  if (segment->file) co_return segment->file;
  CO_ASSIGN_OR_RETURN(
      const OpenedFile opened,
      co_await storage_.open_file(segment->id.get_file_name(), Disk::OpenMode::kExisting));
  if (!segment->file) retain_file(segment, opened.file);
  co_return segment->file;
}

Task<Result<OpenedFile>> SegmentPool::open_uncached(SegmentId id) {
  return storage_.open_file(id.get_file_name(), Disk::OpenMode::kUncached);
}

Task<Status> SegmentPool::refresh_segments(ReplicaKey key) {
  for (const SegmentPointer& segment : list_segments(key)) {
    const Result<OpenedFile> opened =
        co_await storage_.open_file(segment->id.get_file_name(), Disk::OpenMode::kExisting);
    if (has_error(opened, ErrorCode::kNotFound)) {
      file_sizes_.erase(segment->id);
      continue;
    }
    CO_RETURN_IF_ERROR(opened);
    set_file_size(*segment, opened->size);
  }
  co_return Status();
}

void SegmentPool::retain_file(const SegmentPointer& segment, std::shared_ptr<DiskFile> file) {
  if (open_segments_.size() >= storage_.get_runtime().get_size_limit(kMaxOpenSegmentCount)) {
    if (const SegmentPointer oldest = open_segments_.front().lock()) oldest->file = nullptr;
    open_segments_.pop_front();
  }
  segment->file = std::move(file);
  if (!segment->id.is_first()) open_segments_.push_back(segment);
}

Task<Status> SegmentPool::trim_segment(SegmentPointer segment) {
  CO_ASSIGN_OR_RETURN(const auto file, co_await open_segment(segment));
  const uint64_t size = segment->size;
  // Not counted as an operation: it may queue behind a large removal, which is no stall.
  CO_RETURN_IF_ERROR(co_await file->truncate(size));
  set_file_size(*segment, size);
  co_return Status();
}

Task<Status> SegmentPool::delete_segments(std::vector<SegmentPointer> segments) {
  if (segments.empty()) co_return Status();
  for (const SegmentPointer& segment : segments) {
    CO_RETURN_IF_ERROR(co_await storage_.remove_file(segment->id.get_file_name()));
  }
  CO_RETURN_IF_ERROR(co_await storage_.sync_directory());
  for (const SegmentPointer& segment : segments) file_sizes_.erase(segment->id);
  co_return Status();
}

std::string SegmentPool::make_spare_name() {
  return fmt::format("{}{}{}", kSparePrefix, next_spare_number_++, kTemporarySuffix);
}

Future<Status> SegmentPool::release_segments(std::vector<SegmentPointer> segments) {
  std::vector<ReleasedFile> files;
  files.reserve(segments.size());
  for (SegmentPointer& segment : segments) {
    file_sizes_.erase(segment->id);
    files.push_back({segment->id.get_file_name(), segment->file_size, std::move(segment)});
  }
  return release_files(std::move(files));
}

Future<Status> SegmentPool::release_files(std::vector<ReleasedFile> files) {
  const Promise<Status> finished(storage_.get_runtime());
  if (files.empty()) {
    finished.set_value({});
  } else {
    release_scope_.spawn(run_release(std::move(files), finished));
  }
  return finished.get_future();
}

Task<Status> SegmentPool::remove_log(ReplicaKey key, SegmentMap segments, uint64_t stored_bytes) {
  std::vector<SegmentPointer> others = list_segments(key);
  ReleasedFile first{.size = stored_bytes, .segment = segments.empty() ? nullptr : segments.at(0)};
  for (SegmentPointer& segment : others) {
    const auto loaded = segments.find(segment->id.start);
    if (loaded != segments.end() && loaded->second->id == segment->id) segment = loaded->second;
    first.size = subtract_saturating(first.size, segment->size);
  }
  bool is_renamed = false;
  if (first.size >= kMinReleasedLogSize) {
    // A new log may take the name at once, while the readers of this one keep its file open.
    first.name = make_spare_name();
    is_renamed =
        (co_await storage_.get_disk().rename_file(key.get_log_name(), first.name)).has_value();
    std::ignore = release_files({std::move(first)});
  }
  Status status;
  if (!is_renamed) status = co_await storage_.remove_file(key.get_log_name());
  std::ignore = release_segments(std::move(others));
  co_return status;
}

Task<> SegmentPool::run_release(std::vector<ReleasedFile> files, Promise<Status> finished) {
  ++release_count_;
  TaskGroup tasks(storage_.get_runtime(), kMaxRunningReleaseCount);
  for (ReleasedFile& file : files) {
    while (file.segment.use_count() > 1) {
      co_await sleep_for(storage_.get_runtime(), kOwnerPollInterval);
    }
    file.segment = nullptr;
    co_await tasks.start_task(release_file(std::move(file.name), file.size));
  }
  const Status status = co_await tasks.finish();
  co_await storage_.refresh_space();
  --release_count_;
  finished.set_value(status);
}

// Always succeeds, so that the other files are released too.
Task<Status> SegmentPool::release_file(std::string name, uint64_t size) {
  if (size >= kFirstSegmentSize && storage_.may_keep_unused_blocks() &&
      storage_.get_free_bytes() >= kMinFreeBytesForSpares) {
    std::string spare_name = make_spare_name();
    // Without the sync, a crash could leave overwritten blocks under the old name.
    if (co_await storage_.get_disk().rename_file(name, spare_name) &&
        co_await storage_.sync_directory()) {
      const LocalTime now = storage_.get_runtime().get_time();
      spares_.emplace(size, Spare{std::move(spare_name), now});
      spare_expiry_time_ = now + kSpareIdleTime;
      if (expiry_scope_.get_task_count() == 0) expiry_scope_.spawn(run_spare_expiry());
      co_return Status();
    }
    co_await free_file(std::move(spare_name));
  }
  co_await free_file(name);
  co_return Status();
}

Task<> SegmentPool::free_file(std::string name) {
  // Unlike an unlink, a truncation has freed the blocks when it completes.
  if (const auto opened = co_await storage_.get_disk().open_file(name, Disk::OpenMode::kExisting)) {
    std::ignore = co_await opened->file->truncate(0);
  }
  if (const Status status = co_await storage_.remove_file(name); !status) {
    spdlog::error("cannot remove {}: {}", name, status.error().message);
    release_scope_.spawn(retry_removal(std::move(name)));
  }
}

// The name is never used again, and no replica accounts for the file any more.
Task<> SegmentPool::retry_removal(std::string name) {
  do {
    co_await sleep_for(storage_.get_runtime(), kRemovalRetryDelay);
  } while (!co_await storage_.remove_file(name));
}

void SegmentPool::expire_spares() {
  spare_expiry_time_ = storage_.get_runtime().get_time();
  spares_expired_.notify_all();
}

Task<> SegmentPool::run_spare_expiry() {
  while (!spares_.empty()) {
    const LocalTime now = storage_.get_runtime().get_time();
    const bool have_all_expired =
        now >= spare_expiry_time_ || storage_.get_free_bytes() < kMinFreeBytesForSpares;
    const auto expired = std::ranges::find_if(spares_, [&](const auto& entry) {
      return have_all_expired || now - entry.second.release_time >= kMaxSpareAge;
    });
    if (expired == spares_.end()) {
      co_await spares_expired_.wait(kExpiryPollInterval);
      continue;
    }
    ++release_count_;
    std::string name = std::move(spares_.extract(expired).mapped().name);
    co_await free_file(std::move(name));
    co_await storage_.refresh_space();
    --release_count_;
  }
}

}  // namespace leasefs::data
