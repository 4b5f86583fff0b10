// Turns a pb::Location into inodes, with search permissions and symbolic links.
#pragma once

#include <functional>

#include "metadata/state/state.h"

namespace leasefs::metadata {

struct ResolvedPath {
  // Null if the path names no entry: it is empty or "/", or ends in "." or "..".
  const Inode* directory = nullptr;
  std::string name;
  const Inode* inode = nullptr;  // Null if `directory` has no entry `name`.
  bool has_trailing_slash = false;
};

// Is invoked for each inode at which a resolution starts, and with the result of each lookup.
using StepVisitor = std::function<void(const ResolvedPath& step)>;

// A missing last component is not an error. An absolute symbolic link starts at the leasefs root.
Result<ResolvedPath> resolve_path(const State& state, const pb::Credentials& credentials,
                                  const pb::Location& location, bool follow_symlink,
                                  const StepVisitor& visit_step = {});
// Like resolve_path(), but fails with kNotFound unless the inode exists.
Result<ResolvedPath> resolve_existing_path(const State& state, const pb::Credentials& credentials,
                                           const pb::Location& location, bool follow_symlink,
                                           const StepVisitor& visit_step = {});
// Returns the inode at `location`, following its follow_symlink.
Result<const Inode*> resolve_inode(const State& state, const pb::Credentials& credentials,
                                   const pb::Location& location,
                                   const StepVisitor& visit_step = {});
// Fails with kIsDirectory or kInvalidArgument unless `inode` is a regular file.
Result<const File*> get_regular_file(const State& state, const Inode& inode);

}  // namespace leasefs::metadata
