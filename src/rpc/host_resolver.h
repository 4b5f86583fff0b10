// Turns addresses into endpoints. A slow lookup delays no other address, and its result is kept for
// the next connection, even if its own has timed out. See journal/bugs/slow-name-lookup.md.
#pragma once

#include <asio/ip/tcp.hpp>
#include <functional>
#include <map>
#include <memory>

#include "common/mutex.h"
#include "common/result.h"

namespace leasefs::rpc {

// Thread-safe.
class HostResolver : public std::enable_shared_from_this<HostResolver> {
 public:
  using Endpoints = std::vector<asio::ip::tcp::endpoint>;
  // Gets the host and the port. May block.
  using LookupFunction = std::function<Result<Endpoints>(const std::string&, const std::string&)>;
  // Runs on any thread, and must neither block nor use the resolver.
  using ResultCallback = std::function<void(const Result<Endpoints>&)>;

  explicit HostResolver(LookupFunction look_up = look_up_endpoints)
      : look_up_(std::move(look_up)) {}

  // Starts a lookup unless one is running for `address`. If that fails, `on_result` gets the
  // endpoints of the last successful one. Returns those too, or none.
  Endpoints resolve_address(const std::string& address, ResultCallback on_result);
  // No callback runs afterwards. Does not wait for the lookups.
  void cancel_callbacks();

 private:
  struct Entry {
    Endpoints endpoints;
    std::vector<ResultCallback> callbacks;  // Not empty while a lookup runs.
  };

  static Result<Endpoints> look_up_endpoints(const std::string& host, const std::string& port);
  void run_lookup(const std::string& address);

  LookupFunction look_up_;
  Mutex mutex_;
  std::map<std::string, Entry> entries_ ABSL_GUARDED_BY(mutex_);  // By address.
  bool is_cancelled_ ABSL_GUARDED_BY(mutex_) = false;
};

}  // namespace leasefs::rpc
