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
#include "preload/signal_deferral.h"
#include "preload/traffic_counters.h"

namespace leasefs::preload {
namespace {

// A delegation costs a lease and a layout, so a file gets one only after this much traffic.
constexpr uint64_t kDefaultThreshold = 4 * kMiB;
// Once the process has its lease, a delegation costs only an open and a close.
constexpr uint64_t kThresholdDivisorWithLease = 16;
// An fsync() through FUSE blocks the other writers of the machine, so it counts as traffic too.
constexpr uint64_t kSyncsPerThreshold = 8;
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
    signal_deferral_.reset();
    errno = error_number_;
  }

  [[nodiscard]] bool is_nested() const { return is_nested_; }
  void set_errno(int error_number) { error_number_ = error_number; }
  void defer_signals() {
    if (!signal_deferral_) signal_deferral_.emplace();
  }

 private:
  bool is_nested_;
  int cancel_state_ = 0;
  int error_number_ = errno;
  std::optional<SignalDeferral> signal_deferral_;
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

DelegationTable* find_table(LibraryScope& scope) {
  DelegationTable* table = started_table;
  if (table == nullptr || table_process_id != getpid()) return nullptr;
  scope.defer_signals();
  return table;
}

// Returns null while another thread starts the table, and in the children of its process.
DelegationTable* find_or_start_table(LibraryScope& scope) {
  pid_t no_process = 0;
  if (table_process_id.compare_exchange_strong(no_process, getpid())) {
    configure_logging();
    pthread_atfork(nullptr, nullptr, close_private_descriptors);
    std::ignore = std::atexit([] { stop_bypass(); });
    std::ignore = std::at_quick_exit([] { stop_bypass(); });
    started_table = new DelegationTable;
  }
  return find_table(scope);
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
  const int access_mode = flags & O_ACCMODE;
  return FileKey{*inode, access_mode, access_mode == O_RDONLY ? -1 : descriptor};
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

uint64_t get_threshold() {
  static const uint64_t first_threshold = read_threshold();
  return first_threshold / (started_table == nullptr ? 1 : kThresholdDivisorWithLease);
}

// Counts `transfer`, and returns true if its file should get a delegation now.
bool count_traffic(const Transfer& transfer, const FileKey& key) {
  return traffic_counters.add_call(key.inode, transfer.byte_count, get_threshold()) &&
         is_on_fuse(transfer.descriptor);
}

// Returns the byte count, or the negated errno.
ssize_t transfer_at(DelegatedFile& file, const Transfer& transfer, off_t offset,
                    uint64_t kernel_size) {
  const std::optional<Result<size_t>> result = file.transfer_at(transfer, offset);
  if (!result) {  // The delegation has just been recalled.
    const ssize_t byte_count =
        (transfer.is_write ? pwritev : preadv)(transfer.descriptor, transfer.buffers.data(),
                                               static_cast<int>(transfer.buffers.size()), offset);
    return byte_count < 0 ? -errno : byte_count;
  }
  if (!*result) return -convert_to_errno(result->error().code);
  if (transfer.is_write) file.announce_write(transfer.descriptor, offset + **result, kernel_size);
  return static_cast<ssize_t>(**result);
}

// Like transfer_at(). Returns nothing if the call is left to the mount.
std::optional<ssize_t> run_transfer(DelegatedFile& file, const Transfer& transfer,
                                    uint64_t kernel_size) {
  if (!file.is_usable()) return std::nullopt;
  if (transfer.offset) return transfer_at(file, transfer, *transfer.offset, kernel_size);
  // The offset stays in the kernel, where dup() and fork() share it. The seek reserves the range.
  // It must hold no lock of `file`: it waits for a write() through FUSE, which waits for a recall.
  const auto byte_count = static_cast<off_t>(transfer.byte_count);
  const off_t end = lseek(transfer.descriptor, byte_count, SEEK_CUR);
  if (end < 0) return std::nullopt;
  const ssize_t result = transfer_at(file, transfer, end - byte_count, kernel_size);
  const off_t unused_count = byte_count - std::max<ssize_t>(result, 0);
  if (unused_count > 0) lseek(transfer.descriptor, -unused_count, SEEK_CUR);
  return result;
}

}  // namespace

std::optional<ssize_t> try_transfer(Transfer transfer) {
  LibraryScope scope;
  if (scope.is_nested() || is_private_descriptor(transfer.descriptor)) return std::nullopt;
  uint64_t kernel_size = 0;
  const std::optional<FileKey> key = identify_file(transfer.descriptor, &kernel_size);
  if (!key || !validate_transfer(transfer, key->access_mode)) return std::nullopt;
  DelegationTable* table = find_table(scope);
  std::shared_ptr<DelegatedFile> file = table != nullptr ? table->find_file(*key) : nullptr;
  if (!file && count_traffic(transfer, *key)) {
    table = find_or_start_table(scope);
    if (table != nullptr) file = table->acquire_file(transfer.descriptor, *key);
  }
  if (!file) return std::nullopt;
  const std::optional<ssize_t> result = run_transfer(*file, transfer, kernel_size);
  if (!result || *result >= 0) return result;
  scope.set_errno(static_cast<int>(-*result));
  return -1;
}

void prepare_sync(int descriptor) {
  LibraryScope scope;
  const std::optional<FileKey> key = scope.is_nested() ? std::nullopt : identify_file(descriptor);
  if (!key || key->access_mode == O_RDONLY) return;
  traffic_counters.add_bytes(key->inode, get_threshold() / kSyncsPerThreshold);
  DelegationTable* table = find_table(scope);
  if (table == nullptr) return;
  // The mount's own command reports a failure.
  if (const auto file = table->find_file(*key)) std::ignore = file->sync();
}

void prepare_mapping(int descriptor) {
  LibraryScope scope;
  const std::optional<InodeKey> inode =
      scope.is_nested() ? std::nullopt : identify_inode(descriptor);
  if (!inode) return;
  traffic_counters.exclude_inode(*inode);
  if (DelegationTable* table = find_table(scope)) table->close_inode(*inode);
}

bool stop_bypass() {
  LibraryScope scope;
  DelegationTable* table = scope.is_nested() ? nullptr : find_table(scope);
  const Status status = table != nullptr ? table->stop() : Status();
  if (!status) scope.set_errno(convert_to_errno(status.error().code));
  return status.has_value();
}

}  // namespace leasefs::preload
