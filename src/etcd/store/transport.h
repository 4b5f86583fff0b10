// Unary gRPC calls over mutual TLS, with callbacks in a RealRuntime.
#pragma once

#include "common/real_runtime.h"
#include "etcd/store/certificates.h"

namespace leasefs::etcd {

class Transport {
 public:
  using ReplyCallback = absl::AnyInvocable<void(Result<std::string>)>;

  // Each address is "host:port".
  Transport(RealRuntime& runtime, const std::vector<std::string>& addresses,
            const TlsCredentials& credentials);
  // Waits for its thread, so it must not run in a callback of the runtime.
  ~Transport();

  // Fails at once if the member is not connected or knows no leader. `on_reply` runs in the
  // runtime.
  void start_call(size_t member_index, const char* method, const std::string& request,
                  Duration timeout, ReplyCallback on_reply);

 private:
  class Implementation;
  std::unique_ptr<Implementation> implementation_;
};

}  // namespace leasefs::etcd
