// Receives the commands that mounts send to this process's delegations.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <thread>
#include <vector>

#include "common/result.h"
#include "fuse/delegation_protocol.h"
#include "system/files.h"

namespace leasefs::preload {

class CommandServer {
 public:
  using ReplySender = std::function<void(fuse::DelegationReply)>;
  // Must send one reply. May block; other commands then run on other threads.
  using Handler = std::function<void(fuse::DelegationCommand, uid_t sender, const ReplySender&)>;

  static Result<std::unique_ptr<CommandServer>> start(Handler handler);
  CommandServer(system::FileDescriptor listener, uint64_t socket_token, Handler handler);
  ~CommandServer();

  [[nodiscard]] fuse::DelegationId make_id(uint64_t sequence) const {
    return {thread_id_, socket_token_, sequence};
  }

 private:
  void start_thread();
  void accept_connections();
  void serve_connection(int connection) const;
  [[nodiscard]] bool wait_until_readable(int descriptor) const;

  system::FileDescriptor listener_;
  uint64_t socket_token_;
  Handler handler_;
  std::atomic<pid_t> thread_id_ = 0;  // Of any thread; all of them run until the destructor.
  std::atomic<size_t> idle_thread_count_ = 0;
  std::mutex mutex_;  // Guards the following members.
  std::vector<std::thread> threads_;
  bool is_stopping_ = false;
};

}  // namespace leasefs::preload
