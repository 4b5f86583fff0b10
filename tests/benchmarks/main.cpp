// commit_benchmark: the metadata server's work for a checkpoint with full-size stripe lists. The
// server is real and is reached over TCP. Its peers are stubs in this process, so no data moves.
#include <prometheus/registry.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <deque>

#include "benchmarks/data_server_stub.h"
#include "benchmarks/memory_store.h"
#include "benchmarks/mount_stub.h"
#include "cluster/loopback.h"
#include "common/task_group.h"
#include "metadata/metadata_server.h"
#include "rpc/tcp_network.h"

namespace leasefs::benchmarks {
namespace {

constexpr size_t kIoThreadCount = 4;
constexpr Duration kPollInterval = 10ms;
constexpr Duration kPollTimeout = 60s;
// The last records are reported and trimmed within this time.
constexpr Duration kTrimDuration = 600ms;

// A runtime with its network. Its threads stop before the network is destroyed.
struct Node {
  explicit Node(const rpc::Key& key)
      : network(rpc::create_tcp_network(runtime, key, Encryption::kNone)) {}
  Node(const Node&) = delete;
  ~Node() { runtime.stop(); }

  RealRuntime runtime{kIoThreadCount};
  std::unique_ptr<rpc::Network> network;
};

class CommitBenchmark {
 public:
  explicit CommitBenchmark(const CheckpointShape& shape) : shape_(shape) {}
  CommitBenchmark(const CommitBenchmark&) = delete;
  ~CommitBenchmark() {
    for (Node* node : {&client_node_, &data_node_, &metadata_node_}) node->runtime.stop();
  }

  Status run_phases() {
    RETURN_IF_ERROR(start_nodes());
    RETURN_IF_ERROR(run_on_mounts(&MountStub::connect_client));
    fmt::print("{:<14}{:>10}{:>12}{:>14}{:>14}\n", "phase", "wall, s", "thread, s", "journal, MB",
               "updates, MB");
    RETURN_IF_ERROR(measure_phase("open", [&] { return run_on_mounts(&MountStub::open_files); }));
    RETURN_IF_ERROR(
        measure_phase("stamp leases", [&] { return run_on_mounts(&MountStub::lease_stamps); }));
    const uint64_t batch_count = prepare_commits();
    RETURN_IF_ERROR(
        measure_phase("commit", [&] { return run_on_mounts(&MountStub::commit_files); }));
    RETURN_IF_ERROR(measure_phase("close", [&] { return run_on_mounts(&MountStub::close_files); }));
    RETURN_IF_ERROR(measure_phase("last records", [&] { return wait_for_records(batch_count); }));
    fmt::print("thread total: {:.3f} s\n", convert_to_seconds(total_busy_time_));
    return {};
  }

 private:
  struct Counters {
    LocalTime time;
    Duration busy_time;
    uint64_t journal_bytes = 0;
    uint64_t update_bytes = 0;
  };

  Status start_nodes() {
    const std::string host = cluster::generate_loopback_host();
    uint64_t next_port = cluster::kFirstPort;
    ASSIGN_OR_RETURN(const uint64_t port, cluster::allocate_port(host, next_port));
    const std::string address = fmt::format("{}:{}", host, port);
    // The stubs of all data servers share threads, and must not count as failed on a busy machine.
    metadata::MetadataServerOptions options{
        .name = "mds", .listen_address = address, .failure_timeout = kPollTimeout};
    // In a cluster, a standby saves the snapshots.
    options.journal.snapshot_entry_count = options.journal.snapshot_bytes = kGiB;
    metadata_node_.runtime.run_locked([&] {
      server_ = metadata::MetadataServer::start(metadata_node_.runtime, *metadata_node_.network,
                                                store_, registry_, options);
    });
    if (!server_) return tl::unexpected(server_.error());
    data_node_.runtime.run_locked([&] {
      for (size_t index = 0; index < shape_.server_count; ++index) {
        data_servers_.emplace_back(data_node_.runtime, *data_node_.network, address, index);
      }
    });
    RETURN_IF_ERROR(wait_for_data_servers("registered", [&] {
      return std::ranges::all_of(data_servers_, &DataServerStub::is_ready);
    }));
    client_node_.runtime.run_locked([&] {
      for (size_t index = 0; index < shape_.mount_count; ++index) {
        mounts_.emplace_back(client_node_.runtime, *client_node_.network, address, shape_, index);
      }
    });
    return {};
  }

  Status wait_for_data_servers(std::string_view description, absl::FunctionRef<bool()> is_done) {
    for (Duration elapsed = 0s; elapsed < kPollTimeout; elapsed += kPollInterval) {
      bool result = false;
      data_node_.runtime.run_locked([&] { result = is_done(); });
      if (result) return {};
      std::this_thread::sleep_for(kPollInterval);
    }
    return make_error(ErrorCode::kTimeout, "the data servers have not {}", description);
  }

  Status wait_for_records(uint64_t batch_count) {
    std::this_thread::sleep_for(kTrimDuration);
    return wait_for_data_servers("received records for exactly the committed batches", [&] {
      uint64_t received_count = 0;
      for (const auto& server : data_servers_) received_count += server.get_committed_batch_count();
      return received_count == batch_count;
    });
  }

  // Returns the sum of the batch counts over all replicas.
  uint64_t prepare_commits() {
    std::vector<uint64_t> incarnations(shape_.server_count + 1);
    data_node_.runtime.run_locked([&] {
      for (const DataServerStub& server : data_servers_) {
        const pb::Register::Reply& registration = server.get_registration();
        incarnations[registration.server_id()] = registration.incarnation();
      }
    });
    uint64_t batch_count = 0;
    for (MountStub& mount : mounts_) {
      client_node_.runtime.run_locked([&] { mount.prepare_commits(incarnations); });
      batch_count += mount.get_committed_batch_count();
    }
    return batch_count;
  }

  Task<Status> run_concurrently(Task<Status> (MountStub::*phase)()) {
    TaskGroup group(client_node_.runtime);
    for (MountStub& mount : mounts_) group.spawn_task((mount.*phase)());
    co_return co_await group.finish();
  }

  Status run_on_mounts(Task<Status> (MountStub::*phase)()) {
    return client_node_.runtime.run_task(run_concurrently(phase));
  }

  Counters read_counters() {
    Counters counters{metadata_node_.runtime.get_time(), metadata_node_.runtime.get_busy_time()};
    metadata_node_.runtime.run_locked(
        [&] { counters.journal_bytes = store_.get_appended_bytes(); });
    data_node_.runtime.run_locked([&] {
      for (const auto& server : data_servers_) counters.update_bytes += server.get_update_bytes();
    });
    return counters;
  }

  Status measure_phase(std::string_view name, absl::FunctionRef<Status()> run_phase) {
    const Counters start = read_counters();
    RETURN_IF_ERROR(run_phase());
    const Counters end = read_counters();
    total_busy_time_ += end.busy_time - start.busy_time;
    fmt::print("{:<14}{:>10.3f}{:>12.3f}{:>14.2f}{:>14.2f}\n", name,
               convert_to_seconds(end.time - start.time),
               convert_to_seconds(end.busy_time - start.busy_time),
               static_cast<double>(end.journal_bytes - start.journal_bytes) / 1e6,
               static_cast<double>(end.update_bytes - start.update_bytes) / 1e6);
    return {};
  }

  const CheckpointShape& shape_;
  const rpc::Key key_ = rpc::generate_server_key();
  Node metadata_node_{key_};
  Node data_node_{key_};
  Node client_node_{rpc::derive_key(key_, rpc::Role::kClient)};
  MemoryStore store_{metadata_node_.runtime};
  prometheus::Registry registry_;
  Result<std::unique_ptr<metadata::MetadataServer>> server_;
  std::deque<DataServerStub> data_servers_;
  std::deque<MountStub> mounts_;
  Duration total_busy_time_{};
};

int run_program(int argument_count, char** arguments) {
  CheckpointShape shape;
  CLI::App app("Measures the time for which a checkpoint occupies the metadata server's thread");
  app.option_defaults()->always_capture_default();
  app.add_option("--mounts", shape.mount_count, "Number of mounts")->check(CLI::PositiveNumber);
  app.add_option("--files", shape.file_count, "Number of shared files");
  app.add_option("--servers", shape.server_count, "Number of data servers")
      ->check(CLI::Range(2, 1000));
  app.add_option("--stripes", shape.stripe_count, "Stripes per file")
      ->check(CLI::Range(1U, kMaxStripeCount));
  app.add_option("--listed-stripes", shape.listed_stripe_count, "Stripes per commit; 0 for all");
  app.add_option("--spread", shape.spread_seconds, "Seconds over which the commits are spread")
      ->check(CLI::NonNegativeNumber);
  CLI11_PARSE(app, argument_count, arguments);

  spdlog::set_level(spdlog::level::warn);
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  const Status status = CommitBenchmark(shape).run_phases();
  if (!status) spdlog::error("{}", status.error().message);
  return status ? 0 : 1;
}

}  // namespace
}  // namespace leasefs::benchmarks

int main(int argument_count, char** arguments) {
  return leasefs::benchmarks::run_program(argument_count, arguments);
}
