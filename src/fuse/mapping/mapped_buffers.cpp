#include "fuse/mapping/mapped_buffers.h"

#include <fmt/format.h>
#include <sys/syscall.h>
#include <sys/uio.h>
#include <unistd.h>

#include <climits>
#include <fstream>

#include "common/combining_lock.h"
#include "fuse/process/mapping_inspection.h"

namespace leasefs::fuse {
namespace {

// Each attempt fails only if its page is dropped between two system calls.
constexpr int kMaxStoreAttemptCount = 1000;

// Bytes of the reply, with their address in the caller.
struct Destination {
  uint64_t address = 0;
  std::string_view bytes;
};

iovec make_vector(uint64_t address, size_t size) {
  return {reinterpret_cast<void*>(address), size};  // NOLINT(performance-no-int-to-ptr)
}

// Returns nothing unless `call` reads from a descriptor.
std::vector<iovec> list_call_buffers(pid_t thread_id, const SystemCall& call) {
  if (call.number == SYS_read || call.number == SYS_pread64) {
    return {make_vector(call.arguments[1], call.arguments[2])};
  }
  if (call.number != SYS_readv && call.number != SYS_preadv && call.number != SYS_preadv2)
    return {};
  std::vector<iovec> buffers(std::min<uint64_t>(call.arguments[2], IOV_MAX));
  const iovec local{buffers.data(), buffers.size() * sizeof(iovec)};
  const iovec remote = make_vector(call.arguments[1], local.iov_len);
  if (!std::cmp_equal(process_vm_readv(thread_id, &local, 1, &remote, 1, 0), local.iov_len)) {
    return {};
  }
  return buffers;
}

// Returns nothing unless `call` reads from `file_id`. The descriptor's offset changes at its end.
std::optional<uint64_t> find_call_offset(pid_t thread_id, const SystemCall& call, FileId file_id) {
  std::ifstream info(
      fmt::format("/proc/{0}/task/{0}/fdinfo/{1}", thread_id, static_cast<int>(call.arguments[0])));
  std::map<std::string, uint64_t> fields;
  for (std::string name; info >> name && info >> fields[name];) {
  }
  if (fields["ino:"] != file_id) return std::nullopt;
  const bool has_offset =
      call.number != SYS_read && call.number != SYS_readv && call.arguments[3] != UINT64_MAX;
  return has_offset ? call.arguments[3] : fields["pos:"];
}

// `bytes` start at `offset` of the file, and the first of `call_buffers` at `call_offset`. Each
// result lies within one page.
std::vector<Destination> list_destinations(std::span<const iovec> call_buffers,
                                           uint64_t call_offset, uint64_t offset,
                                           std::string_view bytes,
                                           std::span<const SharedMapping> mappings) {
  std::vector<Destination> destinations;
  for (const iovec& buffer : call_buffers) {
    const ByteRange part = ByteRange{offset, offset + bytes.size()}.intersect(
        {call_offset, call_offset + buffer.iov_len});
    for (uint64_t start = part.offset; start < part.end;) {
      const uint64_t address = reinterpret_cast<uintptr_t>(buffer.iov_base) + start - call_offset;
      const size_t length = std::min(part.end - start, get_page_size() - address % get_page_size());
      if (std::ranges::any_of(mappings, [&](const SharedMapping& mapping) {
            return mapping.addresses.overlaps({address, address + 1});
          })) {
        destinations.push_back({address, bytes.substr(start - offset, length)});
      }
      start += length;
    }
    call_offset += buffer.iov_len;
  }
  return destinations;
}

// The store pins its page too. But bytes that a later load finds are in the page cache.
bool store_and_verify(pid_t thread_id, const Destination& destination, std::string& loaded_bytes) {
  const size_t size = destination.bytes.size();
  loaded_bytes.resize(size);
  const iovec source{const_cast<char*>(destination.bytes.data()), size};
  const iovec remote = make_vector(destination.address, size);
  const iovec loaded{loaded_bytes.data(), size};
  for (int attempt = 0; attempt < kMaxStoreAttemptCount; ++attempt) {
    if (!std::cmp_equal(process_vm_writev(thread_id, &source, 1, &remote, 1, 0), size) ||
        !std::cmp_equal(process_vm_readv(thread_id, &loaded, 1, &remote, 1, 0), size)) {
      return false;
    }
    if (loaded_bytes == destination.bytes) return true;
  }
  return false;
}

// The stores fault on this mount, so their thread must not share /dev/fuse; see inode_barrier.cpp.
bool store_in_own_thread(pid_t thread_id, std::span<const Destination> destinations) {
  bool is_stored = false;
  const auto store_all = [&] {
    std::string loaded_bytes;
    is_stored = close_range(0, ~0U, CLOSE_RANGE_UNSHARE) == 0 &&
                std::ranges::all_of(destinations, [&](const Destination& destination) {
                  return store_and_verify(thread_id, destination, loaded_bytes);
                });
  };
  try {
    start_background_thread("leasefs-store", store_all).join();
  } catch (const std::system_error&) {
    return false;
  }
  return is_stored;
}

}  // namespace

Status store_into_mapped_buffers(const Request& request, FileId file_id, uint64_t offset,
                                 const BufferList& buffers) {
  if (!has_file_with_stores() || get_total_size(buffers) == 0) return {};
  announce_blocking();
  const pid_t thread_id = request.get_thread_id();
  const std::optional<SystemCall> call = read_system_call(thread_id);
  if (!call) return {};
  const std::vector<iovec> call_buffers = list_call_buffers(thread_id, *call);
  ByteRange addresses;
  for (const iovec& buffer : call_buffers) {
    const auto address = reinterpret_cast<uintptr_t>(buffer.iov_base);
    addresses = addresses.get_hull({address, address + buffer.iov_len});
  }
  if (addresses.is_empty()) return {};
  const auto mappings = list_shared_mappings(
      thread_id, request.get_file_system().unreleased_handles.get_device(), addresses);
  if (!mappings || mappings->empty()) return {};
  const std::optional<uint64_t> call_offset = find_call_offset(thread_id, *call, file_id);
  // The caller must stay in its call, or its buffer could have another use by now.
  if (!call_offset || !ActiveRequest::get_current().begin_reply()) return {};
  const Buffer bytes = concatenate_buffers(buffers);
  if (store_in_own_thread(thread_id, list_destinations(call_buffers, *call_offset, offset,
                                                       {bytes.data(), bytes.size()}, *mappings))) {
    return {};
  }
  return make_error(ErrorCode::kIo, "cannot store the bytes at offset {} of file {} into a mapping",
                    offset, file_id);
}

}  // namespace leasefs::fuse
