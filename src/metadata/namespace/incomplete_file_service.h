// Sets and clears the loss states of files, and refuses the calls that they forbid.
#pragma once

#include "metadata/layout/recalls.h"
#include "metadata/namespace/namespace_service.h"
#include "metadata/namespace/rewrite_checker.h"

namespace leasefs::metadata {

// A read-only extended attribute of incomplete files. Its value is the highest lost offset.
inline constexpr std::string_view kIncompleteAttributeName = "user.leasefs.incomplete";

class IncompleteFileService {
 public:
  IncompleteFileService(Term& term, Sessions& sessions, Recalls& recalls, NamespaceService& names,
                        RewriteChecker& rewrites)
      : term_(term), sessions_(sessions), recalls_(recalls), names_(names), rewrites_(rewrites) {}

  Task<Result<pb::MarkIncomplete::Reply>> mark_incomplete(
      const Caller& caller, const pb::MarkIncomplete::Request& request);
  Task<Result<pb::AcceptLoss::Reply>> accept_loss(const Caller& caller,
                                                  const pb::AcceptLoss::Request& request);
  // These two have the writers of the source, or of the files at any depth below it, commit or
  // report their writes. They fail with kDataLost if the state of such a file then forbids a new
  // name.
  Task<Result<pb::Rename::Reply>> rename_if_complete(const Caller& caller,
                                                     const pb::Rename::Request& request);
  Task<Result<pb::Link::Reply>> link_if_complete(const Caller& caller,
                                                 const pb::Link::Request& request);

 private:
  // Returns the files below the source that the new name makes final.
  template <typename Request>
  Task<Result<absl::btree_set<FileId>>> check_source(const Caller& caller, const Request& request);
  // Returns the files of which a writer has ended meanwhile without a commit. The eviction of an
  // appender sets no state, so one is flushed only if `renamed_id` is its file or its directory.
  Task<absl::btree_set<FileId>> flush_writers(const Caller& caller,
                                              absl::btree_set<FileId> file_ids,
                                              FileId renamed_id = 0);
  // Writers that were aborted before the last rewrite of these files can no longer mark them.
  void retire_aborts(const absl::btree_set<FileId>& file_ids);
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
