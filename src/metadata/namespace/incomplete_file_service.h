// Sets and clears the mark of files whose writes were lost, and keeps them from being renamed.
#pragma once

#include "metadata/layout/recalls.h"
#include "metadata/namespace/namespace_service.h"

namespace leasefs::metadata {

// A read-only extended attribute of incomplete files. Its value lists the lost ranges.
inline constexpr std::string_view kIncompleteAttributeName = "user.leasefs.incomplete";

class IncompleteFileService {
 public:
  IncompleteFileService(Term& term, Sessions& sessions, Recalls& recalls, NamespaceService& names)
      : term_(term), sessions_(sessions), recalls_(recalls), names_(names) {}

  Task<Result<pb::MarkIncomplete::Reply>> mark_incomplete(
      const Caller& caller, const pb::MarkIncomplete::Request& request);
  Result<pb::AcceptLoss::Reply> accept_loss(const Caller& caller,
                                            const pb::AcceptLoss::Request& request);
  // Has the source's writers on other clients commit or mark their writes. Fails with kDataLost if
  // the source is then incomplete, or if one of them lost its layout without an answer, or if it
  // would replace a file while it has an unreported loss.
  Task<Result<pb::Rename::Reply>> rename_if_complete(const Caller& caller,
                                                     const pb::Rename::Request& request);

 private:
  [[nodiscard]] std::vector<const File*> find_source_files(
      const Caller& caller, const pb::Rename::Request& request) const;
  Task<Status> flush_source_files(const Caller& caller, const pb::Rename::Request& request);
  [[nodiscard]] Status check_replacement(const Caller& caller,
                                         const pb::Rename::Request& request) const;
  // Writes `record` unless it is empty, and tells the holders of the file's layouts.
  void write_mark(const File& file, stored::Record record);
  Task<> announce_views();

  Term& term_;
  Sessions& sessions_;
  Recalls& recalls_;
  NamespaceService& names_;
  absl::btree_set<FileId> unannounced_file_ids_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
