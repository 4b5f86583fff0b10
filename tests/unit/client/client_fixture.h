// Real client Sessions on the simulator, against scripted servers.
#pragma once

#include <gmock/gmock.h>

#include "client/session/session.h"
#include "unit/client/scripted_servers.h"

namespace leasefs::client {

MATCHER(is_ok, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P(has_error_code, code, "") {
  if (!arg) *result_listener << arg.error().message;
  return has_error(arg, code);
}

// Stripe `s` is on servers `s + 1` and `(s + 1) % kStripeCount + 1`. The last server is a spare.
class ClientTest : public testing::Test {
 protected:
  static constexpr uint32_t kStripeCount = 4;
  static constexpr uint32_t kStripeUnit = 64 * kKiB;
  static constexpr ServerId kSpareServerId = kStripeCount + 1;

  struct Handle {
    File* operator->() const { return file; }

    File* file;  // Owned by the fixture.
    LayoutId layout_id;
  };

  ClientTest();

  Session& connect_session(SessionOptions options = {});
  Handle open_file(Session& session, bool is_writable, OpenOptions options = {});
  void release_file(Handle handle);

  template <typename Awaitable>
  auto run_task(Awaitable awaitable) {
    return simulator.run_task(std::move(awaitable));
  }
  // Runs `task` in the background.
  template <typename T>
  Future<T> start_task(Task<T> task) {
    const Promise<T> promise(metadata.node);
    scope_.spawn(forward_result(std::move(task), promise));
    return promise.get_future();
  }
  static Task<Status> write_bytes(Handle handle, uint64_t offset, std::string bytes);
  static Task<Result<std::string>> read_bytes(Handle handle, uint64_t offset, size_t length);
  // Writes and commits `bytes` through a new Session.
  void store_bytes(uint64_t offset, std::string bytes);
  // Returns the contents of the file as a new Session reads them.
  std::string load_contents();
  std::string generate_bytes(size_t length);

  ScriptedDataServer& get_server(ServerId server_id) { return data_servers.at(server_id - 1); }
  template <typename M>
  [[nodiscard]] size_t count_data_requests() const {
    size_t count = 0;
    for (const ScriptedDataServer& server : data_servers) count += server.count_requests<M>();
    return count;
  }
  // Retires `server_id` in favour of the spare server, in a new epoch.
  void replace_server(ServerId server_id, bool notify);
  // Applies `action` to the next frame of `kind` that belongs to method `M`.
  template <typename M>
  void intercept_frame(rpc::FrameKind kind, simulation::FrameAction action) {
    intercept_frame(M::ID, kind, action);
  }
  template <typename M>
  void hold_next_reply() {
    intercept_frame<M>(rpc::FrameKind::kReply, simulation::FrameAction::kHold);
  }
  void wait_for_interception();

  simulation::Simulator simulator{1};
  simulation::SimulatedNetwork network{simulator};
  ScriptedFile file;
  std::deque<ScriptedDataServer> data_servers;
  ScriptedMetadataServer metadata{network, simulator.add_node("mds"), file, data_servers};

 private:
  template <typename T>
  static Task<> forward_result(Task<T> task, Promise<T> promise) {
    promise.set_value(co_await task);
  }
  void intercept_frame(uint16_t method, rpc::FrameKind kind, simulation::FrameAction action);

  bool has_intercepted_ = false;
  std::vector<std::unique_ptr<Session>> sessions_;
  std::vector<std::shared_ptr<File>> files_;
  TaskScope scope_;
};

}  // namespace leasefs::client
