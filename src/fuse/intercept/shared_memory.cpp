#include "fuse/intercept/shared_memory.h"

#include <absl/container/flat_hash_map.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <array>
#include <cstring>

#include "common/mutex.h"
#include "intercept/requests.h"
#include "system/files.h"

namespace leasefs::fuse {
namespace {

struct SharedMemoryTable {
  Mutex mutex;
  absl::flat_hash_map<const char*, int> descriptors ABSL_GUARDED_BY(mutex);  // By address.
};

SharedMemoryTable& get_shared_memory_table() {
  static auto& table = *new SharedMemoryTable;
  return table;
}

void free_shared_memory(char* address, size_t size) {
  SharedMemoryTable& table = get_shared_memory_table();
  MutexLock lock(table.mutex);
  const system::FileDescriptor file(table.descriptors.extract(address).mapped());
  lock.unlock();
  munmap(address, size);
}

int find_shared_memory_descriptor(const Buffer& memory) {
  SharedMemoryTable& table = get_shared_memory_table();
  const MutexLock lock(table.mutex);
  return table.descriptors.at(memory.data());
}

}  // namespace

Buffer allocate_shared_memory(size_t size) {
  system::FileDescriptor file(memfd_create("leasefs-staging", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  // The daemon would get SIGBUS beyond the end of a file that a caller has truncated.
  if (file.get_number() < 0 || ftruncate(file.get_number(), static_cast<off_t>(size)) != 0 ||
      fcntl(file.get_number(), F_ADD_SEALS, F_SEAL_SHRINK | F_SEAL_GROW | F_SEAL_SEAL) != 0) {
    return {};
  }
  void* mapping = mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED, file.get_number(), 0);
  if (mapping == MAP_FAILED) return {};
  auto* address = static_cast<char*>(mapping);
  SharedMemoryTable& table = get_shared_memory_table();
  const MutexLock lock(table.mutex);
  table.descriptors.emplace(address, file.release());
  return {{address, [size](char* memory) { free_shared_memory(memory, size); }}, size, size};
}

Status send_shared_memory(uint64_t socket_id, uid_t user_id, uint64_t tag, const Buffer& memory) {
  const system::FileDescriptor connection(
      socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC | SOCK_NONBLOCK, 0));
  sockaddr_un address{};
  const socklen_t address_size = leasefs_make_socket_address(socket_id, &address);
  ucred peer{};
  socklen_t peer_size = sizeof(peer);
  if (connect(connection.get_number(), reinterpret_cast<sockaddr*>(&address), address_size) != 0 ||
      getsockopt(connection.get_number(), SOL_SOCKET, SO_PEERCRED, &peer, &peer_size) != 0) {
    return make_system_error(errno, "cannot connect to the caller's socket");
  }
  if (peer.uid != user_id) {
    return make_error(ErrorCode::kAccessDenied, "the socket belongs to user {}, not to user {}",
                      peer.uid, user_id);
  }
  const int descriptor = find_shared_memory_descriptor(memory);
  iovec payload{&tag, sizeof(tag)};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(descriptor))> control{};
  msghdr message{.msg_iov = &payload,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  cmsghdr* header = CMSG_FIRSTHDR(&message);
  header->cmsg_len = CMSG_LEN(sizeof(descriptor));
  header->cmsg_level = SOL_SOCKET;
  header->cmsg_type = SCM_RIGHTS;
  std::memcpy(CMSG_DATA(header), &descriptor, sizeof(descriptor));
  if (sendmsg(connection.get_number(), &message, MSG_NOSIGNAL) < 0) {
    return make_system_error(errno, "cannot send a descriptor to the caller's socket");
  }
  return {};
}

}  // namespace leasefs::fuse
