// Trees that change rarely enough to be leased. One task changes each, and the tasks of all clients
// check their lookups, listings and reads against the versions that were current during the call.
#pragma once

#include "simulation/cluster/cluster.h"

namespace leasefs::simulation {

class TreeWorkload {
 public:
  using OutcomeCheck = std::function<void(const Node&, const Status&)>;

  TreeWorkload(Random& random, Report& report, const bool& is_stopping, OutcomeCheck check_outcome)
      : random_(random),
        report_(report),
        is_stopping_(is_stopping),
        check_outcome_(std::move(check_outcome)) {}

  Task<> run_changes(Node& node, client::Session& session);
  Task<> run_lookups(Node& node, client::Session& session);
  // Call it after the other tasks have ended.
  Task<Status> remove_files(client::Session& session);

 private:
  struct Inode {
    uint32_t mode = 0;
    std::string content;
  };
  struct Version {
    std::map<std::string, size_t> names;  // Paths from the tree's root, with indexes of `inodes`.
    std::vector<Inode> inodes;            // Removed ones too.

    [[nodiscard]] std::string describe_path(const std::string& path) const;
    [[nodiscard]] std::string describe_listing(const std::string& path) const;
  };
  struct Tree {
    std::string root;
    // The last one may not have taken effect. After an error it is never completed.
    std::vector<Version> versions;
    size_t completed_index = 0;
    std::map<FileId, size_t> inode_indexes;
  };

  Task<Status> change_tree(Tree& tree, client::Session& session, std::string path);
  Task<Status> create_inode(Tree& tree, client::Session& session, std::string path);
  Task<Status> write_file(Tree& tree, client::Session& session, std::string path);
  Task<Status> rename_inode(Tree& tree, client::Session& session, std::string path);
  Task<Status> check_path(Node& node, const Tree& tree, client::Session& session, std::string path);
  Task<Status> check_content(Node& node, const Tree& tree, client::Session& session,
                             FileId file_id);
  void check_result(const Tree& tree, size_t first_index, std::string_view call,
                    const std::string& result,
                    absl::FunctionRef<std::string(const Version&)> describe);
  std::string draw_path();

  Random& random_;
  Report& report_;
  const bool& is_stopping_;
  OutcomeCheck check_outcome_;
  size_t tree_count_ = 0;
  std::vector<std::shared_ptr<Tree>> trees_;
};

}  // namespace leasefs::simulation
