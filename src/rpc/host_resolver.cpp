#include "rpc/host_resolver.h"

#include <netdb.h>

#include <cstring>

#include "common/combining_lock.h"
#include "rpc/address.h"

namespace leasefs::rpc {
namespace {

bool has_host_name(const std::string& address) {
  const auto parts = split_address(address);
  std::error_code error;
  if (parts) std::ignore = asio::ip::make_address(parts->first, error);
  return static_cast<bool>(error);
}

}  // namespace

HostResolver::Endpoints HostResolver::resolve_address(const std::string& address,
                                                      ResultCallback on_result) {
  MutexLock lock(mutex_);
  if (is_cancelled_) return {};
  Entry& entry = entries_[address];
  Endpoints endpoints = entry.endpoints;
  entry.callbacks.push_back(std::move(on_result));
  if (entry.callbacks.size() > 1) return endpoints;
  lock.unlock();
  try {
    if (has_host_name(address)) {
      start_background_thread("leasefs-lookup", [self = shared_from_this(), address] {
        self->run_lookup(address);
      }).detach();
      return endpoints;
    }
  } catch (const std::system_error&) {  // NOLINT(bugprone-empty-catch)
    // Buffered writes need the connection even at a limit on threads or memory.
  }
  run_lookup(address);
  return endpoints;
}

void HostResolver::cancel_callbacks() {
  const MutexLock lock(mutex_);
  is_cancelled_ = true;
  entries_.clear();
}

// Asio's resolver would need an io_context, and so descriptors, on each of these threads.
Result<HostResolver::Endpoints> HostResolver::look_up_endpoints(const std::string& host,
                                                                const std::string& port) {
  const addrinfo hints{.ai_flags = AI_NUMERICSERV, .ai_socktype = SOCK_STREAM};
  addrinfo* list = nullptr;
  if (const int error = getaddrinfo(host.c_str(), port.c_str(), &hints, &list); error != 0) {
    return make_error(ErrorCode::kDisconnected, "cannot resolve the host name {}: {}", host,
                      gai_strerror(error));
  }
  const std::unique_ptr<addrinfo, decltype(&freeaddrinfo)> owner(list, freeaddrinfo);
  Endpoints endpoints;
  for (const addrinfo* entry = list; entry != nullptr; entry = entry->ai_next) {
    std::memcpy(endpoints.emplace_back().data(), entry->ai_addr, entry->ai_addrlen);
  }
  return endpoints;
}

void HostResolver::run_lookup(const std::string& address) {
  Result<Endpoints> result = split_address(address).and_then(
      [this](const auto& parts) { return look_up_(parts.first, parts.second); });
  const MutexLock lock(mutex_);
  if (is_cancelled_) return;
  Entry& entry = entries_[address];
  if (result) entry.endpoints = *result;
  if (!entry.endpoints.empty()) result = entry.endpoints;
  for (const ResultCallback& callback : std::exchange(entry.callbacks, {})) callback(result);
}

}  // namespace leasefs::rpc
