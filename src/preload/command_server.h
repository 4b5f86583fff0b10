// Receives the commands that mounts send to this process's delegations.
#pragma once

#include <atomic>
#include <functional>
#include <thread>

#include "common/result.h"
#include "fuse/delegation_protocol.h"
#include "fuse/descriptor.h"

namespace leasefs::preload {

class CommandServer {
 public:
  // Runs on its own thread for each command, and may outlive the server.
  using Handler = std::function<fuse::DelegationReply(fuse::DelegationCommand, uid_t sender)>;

  static Result<std::unique_ptr<CommandServer>> start(Handler handler);
  CommandServer(fuse::Descriptor listener, uint64_t socket_token, Handler handler);
  ~CommandServer();

  [[nodiscard]] fuse::DelegationId make_id(uint64_t sequence) const {
    return {thread_id_, socket_token_, sequence};
  }

 private:
  void accept_connections();

  fuse::Descriptor listener_;
  uint64_t socket_token_;
  Handler handler_;
  std::atomic<pid_t> thread_id_ = 0;
  std::thread thread_;
};

}  // namespace leasefs::preload
