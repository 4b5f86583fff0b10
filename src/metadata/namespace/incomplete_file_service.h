// Sets and clears the loss states of files, and refuses the calls that they forbid.
#pragma once

#include "metadata/layout/recalls.h"
#include "metadata/namespace/namespace_service.h"
#include "metadata/namespace/rewrite_checker.h"

namespace leasefs::metadata {

// A read-only extended attribute of incomplete files. Its value is the highest lost offset.
inline constexpr std::string_view kIncompleteAttributeName = "user.leasefs.incomplete";

// True if the nearest setting of `requires_complete` at or above a name of the inode is true.
bool requires_complete(const State& state, const Inode& inode);
// True if a read-only open of `file` depends on whether it has been rewritten.
bool needs_rewrite_check(const State& state, const File& file);
// Fails with kDataLost if the file is in either state and requires_complete() holds.
Status check_read_only_open(const State& state, const File& file);

class IncompleteFileService {
 public:
  IncompleteFileService(Term& term, Sessions& sessions, Recalls& recalls, NamespaceService& names,
                        RewriteChecker& rewrites)
      : term_(term), sessions_(sessions), recalls_(recalls), names_(names), rewrites_(rewrites) {}

  Task<Result<pb::MarkIncomplete::Reply>> mark_incomplete(
      const Caller& caller, const pb::MarkIncomplete::Request& request);
  Task<Result<pb::AcceptLoss::Reply>> accept_loss(const Caller& caller,
                                                  const pb::AcceptLoss::Request& request);
  // Has the writers of the source, or of the files directly in it, commit or report their writes.
  // Fails with kDataLost if the state of such a file then forbids the rename.
  Task<Result<pb::Rename::Reply>> rename_if_complete(const Caller& caller,
                                                     const pb::Rename::Request& request);

 private:
  // Returns those that have a loss or are open for writing.
  [[nodiscard]] std::vector<FileId> find_source_files(const Caller& caller,
                                                      const pb::Rename::Request& request) const;
  // Returns the files of which a writer has ended meanwhile without a commit.
  Task<absl::btree_set<FileId>> flush_writers(const Caller& caller, std::vector<FileId> file_ids);
  [[nodiscard]] bool replaces_file(const Caller& caller, const pb::Rename::Request& request,
                                   const File& file) const;
  // Tells the holders of the file's layouts that its view has changed.
  void announce_view(FileId file_id);
  Task<> announce_views();

  Term& term_;
  Sessions& sessions_;
  Recalls& recalls_;
  NamespaceService& names_;
  RewriteChecker& rewrites_;
  absl::btree_set<FileId> unannounced_file_ids_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
