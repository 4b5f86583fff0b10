#include "data/disk/real_disk.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/spdlog.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/statvfs.h>
#include <unistd.h>

#include <algorithm>
#include <asio/post.hpp>
#include <asio/thread_pool.hpp>
#include <climits>
#include <fstream>

#include "common/buffer_alignment.h"
#include "common/io_vectors.h"
#include "data/disk/io_ring.h"

namespace leasefs::data {
namespace {

constexpr size_t kTransferThreadCount = 32;

// A device number is unique within one run of one kernel.
std::string get_file_system_id(dev_t device) {
  static const std::string boot_id = [] {
    std::string text;
    std::ifstream("/proc/sys/kernel/random/boot_id") >> text;
    return text;
  }();
  return boot_id.empty() ? boot_id : fmt::format("{}:{}", boot_id, device);
}

// Reads, writes and syncs use the ring, if the kernel permits one. Other calls block, on threads.
struct DiskWorkers {
  RealRuntime& runtime;
  std::unique_ptr<IoRing> ring;
  bool is_in_memory = false;  // The directory is on tmpfs, where a sync has no effect.
  asio::thread_pool metadata_threads{2};
  // Freeing the blocks of a large file can take seconds, and must not delay an open.
  asio::thread_pool reclaim_thread{1};
  // A check of the directory must not wait for a busy journal, as the other calls may.
  asio::thread_pool status_thread{1};
  asio::thread_pool transfer_threads{ring ? 0 : kTransferThreadCount};

  void submit_operation(std::unique_ptr<IoRing::Operation> operation) {
    if (ring) return ring->submit_operation(std::move(operation));
    asio::post(transfer_threads, [this, operation = std::move(operation)]() mutable {
      ssize_t size = 0;
      do {
        size = TEMP_FAILURE_RETRY(operation->run_system_call());
      } while (!operation->handle_completion(size < 0 ? -errno : static_cast<int>(size)));
      runtime.run_locked([&] { std::exchange(operation, nullptr)->deliver_result(); });
    });
  }

  template <typename Function, typename T = std::invoke_result_t<Function>>
  Future<T> run_blocking(asio::thread_pool& pool, Function function) {
    Promise<T> promise(runtime);
    Future<T> future = promise.get_future();
    asio::post(
        pool, [this, promise = std::move(promise), function = std::move(function)]() mutable {
          T result = function();
          runtime.run_locked([&] { Promise<T>(std::move(promise)).set_value(std::move(result)); });
        });
    return future;
  }
};

// A device may report a medium error as ENODATA, and a network file system a lost server as
// ETIMEDOUT or ESTALE. Only the errors of a name, of a setting or of a limit keep their codes.
tl::unexpected<Error> make_disk_error(int error_number, std::string_view operation) {
  constexpr std::array kKeptErrorNumbers = {ENOSPC, EDQUOT, ENOENT, EEXIST,       ENOTDIR,   EISDIR,
                                            EACCES, EPERM,  ELOOP,  ENAMETOOLONG, EOPNOTSUPP};
  tl::unexpected<Error> error = make_system_error(error_number, operation);
  if (error_number == EMFILE || error_number == ENFILE) {
    error.value().code = ErrorCode::kRetryLater;
  } else if (std::ranges::count(kKeptErrorNumbers, error_number) == 0) {
    error.value().code = ErrorCode::kIo;
  }
  return error;
}

Status check_call(int result, std::string_view operation, const std::string& name) {
  if (result >= 0) return {};
  const int error_number = errno;
  return make_disk_error(error_number, fmt::format("cannot {} {}", operation, name));
}

// The descriptors of one open file, kept open by its running operations.
struct Descriptors {
  Descriptors(std::weak_ptr<DiskWorkers> disk_workers, std::string file_name)
      : workers(std::move(disk_workers)), name(std::move(file_name)) {}
  Descriptors(const Descriptors&) = delete;
  ~Descriptors() {
    auto close_descriptors = [descriptors = std::array{buffered, direct}] {
      for (const int descriptor : descriptors) {
        if (descriptor >= 0) close(descriptor);
      }
    };
    // The last close of a removed file frees its blocks.
    if (const auto owner = workers.lock()) {
      asio::post(owner->reclaim_thread, close_descriptors);
    } else {
      close_descriptors();
    }
  }

  [[nodiscard]] int get_write_descriptor() const { return direct >= 0 ? direct : buffered; }

  std::weak_ptr<DiskWorkers> workers;
  std::string name;
  int buffered = -1;
  int direct = -1;
  bool is_uncached = false;  // `buffered` has O_DIRECT.
};

template <typename T>
class FileOperation : public IoRing::Operation {
 public:
  FileOperation(std::shared_ptr<const Descriptors> file, Promise<Result<T>> promise)
      : file_(std::move(file)), promise_(std::move(promise)) {}

  void deliver_result() final { promise_.set_value(std::move(result_)); }

 protected:
  [[nodiscard]] const Descriptors& get_file() const { return *file_; }
  bool complete_with(Result<T> result) {
    result_ = std::move(result);
    return true;
  }
  bool fail_with(int error_number, std::string_view operation) {
    auto error = make_disk_error(error_number, fmt::format("cannot {} {}", operation, file_->name));
    // An open file has no name or permission to blame.
    if (error.value().code != ErrorCode::kNoSpace) error.value().code = ErrorCode::kIo;
    return complete_with(std::move(error));
  }

 private:
  std::shared_ptr<const Descriptors> file_;
  Promise<Result<T>> promise_;
  Result<T> result_;
};

class WriteOperation final : public FileOperation<void> {
 public:
  WriteOperation(std::shared_ptr<const Descriptors> file, Promise<Status> promise, uint64_t offset,
                 BufferList buffers)
      : FileOperation(std::move(file), std::move(promise)),
        offset_(offset),
        buffers_(std::move(buffers)) {}

  void prepare_entry(io_uring_sqe& entry) override {
    prepare_vectors();
    io_uring_prep_writev(&entry, get_file().get_write_descriptor(), remaining_.data(),
                         std::min<size_t>(remaining_.size(), IOV_MAX), offset_);
  }
  ssize_t run_system_call() override {
    prepare_vectors();
    return pwritev(get_file().get_write_descriptor(), remaining_.data(),
                   std::min<size_t>(remaining_.size(), IOV_MAX), offset_);
  }

  bool handle_completion(int result) override {
    if (result < 0) return fail_with(-result, "write");
    offset_ += result;
    remaining_ = remaining_.subspan(advance_vectors(remaining_, result));
    if (remaining_.empty()) {
      buffers_.clear();
      aligned_buffers_.clear();
      return complete_with({});
    }
    if (result == 0) return fail_with(EIO, "write");
    return false;
  }

 private:
  // Not in the constructor, which runs under the runtime's mutex.
  void prepare_vectors() {
    if (!vectors_.empty()) return;
    const bool is_direct = get_file().direct >= 0;
    if (is_direct) aligned_buffers_ = align_buffers(buffers_);
    vectors_.reserve(buffers_.size());
    for (const Buffer& buffer : is_direct ? aligned_buffers_ : buffers_)
      vectors_.push_back({buffer.data(), buffer.size()});
    remaining_ = vectors_;
  }

  uint64_t offset_;
  BufferList buffers_;  // Kept beside their copies, so that they count against the receive budget.
  BufferList aligned_buffers_;
  std::vector<iovec> vectors_;
  std::span<iovec> remaining_;
};

class ReadOperation final : public FileOperation<Buffer> {
 public:
  ReadOperation(std::shared_ptr<const Descriptors> file, Promise<Result<Buffer>> promise,
                uint64_t offset, size_t length)
      : FileOperation(std::move(file), std::move(promise)),
        alignment_(get_file().is_uncached ? kBlockSize : 1),
        head_size_(offset % alignment_),
        length_(length),
        offset_(offset - head_size_),
        buffer_(Buffer::allocate(round_up(head_size_ + length, alignment_))) {}

  void prepare_entry(io_uring_sqe& entry) override {
    io_uring_prep_read(&entry, get_file().buffered, buffer_.data() + read_size_,
                       buffer_.size() - read_size_, offset_ + read_size_);
  }
  ssize_t run_system_call() override {
    return pread(get_file().buffered, buffer_.data() + read_size_, buffer_.size() - read_size_,
                 offset_ + read_size_);
  }

  bool handle_completion(int result) override {
    if (result < 0) return fail_with(-result, "read");
    read_size_ += result;
    if (result > 0 && read_size_ < buffer_.size() && read_size_ % alignment_ == 0) return false;
    buffer_.resize(std::clamp(read_size_, head_size_, head_size_ + length_));
    if (head_size_ > 0) buffer_ = buffer_.get_slice(head_size_, buffer_.size() - head_size_);
    return complete_with(std::move(buffer_));
  }

 private:
  size_t alignment_;
  size_t head_size_;  // Read only for alignment.
  size_t length_;
  uint64_t offset_;
  Buffer buffer_;
  size_t read_size_ = 0;
};

class SyncOperation final : public FileOperation<void> {
 public:
  using FileOperation::FileOperation;

  void prepare_entry(io_uring_sqe& entry) override {
    io_uring_prep_fsync(&entry, get_file().get_write_descriptor(), IORING_FSYNC_DATASYNC);
  }
  ssize_t run_system_call() override { return fdatasync(get_file().get_write_descriptor()); }
  bool handle_completion(int result) override {
    return result < 0 ? fail_with(-result, "sync") : complete_with({});
  }
};

class PrefetchOperation final : public FileOperation<void> {
 public:
  PrefetchOperation(std::shared_ptr<const Descriptors> file, Promise<Status> promise,
                    uint64_t offset, size_t length)
      : FileOperation(std::move(file), std::move(promise)), offset_(offset), length_(length) {}

  void prepare_entry(io_uring_sqe& entry) override {
    io_uring_prep_fadvise(&entry, get_file().buffered, offset_, length_, POSIX_FADV_WILLNEED);
  }
  ssize_t run_system_call() override {
    errno = posix_fadvise(get_file().buffered, offset_, length_, POSIX_FADV_WILLNEED);
    return errno == 0 ? 0 : -1;
  }
  bool handle_completion(int result) override {
    return result < 0 ? fail_with(-result, "prefetch") : complete_with({});
  }

 private:
  uint64_t offset_;
  size_t length_;
};

class RealFile final : public DiskFile {
 public:
  RealFile(DiskWorkers& workers, std::shared_ptr<const Descriptors> file)
      : workers_(workers), file_(std::move(file)) {}

  Future<Status> write(uint64_t offset, BufferList buffers) override {
    return submit_operation<WriteOperation, void>(offset, std::move(buffers));
  }
  Future<Result<Buffer>> read(uint64_t offset, size_t length) override {
    return submit_operation<ReadOperation, Buffer>(offset, length);
  }
  Future<Status> prefetch(uint64_t offset, size_t length) override {
    return submit_operation<PrefetchOperation, void>(offset, length);
  }
  Future<Status> sync() override {
    return workers_.is_in_memory ? skip_operation() : submit_operation<SyncOperation, void>();
  }

  Future<Status> truncate(uint64_t size) override {
    return workers_.run_blocking(workers_.reclaim_thread, [file = file_, size] {
      return check_call(ftruncate(file->buffered, size), "truncate", file->name);
    });
  }
  Future<Status> allocate(uint64_t offset, uint64_t length) override {
    // On tmpfs it would take longer than the writes, and block them. See journal/memory-speed.md.
    if (workers_.is_in_memory) return skip_operation();
    return workers_.run_blocking(workers_.metadata_threads, [file = file_, offset, length] {
      return check_call(fallocate(file->buffered, 0, offset, length), "allocate space in",
                        file->name);
    });
  }

 private:
  Future<Status> skip_operation() {
    const Promise<Status> promise(workers_.runtime);
    promise.set_value({});
    return promise.get_future();
  }
  template <typename Operation, typename T, typename... Arguments>
  Future<Result<T>> submit_operation(Arguments&&... arguments) {
    Promise<Result<T>> promise(workers_.runtime);
    workers_.submit_operation(
        std::make_unique<Operation>(file_, promise, std::forward<Arguments>(arguments)...));
    return promise.get_future();
  }

  DiskWorkers& workers_;
  std::shared_ptr<const Descriptors> file_;
};

class RealDisk final : public Disk {
 public:
  RealDisk(std::shared_ptr<DiskWorkers> workers, std::shared_ptr<const Descriptors> directory,
           RealDiskOptions options)
      : workers_(std::move(workers)),
        directory_(std::move(directory)),
        options_(std::move(options)),
        directory_file_(*workers_, directory_) {}
  ~RealDisk() override {
    workers_->metadata_threads.join();
    workers_->status_thread.join();
    workers_->transfer_threads.join();
    workers_->ring.reset();
    workers_->reclaim_thread.join();
  }

  Future<Result<OpenedFile>> open_file(std::string name, OpenMode mode) override {
    return workers_->run_blocking(workers_->metadata_threads,
                                  [this, name, mode] { return open_descriptors(name, mode); });
  }

  Future<Status> remove_file(std::string name) override {
    return workers_->run_blocking(workers_->metadata_threads, [this, name] {
      // An open descriptor moves the cost of freeing the blocks to the reclaim thread.
      Descriptors file(workers_, name);
      file.buffered = openat(directory_->buffered, name.c_str(), O_RDONLY | O_CLOEXEC);
      return check_call(unlinkat(directory_->buffered, name.c_str(), 0), "remove", name);
    });
  }

  Future<Status> rename_file(std::string old_name, std::string new_name) override {
    return workers_->run_blocking(workers_->metadata_threads, [this, old_name, new_name] {
      return check_call(
          renameat(directory_->buffered, old_name.c_str(), directory_->buffered, new_name.c_str()),
          "rename", old_name);
    });
  }

  Future<Status> sync_directory() override { return directory_file_.sync(); }

  Future<Result<std::vector<DiskEntry>>> list_files() override {
    return workers_->run_blocking(workers_->metadata_threads, [this] { return read_directory(); });
  }

  Future<Result<DiskSpace>> get_space() override {
    return workers_->run_blocking(workers_->status_thread, [this]() -> Result<DiskSpace> {
      struct statvfs status{};
      RETURN_IF_ERROR(
          check_call(fstatvfs(directory_->buffered, &status), "measure", directory_->name));
      struct stat directory{};
      RETURN_IF_ERROR(
          check_call(fstat(directory_->buffered, &directory), "stat", directory_->name));
      struct stat current{};
      const bool is_unlinked =
          stat(options_.directory.c_str(), &current) == 0
              ? current.st_dev != directory.st_dev || current.st_ino != directory.st_ino
              : errno == ENOENT;
      return DiskSpace{status.f_blocks * status.f_frsize,
                       status.f_bavail * status.f_frsize,
                       get_file_system_id(directory.st_dev),
                       is_unlinked,
                       status.f_files,
                       status.f_favail};
    });
  }

 private:
  [[nodiscard]] Result<OpenedFile> open_descriptors(const std::string& name, OpenMode mode) const {
    auto file = std::make_shared<Descriptors>(workers_, name);
    const int create_flag = mode == OpenMode::kCreateIfMissing ? O_CREAT : 0;
    file->buffered =
        openat(directory_->buffered, name.c_str(), O_RDWR | O_CLOEXEC | create_flag, 0600);
    RETURN_IF_ERROR(check_call(file->buffered, "open", name));
    if (mode == OpenMode::kUncached) {
      file->is_uncached = fcntl(file->buffered, F_SETFL, O_DIRECT) == 0;
      // The file system has no direct I/O.
      if (!file->is_uncached) posix_fadvise(file->buffered, 0, 0, POSIX_FADV_DONTNEED);
    } else if (options_.use_direct_writes && !workers_->is_in_memory) {
      file->direct = openat(directory_->buffered, name.c_str(), O_WRONLY | O_CLOEXEC | O_DIRECT);
      // EINVAL: the file system has no direct I/O.
      if (file->direct < 0 && errno != EINVAL) return make_disk_error(errno, "cannot open " + name);
    }
    // Kernel read-ahead would cache preallocated blocks while direct writes are filling them.
    posix_fadvise(file->buffered, 0, 0, POSIX_FADV_RANDOM);
    struct stat status{};
    RETURN_IF_ERROR(check_call(fstat(file->buffered, &status), "stat", name));
    return OpenedFile{std::make_shared<RealFile>(*workers_, file),
                      static_cast<uint64_t>(status.st_size)};
  }

  [[nodiscard]] Result<std::vector<DiskEntry>> read_directory() const {
    std::vector<DiskEntry> entries;
    std::error_code error;
    for (std::filesystem::directory_iterator entry(options_.directory, error), end;
         !error && entry != end; entry.increment(error)) {
      struct stat file{};
      const Status status = check_call(stat(entry->path().c_str(), &file), "stat", entry->path());
      if (status ? S_ISREG(file.st_mode) : !has_error(status, ErrorCode::kNotFound)) {
        entries.push_back({entry->path().filename(), static_cast<uint64_t>(file.st_size), status});
      }
    }
    if (error) return make_disk_error(error.value(), "cannot list " + directory_->name);
    std::ranges::sort(entries, {}, &DiskEntry::name);
    return entries;
  }

  std::shared_ptr<DiskWorkers> workers_;
  std::shared_ptr<const Descriptors> directory_;
  RealDiskOptions options_;
  RealFile directory_file_;
};

}  // namespace

Result<std::unique_ptr<Disk>> open_real_disk(RealRuntime& runtime, const RealDiskOptions& options) {
  auto directory = std::make_shared<Descriptors>(std::weak_ptr<DiskWorkers>(), options.directory);
  std::error_code error;
  std::filesystem::create_directories(options.directory, error);
  if (error) return make_system_error(error.value(), "cannot create " + directory->name);
  directory->buffered = open(options.directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC);
  RETURN_IF_ERROR(check_call(directory->buffered, "open", directory->name));
  if (flock(directory->buffered, LOCK_EX | LOCK_NB) != 0) {
    return make_error(ErrorCode::kExists,
                      "another data server, or another entry of data_dir, is using {}",
                      directory->name);
  }
  struct statfs file_system{};
  const bool is_in_memory =
      fstatfs(directory->buffered, &file_system) == 0 && file_system.f_type == TMPFS_MAGIC;
  // A directory that was just created, copied or restored may exist only in the page cache.
  RETURN_IF_ERROR(check_call(syncfs(directory->buffered), "sync", directory->name));

  auto ring = IoRing::create(runtime);
  if (!ring) spdlog::info("{}; disk I/O runs on threads", ring.error().message);
  return std::make_unique<RealDisk>(
      std::make_shared<DiskWorkers>(runtime, std::move(ring).value_or(nullptr), is_in_memory),
      std::move(directory), options);
}

}  // namespace leasefs::data
