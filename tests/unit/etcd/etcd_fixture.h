// Three real etcd members, started by `leasefs etcd run`, and a Store on them.
#pragma once

#include <gtest/gtest.h>

#include <thread>

#include "cluster/cluster_directory.h"
#include "cluster/key_directory.h"
#include "etcd/store/store.h"
#include "journal/replayer.h"
#include "system/process.h"

namespace leasefs::etcd {

class EtcdFixture : public testing::Test {
 protected:
  static constexpr size_t kMemberCount = 3;

  void SetUp() override {
    std::string path = std::filesystem::temp_directory_path() / "leasefs-etcd-XXXXXX";
    ASSERT_NE(mkdtemp(path.data()), nullptr);
    directory = path;
    auto cluster = cluster::ClusterDirectory::open_or_create(directory, {.data_server_count = 1});
    ASSERT_TRUE(cluster) << cluster.error().message;
    for (size_t index = 0; index < kMemberCount; ++index) {
      addresses.push_back(*cluster->get_listen_address(get_node(index)));
      start_member(index);
    }
    credentials = *issue_credentials(*cluster::load_server_key(directory / "server.key"));
    store.emplace(client.emplace(runtime, addresses, credentials));
    for (size_t index = 0; index < kMemberCount; ++index) wait_until_voting(index);
  }

  void TearDown() override {
    for (auto& member : members) member.reset();
    std::filesystem::remove_all(directory);
  }

  [[nodiscard]] cluster::Node get_node(size_t index) const {
    return {directory, cluster::NodeKind::kEtcd, index};
  }

  void start_member(size_t index) {
    auto program = system::get_program_path().replace_filename("leasefs");
    members[index].emplace(*system::ChildProcess::start(
        {program, "etcd", "run", "--config", get_node(index).get_config_path()}));
  }

  // Evaluates `operation` in the runtime, and awaits its Future or Task.
  template <typename Operation>
  auto run_once(Operation operation) {
    using Outcome = decltype(operation().await_resume());
    return runtime.run_task(await_operation<Outcome>(operation));
  }

  // Repeats `operation` after transport errors, as the journal does.
  template <typename Operation>
  auto run_until_answered(Operation operation) {
    auto deadline = runtime.get_time() + 60s;
    while (true) {
      auto result = run_once(operation);
      if (result || !journal::is_transient(result.error())) return result;
      if (runtime.get_time() > deadline) throw std::runtime_error(result.error().message);
      std::this_thread::sleep_for(20ms);
    }
  }

  // Returns the status of a member once it has replaced `leasefs etcd run` and serves reads.
  api::GetStatus::Reply wait_until_voting(size_t index) {
    EtcdClient member(runtime, {addresses[index]}, credentials);
    Store member_store(member);
    while (!members[index]->has_exited() && is_launcher(members[index]->get_pid())) {
      std::this_thread::sleep_for(20ms);
    }
    EXPECT_TRUE(run_until_answered([&] { return member_store.load_snapshot(); }));
    return *run_until_answered([&] { return member.call<api::GetStatus>({}); });
  }

  bool append_entry(uint64_t index, const std::string& entry) {
    return run_until_answered([&] { return store->append_entry(index, entry); }).value();
  }

  // Reads every page from `first_index`.
  Result<std::vector<std::string>> read_entries(uint64_t first_index) {
    std::vector<std::string> entries;
    while (true) {
      ASSIGN_OR_RETURN(std::vector<std::string> page, run_until_answered([&] {
                         return store->read_entries(first_index + entries.size(), 0s);
                       }));
      if (page.empty()) return entries;
      entries.insert(entries.end(), page.begin(), page.end());
    }
  }

  std::filesystem::path directory;
  std::vector<std::string> addresses;
  TlsCredentials credentials;
  std::array<std::optional<system::ChildProcess>, kMemberCount> members;
  RealRuntime runtime{1};
  std::optional<EtcdClient> client;
  std::optional<Store> store;

 private:
  template <typename Outcome, typename Operation>
  static Task<Outcome> await_operation(Operation& operation) {
    co_return co_await operation();
  }

  static bool is_launcher(pid_t pid) {
    return system::read_file(fmt::format("/proc/{}/comm", pid)).value_or("") != "etcd\n";
  }
};

}  // namespace leasefs::etcd
