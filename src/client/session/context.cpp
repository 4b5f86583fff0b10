#include "client/session/context.h"

#include <pthread.h>
#include <unistd.h>

#include <cstdlib>

#include "common/config_file.h"
#include "common/host.h"
#include "rpc/address.h"
#include "rpc/tcp_network.h"

namespace leasefs::client {
namespace {

constexpr Duration kConnectTimeout = 30s;
constexpr uint64_t kMinWriteBufferBytes = 64 * kKiB;
constexpr uint64_t kMaxIoThreadCount = 256;

pb::Credentials get_process_credentials() {
  pb::Credentials credentials;
  credentials.set_user_id(geteuid());
  credentials.add_group_ids(getegid());
  std::vector<gid_t> groups(std::max(0, getgroups(0, nullptr)));
  groups.resize(std::max(0, getgroups(static_cast<int>(groups.size()), groups.data())));
  for (const gid_t group : groups) {
    if (group != getegid()) credentials.add_group_ids(group);
  }
  return credentials;
}

// Returns the first violated requirement, or nullopt.
std::optional<std::string> find_violation(const ClientConfig& config, bool has_key_file) {
  if (config.session.metadata_addresses.empty()) return "metadata_servers must list an address";
  if (Status status = rpc::check_addresses("metadata_servers", config.session.metadata_addresses);
      !status) {
    return status.error().message;
  }
  if (!has_key_file) return "key_file is required";
  if (config.session.write_buffer_bytes < kMinWriteBufferBytes) {
    return fmt::format("write_buffer must be at least {}", format_size(kMinWriteBufferBytes));
  }
  if (config.session.operation_timeout <= 0s) return "operation_timeout must be positive";
  if (config.io_thread_count == 0 || config.io_thread_count > kMaxIoThreadCount) {
    return fmt::format("io_threads must be from 1 to {}", kMaxIoThreadCount);
  }
  return std::nullopt;
}

}  // namespace

Result<ClientConfig> load_client_config(const std::filesystem::path& path, ClientConfig config) {
  if (path.empty()) {
    const char* default_path = std::getenv("LEASEFS_CONFIG");
    if (default_path != nullptr && *default_path != '\0') {
      return load_client_config(default_path, std::move(config));
    }
    return make_error(ErrorCode::kInvalidArgument,
                      "no client configuration file was given and LEASEFS_CONFIG is not set");
  }
  ASSIGN_OR_RETURN(ConfigFile file, ConfigFile::load(path));
  std::error_code error;
  config.path = std::filesystem::absolute(path, error);
  std::filesystem::path key_path;
  file.read_value("metadata_servers", config.session.metadata_addresses);
  file.read_value("key_file", key_path);
  file.read_value("write_buffer", config.session.write_buffer_bytes);
  file.read_value("mount_cache", config.mount_cache_bytes);
  file.read_value("operation_timeout", config.session.operation_timeout);
  file.read_value("io_threads", config.io_thread_count);
  file.read_value("encryption", config.encryption);
  file.read_value("trust_clock", config.clock_trust);
  RETURN_IF_ERROR(file.check_errors());
  if (const auto violation = find_violation(config, !key_path.empty())) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", path.string(), *violation);
  }
  ASSIGN_OR_RETURN(config.key, rpc::load_key(key_path));
  config.session.name = fmt::format("{}:{}", get_host_name(), getpid());
  config.session.credentials = get_process_credentials();
  if (const char* job = std::getenv(kJobVariable)) config.session.job = job;
  if (config.key.user_id) config.session.credentials.set_user_id(*config.key.user_id);
  return config;
}

Context::Context(ClientConfig config)
    : config_(std::move(config)),
      runtime_(config_.io_thread_count, config_.clock_trust),
      network_(rpc::create_tcp_network(runtime_, config_.key, config_.encryption)) {
  // A renewal must not wait behind file data. See journal/small-batches.md. Nothing uses the
  // runtime yet, and the exception of a missing thread or descriptor must not pass its lock.
  network_->enable_priorities();
  shared_pool_ = create_data_server_pool(runtime_, *network_);
}

Context::~Context() {
  release(shared_pool_);
  runtime_.stop();
}

Status Context::write_pieces(File& file, std::span<const WritePiece> pieces,
                             Precondition* precondition) {
  LocalTime return_time;
  Status status;
  if (pieces.size() == 1) {
    StagingLanes::Call call(file, pthread_self(), pieces.front());
    status = run_task(call.write_piece(), precondition);
    return_time = call.get_return_time();
  } else {
    status = run_task(file.write(pieces, &return_time), precondition);
  }
  wait_until(return_time);
  return status;
}

bool Context::try_write_piece(File& file, WritePiece piece) {
  StagingLanes::Call call(file, pthread_self(), piece);
  if (!call.prepare_record() || !publish_record(call)) return false;
  wait_until(call.get_return_time());
  return true;
}

bool Context::publish_record(StagingLanes::Call& call) {
  if (!call.publish_record()) return false;
  if (Callback request = call.take_drain_request()) runtime_.submit_callback(std::move(request));
  return true;
}

void Context::wait_until(LocalTime time) const {
  // Sleeping overshoots by about this much.
  constexpr Duration kMaxPollingDelay = 80us;
  if (time == LocalTime()) return;
  for (Duration delay; (delay = time - runtime_.get_time()) > 0s;) {
    if (delay > kMaxPollingDelay) {
      std::this_thread::sleep_for(delay - kMaxPollingDelay / 2);
    } else {
      std::this_thread::yield();
    }
  }
}

Result<std::unique_ptr<Session>> Context::connect_session(bool share_connections) {
  return run_task(Session::connect(runtime_, *network_, share_connections ? shared_pool_ : nullptr,
                                   config_.session,
                                   std::min(kConnectTimeout, config_.session.operation_timeout)));
}

}  // namespace leasefs::client
