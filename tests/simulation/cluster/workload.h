// Random file and namespace calls of the applications of a run.
#pragma once

#include "simulation/cluster/cluster.h"
#include "simulation/cluster/recorded_file.h"
#include "simulation/cluster/regular_writes.h"
#include "simulation/cluster/tree_workload.h"

namespace leasefs::simulation {

enum class FileOperation {
  kWrite,
  kRead,
  kSequentialReads,
  kSync,
  kFlush,
  kAppend,
  kTruncate,
  kAcquireLayout,
  kReturnLayout,
  kLock,
  kConcurrentCalls,
  kRegularWrites,
  kOverwriteRegularWrites,
};

struct WorkloadOptions {
  size_t path_count = 2;
  std::optional<RedundancyScheme> erasure_coding;
  uint64_t max_offset = 2048;
  uint64_t max_length = 512;
  DurationRange think_time{0s, 200ms};
  std::vector<FileOperation> operations;  // Drawn uniformly; repeat one to give it more weight.
  double relaxed_probability = 0;
  double removal_probability = 0;
  bool has_migrations = false;
  // False if the faults may outlast a lease or an operation's timeout.
  bool expects_no_errors = true;
};

class Workload {
 public:
  Workload(Simulator& simulator, Recorder& recorder, Report& report, WorkloadOptions options);

  // Starts the tasks of one client process. They end after stop_applications().
  Task<> run_application(ClientMachine& machine);
  // Adds those of TreeWorkload to later applications.
  void enable_trees() { has_trees_ = true; }
  void stop_applications() { is_stopping_ = true; }
  // Locks, writes, appends, reads and commits on every path.
  Task<Status> exercise_files(ClientMachine& machine);
  // Reads parts of each file, which may be incomplete, and then clears its mark.
  Task<Status> accept_losses(Cluster& cluster);

  TreeWorkload& get_trees() { return trees_; }

  std::string draw_path();
  ByteRange draw_range();

 private:
  [[nodiscard]] bool has_operation(FileOperation operation) const;
  // On the root directory, so that it applies to every file.
  Task<> set_erasure_coding(Node& node, client::Session& session);
  Task<> run_file_calls(Node& node, RecordedSession session);
  Task<Status> use_handle(Node& node, RecordedSession session);
  Task<Status> run_operation(Node& node, RecordedFile& file, FileOperation operation);
  Task<Status> run_nested_operation(Node& node, RecordedFile& file);
  Task<Status> write_random_pieces(RecordedFile& file);
  Task<Status> read_sequentially(Node& node, RecordedFile& file);
  Task<Status> remove_path(RecordedSession session, std::string path);
  Task<> run_migrations(Node& node, client::Session& session);
  Task<> run_namespace_calls(Node& node, RecordedSession session);
  void check_outcome(const Node& node, const Status& status);

  Random& random_;
  Recorder& recorder_;
  Report& report_;
  WorkloadOptions options_;
  RegularWrites regular_writes_{random_, options_.max_offset};
  bool is_stopping_ = false;
  bool has_trees_ = false;
  bool has_set_erasure_coding_ = false;
  TreeWorkload trees_{
      random_, report_, is_stopping_,
      [this](const Node& node, const Status& status) { check_outcome(node, status); }};
};

// Returns a request that opens `path` for reading, and creates it if it is missing.
pb::Open::Request make_open_request(const std::string& path, bool is_writable);

}  // namespace leasefs::simulation
