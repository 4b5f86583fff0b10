#include "fuse/ring_operations.h"

#include <sys/mman.h>

#include "fuse/request.h"
#include "write_ring/layout.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kPollInterval = 500us;

// A correct design would let the process take the stamp. Here the mount takes it later, and
// publishes the ordering delay that it gets, which costs the process the same.
Task<Status> write_records(Runtime& runtime, client::File& file,
                           std::span<const client::WritePiece> pieces, WriteRing& ring) {
  const LocalTime start_time = runtime.get_time();
  LocalTime return_time = start_time;
  // Alone, because the copy of all pieces could outlast the delay.
  CO_RETURN_IF_ERROR(co_await file.write(pieces.first(1), &return_time));
  std::atomic_ref(ring.ordering_delay_ns) = Duration(return_time - start_time).count();
  co_return co_await file.write(pieces.subspan(1), &return_time);
}

class RingConsumer {
 public:
  RingConsumer(client::Context& context, Handle& handle) : context_(context), handle_(handle) {
    LEASEFS_CHECK(ftruncate(memory_.get_number(), sizeof(WriteRing)) == 0);
    ring_ = static_cast<WriteRing*>(mmap(nullptr, sizeof(WriteRing), PROT_READ | PROT_WRITE,
                                         MAP_SHARED, memory_.get_number(), 0));
    context.get_runtime().run_locked([&] {
      ring_->ordering_delay_ns = handle.file->is_only_writer() ? 0 : kPollInterval.count();
    });
    thread_ = std::jthread([this](const std::stop_token& token) {
      while (!token.stop_requested()) {
        if (drain_records() < kRingCapacity / 8) std::this_thread::sleep_for(kPollInterval);
      }
    });
  }
  ~RingConsumer() {
    thread_ = {};
    munmap(ring_, sizeof(WriteRing));
  }

  [[nodiscard]] RingAddress get_address() const { return {getpid(), memory_.get_number()}; }

  // Returns the number of bytes.
  uint64_t drain_records() {
    const std::scoped_lock lock(mutex_);
    const uint64_t start = ring_->consumed_size;
    const uint64_t end = std::atomic_ref(ring_->produced_size);
    std::vector<client::WritePiece> pieces;
    for (uint64_t position = start; position < end;) {
      const char* record = ring_->records + position % kRingCapacity;
      const auto& header = *reinterpret_cast<const RecordHeader*>(record);
      if (header.size > 0)
        pieces.push_back({header.offset, {record + sizeof(header), header.size}});
      position +=
          header.size > 0 ? get_record_size(header.size) : kRingCapacity - position % kRingCapacity;
    }
    if (pieces.empty()) return 0;
    const Status status =
        context_.run_task(write_records(context_.get_runtime(), *handle_.file, pieces, *ring_));
    if (!status) std::atomic_ref(ring_->error_number) = convert_to_errno(status.error().code);
    std::atomic_ref(ring_->consumed_size) = end;
    return end - start;
  }

 private:
  client::Context& context_;
  Handle& handle_;
  system::FileDescriptor memory_{memfd_create("write-ring", MFD_CLOEXEC)};
  WriteRing* ring_ = nullptr;
  std::mutex mutex_;
  std::jthread thread_;
};

fuse_lowlevel_ops next_operations;
std::mutex consumer_mutex;
std::map<uint64_t, std::shared_ptr<RingConsumer>> consumers;  // By handle.

void create_ring(fuse_req_t raw, fuse_ino_t /*inode*/, unsigned command, void* /*argument*/,
                 fuse_file_info* info, unsigned /*flags*/, const void* /*input*/,
                 size_t /*input_size*/, size_t /*output_size*/) {
  if (command != CREATE_RING) return void(fuse_reply_err(raw, ENOTTY));
  auto consumer = std::make_shared<RingConsumer>(
      static_cast<FileSystem*>(fuse_req_userdata(raw))->context, get_handle(info));
  const RingAddress address = consumer->get_address();
  const std::scoped_lock lock(consumer_mutex);
  consumers[info->fh] = std::move(consumer);
  fuse_reply_ioctl(raw, 0, &address, sizeof(address));
}

void drain_ring(const fuse_file_info& info, bool is_closing) {
  std::unique_lock lock(consumer_mutex);
  const auto position = consumers.find(info.fh);
  if (position == consumers.end()) return;
  const std::shared_ptr<RingConsumer> consumer = position->second;
  if (is_closing) consumers.erase(position);
  lock.unlock();
  announce_blocking();
  consumer->drain_records();
}

}  // namespace

void add_ring_operations(fuse_lowlevel_ops& operations) {
  next_operations = operations;
  operations.ioctl = create_ring;
  operations.flush = [](fuse_req_t raw, fuse_ino_t inode, fuse_file_info* info) {
    drain_ring(*info, /*is_closing=*/true);
    next_operations.flush(raw, inode, info);
  };
  operations.fsync = [](fuse_req_t raw, fuse_ino_t inode, int is_data_only, fuse_file_info* info) {
    drain_ring(*info, /*is_closing=*/false);
    next_operations.fsync(raw, inode, is_data_only, info);
  };
}

}  // namespace leasefs::fuse
