// The fixture of scripted scenarios on one shared file. Every checker runs in each scenario.
#pragma once

#include <gmock/gmock.h>

#include <list>

#include "simulation/cluster/workload.h"

namespace leasefs::simulation {

MATCHER(is_ok, "") {
  if (!arg) *result_listener << arg.error().message;
  return arg.has_value();
}

MATCHER_P(fails_with, code, "") {
  if (!arg) *result_listener << arg.error().message;
  return has_error(arg, code);
}

class Scenario : public testing::Test {
 protected:
  static constexpr Duration kLease = 10s;
  static constexpr const char* kPath = "/shared";

  // A client with one handle of the shared file.
  struct Client {
    ClientMachine& machine;
    std::optional<RecordedFile> file;

    [[nodiscard]] Task<Status> write_text(uint64_t offset, std::string text) {
      return file->write_pieces({{offset, std::move(text)}});
    }
    [[nodiscard]] Task<Status> acquire_exclusive() {
      return file->get_file().acquire_layout(kWholeFile, pb::IOMODE_EXCLUSIVE);
    }
  };

  explicit Scenario(Duration eviction_timeout = kLease);
  void SetUp() override;
  void TearDown() override;

  Client& connect_client();
  Task<Status> open_file(Client& client, pb::Iomode iomode = pb::IOMODE_WRITE,
                         bool truncates = false);
  // Connects a client and opens the file for writing, with `iomode` as its first segment.
  Client& add_client(pb::Iomode iomode = pb::IOMODE_WRITE);
  // Starts `task` and runs the simulator for `duration`.
  Future<Status> start_task(Task<Status> task, Duration duration = 500ms);
  template <typename Awaitable>
  auto run_task(Awaitable awaitable, Duration timeout = 60s) {
    return simulator.run_task(std::move(awaitable), timeout);
  }

  // Holds the frames of `kind` of calls of M that `client` makes or serves.
  template <typename M>
  void hold_frames(const Client& client, rpc::FrameKind kind) {
    hold_method_frames(client, M::ID, kind);
  }
  // Lets later frames pass; those already held stay held.
  void stop_holding_frames();
  void release_frames();
  void set_blocked_from_metadata_servers(const Machine& machine, bool is_blocked);
  // Kills and restarts the active server, and runs until a server is active again.
  void fail_over();

  // Returns the committed content, as a new client reads it.
  std::string read_file();
  pb::GetStatus::Reply get_status();
  pb::DescribeLayout::Reply describe_layout();
  // The machine with the first replica of stripe 0.
  DataMachine& find_first_replica();
  // Sends a WRITE of one byte at offset 0 under `ticket` to `server`.
  Status replay_ticket(const std::string& ticket, const DataMachine& server);
  Task<Status> recall_file();

  Simulator simulator{1};
  Recorder recorder{simulator};
  Cluster cluster;

 private:
  void hold_method_frames(const Client& client, uint16_t method, rpc::FrameKind kind);

  std::list<Client> clients_;
  TaskScope scope_;
};

}  // namespace leasefs::simulation
