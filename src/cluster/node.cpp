#include "cluster/node.h"

#include <absl/strings/numbers.h>

#include <csignal>
#include <fstream>

#include "cluster/loopback.h"
#include "etcd/member/member.h"
#include "system/process.h"

namespace leasefs::cluster {
namespace {

namespace fs = std::filesystem;

struct KindTraits {
  NodeKind kind;
  std::string_view name_prefix;
  std::vector<std::string> subcommand;
};

// Indexed by NodeKind.
const std::array<KindTraits, 3> kKindTraits = {{
    {NodeKind::kEtcd, "etcd", {"etcd", "run"}},
    {NodeKind::kMetadataServer, "mds", {"metadata-server"}},
    {NodeKind::kDataServer, "ds", {"data-server"}},
}};

const KindTraits& get_traits(NodeKind kind) {
  return kKindTraits[static_cast<size_t>(kind)];
}

// Includes the inode of `directory`, so that a copy of it does not claim the original's process.
Result<std::string> identify_process(pid_t pid, const fs::path& directory) {
  ASSIGN_OR_RETURN(std::string process, system::get_process_identity(pid));
  ASSIGN_OR_RETURN(std::string inode, system::get_file_identity(directory));
  return process + inode;
}

}  // namespace

Node::Node(const fs::path& cluster_directory, NodeKind kind, size_t index)
    : kind_(kind),
      index_(index),
      directory_(cluster_directory / fmt::format("{}{}", get_traits(kind).name_prefix, index)) {}

Result<Node> Node::parse_name(const fs::path& cluster_directory, std::string_view name) {
  for (const KindTraits& traits : kKindTraits) {
    size_t index = 0;
    if (name.starts_with(traits.name_prefix) &&
        absl::SimpleAtoi(std::string(name.substr(traits.name_prefix.size())), &index) &&
        index < kMaxDataServerCount) {
      Node node(cluster_directory, traits.kind, index);
      if (node.get_name() == name) return node;
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "node name \"{}\" is not etcdN, mdsN or dsN with N below {}", name,
                    kMaxDataServerCount);
}

std::optional<pid_t> Node::find_process() const {
  pid_t pid = 0;
  if (!absl::SimpleAtoi(system::read_file(directory_ / "pid").value_or(""), &pid)) return {};
  Result<std::string> identity = identify_process(pid, directory_);
  if (!identity || system::read_file(directory_ / "process").value_or("") != *identity) return {};
  return pid;
}

Result<bool> Node::start_process() const {
  ASSIGN_OR_RETURN(system::FileLock lock, system::FileLock::acquire(directory_ / "lock"));
  if (is_running()) return false;
  std::vector<std::string> command = get_traits(kind_).subcommand;
  command.insert(command.begin(), system::get_program_path());
  command.insert(command.end(), {"--config", get_config_path()});
  ASSIGN_OR_RETURN(pid_t pid, system::start_daemon(command, directory_ / "log"));
  // Every client waits for one thread of this process. See journal/fixed-cost.md.
  if (kind_ == NodeKind::kMetadataServer) system::raise_daemon_priority(pid);
  constexpr auto kCached = system::Durability::kCached;
  Status status = system::replace_file(directory_ / "process",
                                       identify_process(pid, directory_).value_or(""), kCached);
  if (status) status = system::replace_file(directory_ / "pid", fmt::format("{}\n", pid), kCached);
  if (!status) kill(pid, SIGKILL);
  RETURN_IF_ERROR(status);
  return true;
}

void Node::send_signal(int signal_number) const {
  if (std::optional<pid_t> pid = find_process()) kill(*pid, signal_number);
}

// `leasefs etcd run` may run etcd as a child first; it has finished once it has become etcd.
Result<bool> Node::is_listening(const std::string& address) const {
  RETURN_IF_ERROR(check_running());
  if (kind_ == NodeKind::kEtcd) {
    std::string path = fmt::format("/proc/{}/cmdline", find_process().value_or(0));
    if (system::read_file(path).value_or("").find("--peer-key-file=") == std::string::npos) {
      return false;
    }
  }
  return has_listener(address);
}

bool Node::is_waiting_for_members() const {
  const auto name = system::read_file(fmt::format("/proc/{}/comm", find_process().value_or(0)));
  return name && name->starts_with(etcd::kWaitingProcessName);
}

Status Node::check_running() const {
  if (is_running()) return {};
  return make_error(ErrorCode::kIo, "{} has exited; {}", get_name(), describe_log());
}

std::string Node::describe_log() const {
  constexpr std::streamoff kTailSize = 1500;
  std::ifstream log(directory_ / "log", std::ios::ate);
  bool is_truncated = log.tellg() > kTailSize;
  log.seekg(is_truncated ? -kTailSize : 0, is_truncated ? std::ios::end : std::ios::beg);
  std::string tail(std::istreambuf_iterator<char>(log), {});
  if (tail.ends_with('\n')) tail.pop_back();
  if (is_truncated) tail.erase(0, tail.find('\n') + 1);
  return fmt::format("{} ends with:\n{}", (directory_ / "log").string(), tail);
}

}  // namespace leasefs::cluster
