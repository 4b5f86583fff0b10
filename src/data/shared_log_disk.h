// Performance prototype of one log per server. All replica logs append to one file and share its
// preallocation and syncs. The map is only in memory, and space is never reclaimed.
#pragma once

#include <cstring>
#include <map>

#include "common/disk.h"
#include "common/units.h"

namespace leasefs::data {

class SharedLogDisk final : public Disk {
 public:
  SharedLogDisk(Runtime& runtime, std::unique_ptr<Disk> disk)
      : runtime_(runtime), disk_(std::move(disk)), resize_mutex_(runtime, 1) {}

  Future<Result<OpenedFile>> open_file(std::string name, OpenMode mode) override {
    if (!name.ends_with(".log")) return disk_->open_file(name, mode);
    return start_task(open_log(name));
  }
  Future<Status> remove_file(std::string name) override {
    return logs_.erase(name) > 0 ? make_success() : disk_->remove_file(name);
  }
  Future<Status> rename_file(std::string old_name, std::string new_name) override {
    return disk_->rename_file(old_name, new_name);
  }
  Future<Status> sync_directory() override {
    return logs_.empty() ? disk_->sync_directory() : make_success();
  }
  Future<Result<std::vector<DiskEntry>>> list_files() override { return disk_->list_files(); }
  Future<Result<DiskSpace>> get_space() override { return disk_->get_space(); }

 private:
  struct Log final : DiskFile {
    explicit Log(SharedLogDisk& owner) : disk(owner) {}
    Future<Status> write(uint64_t offset, BufferList buffers) override {
      const uint64_t length = get_total_size(buffers);
      extents[offset] = {disk.size_, length};
      size = std::max(size, offset + length);
      disk.size_ += length;
      return disk.start_task(disk.write_blocks(disk.size_ - length, std::move(buffers)));
    }
    Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
      return disk.start_task(read_extents(offset, std::min(offset + length, size)));
    }
    Future<Status> sync() override {
      Future<Status> future = disk.sync_requests_.emplace_back(disk.runtime_).get_future();
      if (!std::exchange(disk.is_syncing_, true)) disk.scope_.spawn(disk.run_syncs());
      return future;
    }
    Future<Status> truncate(uint64_t) override { return disk.make_success(); }
    Future<Status> allocate(uint64_t, uint64_t) override { return disk.make_success(); }

    Task<Result<Buffer>> read_extents(uint64_t offset, uint64_t end) {
      BufferList parts;
      while (offset < end) {
        const auto [start, extent] = *std::prev(extents.upper_bound(offset));
        uint64_t length = std::min(end, start + extent.second) - offset;
        if (const auto next = extents.upper_bound(offset); next != extents.end()) {
          length = std::min(end, next->first) - offset;
        }
        CO_ASSIGN_OR_RETURN(Buffer part,
                            co_await disk.file_->read(extent.first + offset - start, length));
        parts.push_back(std::move(part));
        offset += length;
      }
      co_return parts.size() == 1 ? parts.front() : concatenate_buffers(parts);
    }

    SharedLogDisk& disk;
    std::map<uint64_t, std::pair<uint64_t, uint64_t>> extents;  // Position and length by offset.
    uint64_t size = 0;
  };

  template <typename T>
  static Task<> forward_result(Task<T> task, Promise<T> promise) {
    promise.set_value(co_await task);
  }
  template <typename T>
  Future<T> start_task(Task<T> task) {
    Promise<T> promise(runtime_);
    scope_.spawn(forward_result(std::move(task), promise));
    return promise.get_future();
  }
  Future<Status> make_success() {
    Promise<Status> promise(runtime_);
    promise.set_value({});
    return promise.get_future();
  }

  Task<Result<OpenedFile>> open_log(std::string name) {
    if (!file_) {
      CO_ASSIGN_OR_RETURN(auto opened,
                          co_await disk_->open_file("shared", OpenMode::kCreateIfMissing));
      if (!file_) file_ = opened.file;
    }
    auto& log = logs_[name];
    if (!log) log = std::make_shared<Log>(*this);
    co_return OpenedFile{log, log->size};
  }
  Task<Status> write_blocks(uint64_t position, BufferList buffers) {
    if (size_ > allocated_size_) {
      const auto permit = co_await resize_mutex_.acquire();
      if (size_ > allocated_size_) {
        const uint64_t end = round_up(size_ + std::max(16 * kMiB, size_ / 4), kMiB);
        CO_RETURN_IF_ERROR(co_await file_->allocate(allocated_size_, end - allocated_size_));
        allocated_size_ = end;
      }
    }
    co_return co_await file_->write(position, std::move(buffers));
  }
  Task<> run_syncs() {
    while (!sync_requests_.empty()) {
      const auto requests = std::exchange(sync_requests_, {});
      const Status status = co_await file_->sync();
      for (const Promise<Status>& request : requests) request.set_value(status);
    }
    is_syncing_ = false;
  }

  Runtime& runtime_;
  std::unique_ptr<Disk> disk_;
  std::shared_ptr<DiskFile> file_;
  std::map<std::string, std::shared_ptr<Log>> logs_;
  uint64_t size_ = 0;
  uint64_t allocated_size_ = 0;
  Semaphore resize_mutex_;
  std::vector<Promise<Status>> sync_requests_;
  bool is_syncing_ = false;
  TaskScope scope_;
};

}  // namespace leasefs::data
