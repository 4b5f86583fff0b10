#include "preload/bypass.h"

#include <fcntl.h>
#include <linux/magic.h>
#include <spdlog/cfg/env.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statfs.h>
#include <sys/sysmacros.h>

#include "preload/delegation_table.h"
#include "preload/private_descriptors.h"
#include "preload/traffic_counters.h"

namespace leasefs::preload {
namespace {

// A delegation costs a lease and a layout, so a file gets one only after this much traffic.
constexpr uint64_t kDefaultThreshold = 4 * kMiB;
// Once the process has its lease, a delegation costs only an open and a close.
constexpr uint64_t kThresholdDivisorWithLease = 16;
constexpr const char* kThresholdVariable = "LEASEFS_PRELOAD_THRESHOLD";
constexpr size_t kMaxCallSize = 0x7ffff000;  // The kernel shortens longer calls.

constinit TrafficCounters traffic_counters;
constinit std::atomic<DelegationTable*> started_table = nullptr;
// The process that started the table. Its children have the memory but not the threads.
constinit std::atomic<pid_t> table_process_id = 0;
constinit thread_local bool is_inside_library = false;

// Marks the library's own calls, and those of a signal handler that interrupts it, so that they go
// straight to the kernel.
class LibraryScope {
 public:
  LibraryScope() : is_nested_(std::exchange(is_inside_library, true)) {
    pthread_setcancelstate(PTHREAD_CANCEL_DISABLE, &cancel_state_);
  }
  LibraryScope(const LibraryScope&) = delete;
  ~LibraryScope() {
    pthread_setcancelstate(cancel_state_, nullptr);
    is_inside_library = is_nested_;
    errno = error_number_;
  }

  [[nodiscard]] bool is_nested() const { return is_nested_; }
  void set_error(const Error& error) { error_number_ = convert_to_errno(error.code); }

 private:
  bool is_nested_;
  int cancel_state_ = 0;
  int error_number_ = errno;
};

uint64_t read_threshold() {
  const char* text = std::getenv(kThresholdVariable);
  if (text == nullptr) return kDefaultThreshold;
  const Result<uint64_t> threshold = parse_size(text);
  if (!threshold) {
    fmt::print(stderr, "leasefs: ignoring {}: {}\n", kThresholdVariable, threshold.error().message);
  }
  return threshold.value_or(kDefaultThreshold);
}

// The default logger would write to the program's standard output.
void configure_logging() {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>(
      "leasefs", std::make_shared<spdlog::sinks::stderr_sink_mt>()));
  spdlog::default_logger()->set_level(spdlog::level::err);
  spdlog::cfg::load_env_levels();
}

DelegationTable* find_table() {
  DelegationTable* table = started_table;
  return table != nullptr && table_process_id == getpid() ? table : nullptr;
}

// Returns null while another thread starts the table, and in the children of its process.
DelegationTable* find_or_start_table() {
  pid_t no_process = 0;
  if (table_process_id.compare_exchange_strong(no_process, getpid())) {
    configure_logging();
    pthread_atfork(nullptr, nullptr, close_private_descriptors);
    std::ignore = std::atexit([] { stop_bypass(); });
    std::ignore = std::at_quick_exit([] { stop_bypass(); });
    started_table = new DelegationTable;
  }
  return find_table();
}

// Returns nothing unless `descriptor` may be a regular file on a mount. Sends no FUSE request.
// Asking the kernel on every call costs less than a microsecond, and unlike a table of descriptors
// it stays right when the program closes one in a way that cannot be intercepted.
std::optional<InodeKey> identify_inode(int descriptor, uint64_t* kernel_size = nullptr) {
  struct statx status{};
  if (descriptor < 0 ||
      statx(descriptor, "", AT_EMPTY_PATH | AT_STATX_DONT_SYNC, STATX_TYPE | STATX_INO | STATX_SIZE,
            &status) != 0 ||
      !S_ISREG(status.stx_mode) || status.stx_dev_major != 0) {
    return std::nullopt;
  }
  if (kernel_size != nullptr) *kernel_size = status.stx_size;
  return InodeKey{makedev(status.stx_dev_major, status.stx_dev_minor), status.stx_ino};
}

// Returns nothing for the descriptors whose I/O is left to the mount.
std::optional<FileKey> identify_file(int descriptor, uint64_t* kernel_size = nullptr) {
  const std::optional<InodeKey> inode = identify_inode(descriptor, kernel_size);
  if (!inode) return std::nullopt;
  const int flags = fcntl(descriptor, F_GETFL);
  if (flags < 0 || (flags & (O_APPEND | O_DSYNC | O_PATH)) != 0) return std::nullopt;
  return FileKey{*inode, flags & O_ACCMODE};
}

bool is_on_fuse(int descriptor) {
  struct statfs status{};
  return fstatfs(descriptor, &status) == 0 && status.f_type == FUSE_SUPER_MAGIC;
}

// Sets `byte_count`. Returns false for the calls that the kernel refuses, shortens or ignores.
bool validate_transfer(Transfer& transfer, int access_mode) {
  if (access_mode != O_RDWR && access_mode != (transfer.is_write ? O_WRONLY : O_RDONLY))
    return false;
  if (transfer.buffers.size() > IOV_MAX || transfer.buffers.data() == nullptr) return false;
  for (const iovec& buffer : transfer.buffers) {
    if (buffer.iov_base == nullptr || buffer.iov_len > kMaxCallSize) return false;
    transfer.byte_count += buffer.iov_len;
  }
  return transfer.byte_count > 0 && transfer.byte_count <= kMaxCallSize &&
         static_cast<uint64_t>(transfer.offset.value_or(0)) < kMaxFileSize - kMaxCallSize;
}

std::shared_ptr<DelegatedFile> find_delegated_file(const FileKey& key) {
  DelegationTable* table = find_table();
  return table != nullptr ? table->find_file(key) : nullptr;
}

std::shared_ptr<DelegatedFile> acquire_if_busy(const Transfer& transfer, const FileKey& key) {
  static const uint64_t first_threshold = read_threshold();
  const uint64_t threshold =
      first_threshold / (started_table == nullptr ? 1 : kThresholdDivisorWithLease);
  if (!traffic_counters.add_call(key.inode, transfer.byte_count, threshold)) return nullptr;
  if (!is_on_fuse(transfer.descriptor)) return nullptr;
  DelegationTable* table = find_or_start_table();
  return table != nullptr ? table->acquire_file(transfer.descriptor, key) : nullptr;
}

}  // namespace

std::optional<ssize_t> try_transfer(Transfer transfer) {
  LibraryScope scope;
  if (scope.is_nested() || is_private_descriptor(transfer.descriptor)) return std::nullopt;
  uint64_t kernel_size = 0;
  const std::optional<FileKey> key = identify_file(transfer.descriptor, &kernel_size);
  if (!key || !validate_transfer(transfer, key->access_mode)) return std::nullopt;
  std::shared_ptr<DelegatedFile> file = find_delegated_file(*key);
  if (!file) file = acquire_if_busy(transfer, *key);
  const std::optional<Result<size_t>> result = file ? file->run_transfer(transfer) : std::nullopt;
  if (!result) return std::nullopt;
  if (!*result) {
    scope.set_error(result->error());
    return -1;
  }
  if (transfer.is_write) {
    file->announce_write(transfer.descriptor, *transfer.offset + **result, kernel_size);
  }
  return **result;
}

void prepare_sync(int descriptor) {
  const LibraryScope scope;
  const std::optional<FileKey> key = scope.is_nested() ? std::nullopt : identify_file(descriptor);
  if (!key || key->access_mode == O_RDONLY) return;
  // The mount's own command reports a failure.
  if (const auto file = find_delegated_file(*key)) std::ignore = file->sync();
}

void prepare_mapping(int descriptor) {
  const LibraryScope scope;
  const std::optional<InodeKey> inode =
      scope.is_nested() ? std::nullopt : identify_inode(descriptor);
  if (!inode) return;
  traffic_counters.exclude_inode(*inode);
  if (DelegationTable* table = find_table()) table->close_inode(*inode);
}

bool stop_bypass() {
  LibraryScope scope;
  DelegationTable* table = scope.is_nested() ? nullptr : find_table();
  const Status status = table != nullptr ? table->stop() : Status();
  if (!status) scope.set_error(status.error());
  return status.has_value();
}

}  // namespace leasefs::preload
