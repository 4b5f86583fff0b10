// The real runtime, network and configuration that the clients of one process share.
#pragma once

#include <filesystem>

#include "client/session/session.h"
#include "client/staging/staging_lanes.h"
#include "common/encryption.h"
#include "common/real_runtime.h"
#include "rpc/keys.h"

namespace leasefs::client {

// The environment variable by which `leasefs top` and the metrics attribute calls to a job.
inline constexpr const char* kJobVariable = "SLURM_JOB_ID";

// From a TOML file:
//   metadata_servers = ["host:port", ...]
//   key_file = "client.key"      # Relative to the configuration file.
//   write_buffer = "128MiB"      # Optional, as are the following.
//   operation_timeout = "120s"
//   io_threads = 2
//   mount_cache = "256MiB"
//   encryption = "none"
struct ClientConfig {
  std::filesystem::path path;  // Absolute.
  SessionOptions session;      // With the process's credentials, and "host:pid" as the name.
  rpc::Key key;
  Encryption encryption = Encryption::kNone;
  size_t io_thread_count = 2;
  ClockTrust clock_trust = ClockTrust::kAuto;
  uint64_t mount_cache_bytes = 256 * kMiB;  // A mount's SessionOptions::data_cache_bytes.
};

// An empty `path` selects the file that LEASEFS_CONFIG names. Settings that the file lacks keep
// their values in `config`.
Result<ClientConfig> load_client_config(const std::filesystem::path& path,
                                        ClientConfig config = {});

// Thread-safe. Release Sessions and Files with release(), and before the Context.
class Context {
 public:
  explicit Context(ClientConfig config);
  ~Context();

  // With `share_connections`, the Session uses the Context's pool of data server connections.
  Result<std::unique_ptr<Session>> connect_session(bool share_connections = true);

  // Blocks the calling thread until `task` completes.
  template <typename T>
  T run_task(Task<T> task, Precondition* precondition = nullptr) {
    task.set_precondition(precondition);
    return runtime_.run_task(std::move(task));
  }
  // Like run_task(file.write(pieces)), but spends the ordering wait on the calling thread, which
  // saves the two wake-ups of a timer.
  Status write_pieces(File& file, std::span<const WritePiece> pieces,
                      Precondition* precondition = nullptr);
  // Like write_pieces(), if that needs no lock and no memory. Otherwise returns false and has no
  // effect. A page fault in `piece` blocks no other thread.
  bool try_write_piece(File& file, WritePiece piece);
  // Like call.publish_record(), and passes on its drain request.
  bool publish_record(StagingLanes::Call& call);
  // Resets a smart pointer to an object of the runtime.
  template <typename Pointer>
  void release(Pointer& pointer) {
    runtime_.run_locked([&] { pointer.reset(); });
  }
  // Like release(), but may return before `file` is destroyed.
  void release_without_waiting(std::shared_ptr<File> file) {
    runtime_.submit_callback([file = std::move(file)]() mutable { file.reset(); });
  }

  RealRuntime& get_runtime() { return runtime_; }
  rpc::Network& get_network() { return *network_; }
  [[nodiscard]] const ClientConfig& get_config() const { return config_; }

 private:
  void wait_until(LocalTime time) const;

  ClientConfig config_;
  RealRuntime runtime_;
  std::unique_ptr<rpc::Network> network_;
  std::shared_ptr<DataServerPool> shared_pool_;
};

}  // namespace leasefs::client
