// One process of a local cluster, and its directory: config.toml, pid, log and data/.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

#include "common/result.h"

namespace leasefs::cluster {

enum class NodeKind { kEtcd, kMetadataServer, kDataServer };

inline constexpr size_t kMaxDataServerCount = 4096;

class Node {
 public:
  Node(const std::filesystem::path& cluster_directory, NodeKind kind, size_t index);
  // Accepts names such as "etcd0", "mds1" and "ds12". The node need not exist.
  static Result<Node> parse_name(const std::filesystem::path& cluster_directory,
                                 std::string_view name);

  [[nodiscard]] NodeKind get_kind() const { return kind_; }
  [[nodiscard]] size_t get_index() const { return index_; }
  [[nodiscard]] std::string get_name() const { return directory_.filename(); }
  [[nodiscard]] std::filesystem::path get_config_path() const { return directory_ / "config.toml"; }
  [[nodiscard]] std::filesystem::path get_data_path() const { return directory_ / "data"; }

  // A zombie, or another process with the recorded pid, does not count.
  [[nodiscard]] std::optional<pid_t> find_process() const;
  [[nodiscard]] bool is_running() const { return find_process().has_value(); }
  // Does nothing, and returns false, if the node is running.
  [[nodiscard]] Result<bool> start_process() const;
  void send_signal(int signal_number) const;

  // True once the process has finished its start-up and listens on `address`. Fails, with the end
  // of the log, if it has exited.
  [[nodiscard]] Result<bool> is_listening(const std::string& address) const;
  // True for an etcd member that cannot start until other members do.
  [[nodiscard]] bool is_waiting_for_members() const;
  [[nodiscard]] Status check_running() const;
  // Returns the path and the last lines of the log.
  [[nodiscard]] std::string describe_log() const;

 private:
  NodeKind kind_;
  size_t index_;
  std::filesystem::path directory_;
};

}  // namespace leasefs::cluster
