// `leasefs data-server`.
#include <absl/strings/ascii.h>

#include "cli/server_process.h"
#include "data/data_server.h"
#include "data/disk/real_disk_provider.h"
#include "rpc/address.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kMaxDefaultThreadCount = 4;
constexpr Duration kDiskCloseTimeout = 500ms;
constexpr uint64_t kAutomaticThreadCount = UINT64_MAX;
constexpr uint64_t kMinSize = kMiB;

Status check_size(std::string_view key, uint64_t byte_count) {
  if (byte_count >= kMinSize) return {};
  return make_error(ErrorCode::kInvalidArgument,
                    "{} is {} bytes, below {}; add a unit, as in \"500GiB\"", key, byte_count,
                    format_size(kMinSize));
}

// A missing directory is created, so a mistyped one would take the place of the intended disk.
Status check_directory_name(const std::filesystem::path& path) {
  if (path.empty()) return make_error(ErrorCode::kInvalidArgument, "data_dir has an empty path");
  const auto is_mistyped = [](const std::string& name) {
    const absl::string_view stripped = absl::StripAsciiWhitespace(name);
    return stripped.size() != name.size() || name.starts_with('~') || name.ends_with(',');
  };
  std::error_code error;
  for (auto missing = path; missing.has_relative_path() && !std::filesystem::exists(missing, error);
       missing = missing.parent_path()) {
    if (!is_mistyped(missing.filename())) continue;
    return make_error(ErrorCode::kInvalidArgument,
                      "data_dir \"{}\" does not exist, and has a stray space, comma or '~'; give "
                      "several directories as a list, or create this one first",
                      path.native());
  }
  return {};
}

class DataServerCommand {
 public:
  explicit DataServerCommand(CLI::App& command) : settings_(command) {
    using enum Settings::Presence;
    options_.failure_domain = get_host_name();
    server_.add_to(settings_, kMaxDefaultThreadCount);
    server_.io_thread_count = kAutomaticThreadCount;
    settings_.add_setting("data_dir", directories_, "Directory for the replicas; one for each disk",
                          kRequired);
    settings_.add_setting("metadata_servers", options_.metadata_addresses,
                          "HOST:PORT of every metadata server", kRequired);
    settings_.add_setting("advertised_address", options_.advertised_address,
                          "HOST:PORT that clients connect to, if it is not the listen address");
    settings_.add_setting("failure_domain", options_.failure_domain,
                          "Servers that can fail together share a domain; mirrors never do");
    settings_.add_size_setting(
        "capacity", options_.capacity_bytes,
        "Upper limit on the stored bytes; by default the file systems' size");
    settings_.add_size_setting("index_memory", options_.index_memory_bytes,
                               "Upper limit on the memory for extent indexes");
    settings_.add_setting("direct_writes", use_direct_writes_,
                          "Write with O_DIRECT instead of through the page cache");
  }

  Status run_server() {
    RETURN_IF_ERROR(settings_.load_values());
    if (options_.capacity_bytes > 0)
      RETURN_IF_ERROR(check_size("capacity", options_.capacity_bytes));
    RETURN_IF_ERROR(check_size("index_memory", options_.index_memory_bytes));
    if (absl::StripAsciiWhitespace(options_.failure_domain).empty()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "failure_domain is empty; leave it out for the host name");
    }
    for (const auto& directory : directories_) RETURN_IF_ERROR(check_directory_name(directory));
    RETURN_IF_ERROR(rpc::check_addresses("metadata_servers", options_.metadata_addresses));
    if (!options_.advertised_address.empty()) {
      RETURN_IF_ERROR(rpc::check_addresses("advertised_address", {options_.advertised_address}));
    }
    // One thread receives about as much as one NVMe drive writes.
    if (server_.io_thread_count == kAutomaticThreadCount) {
      server_.io_thread_count = std::min<uint64_t>(
          get_usable_core_count(), std::max(kMaxDefaultThreadCount, directories_.size()));
    }
    ASSIGN_OR_RETURN(auto process, ServerProcess::create(server_));
    RealRuntime& runtime = process->get_runtime();
    data::RealDiskProvider disks(runtime, use_direct_writes_);
    for (const std::filesystem::path& directory : directories_) {
      options_.directories.push_back(std::filesystem::absolute(directory));
    }
    options_.name = server_.name;
    options_.listen_address = server_.listen_address;
    options_.ticket_key = process->get_ticket_key();
    if (options_.advertised_address.empty()) {
      options_.advertised_address = server_.replace_wildcard_host().value_or("");
    }
    Status status = process->run_server<data::DataServer>(
        [&] {
          auto server = data::DataServer::start(runtime, process->get_network(), disks,
                                                process->get_metrics(), options_);
          if (server) process->require_success((*server)->wait_until_ready());
          return server;
        },
        [&](data::DataServer& server) { runtime.run_task(server.shut_down()); });
    // A thread that is blocked on a hung disk keeps the process and its sockets, even after
    // SIGKILL.
    if (!disks.wait_for_threads(kDiskCloseTimeout)) ServerProcess::stop_metrics_server();
    return status;
  }

 private:
  Settings settings_;
  ServerSettings server_;
  data::DataServerOptions options_;
  std::vector<std::filesystem::path> directories_;
  bool use_direct_writes_ = true;
};

}  // namespace

void add_data_server_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("data-server", "Run one data server in the foreground");
  set_action(command, [state = std::make_shared<DataServerCommand>(command)] {
    return state->run_server();
  });
}

}  // namespace leasefs::cli
