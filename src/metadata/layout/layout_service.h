// OPEN, LAYOUTGET, LAYOUTRETURN and LAYOUTERROR.
#pragma once

#include "metadata/layout/conflict_queue.h"
#include "metadata/layout/layout_encoder.h"
#include "metadata/layout/open_pacer.h"
#include "metadata/namespace/directory_leases.h"
#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/read_guard.h"
#include "metadata/placement/repair.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class UsageAuditor;

class LayoutService {
 public:
  LayoutService(Term& term, Sessions& sessions, const DataServers& servers, Grace& grace,
                ConflictQueue& conflict_queue, LayoutEncoder& encoder, Repair& repair,
                DirectoryLeases& directory_leases, UsageAuditor& auditor, RewriteChecker& rewrites,
                ReadGuard& read_guard)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        grace_(grace),
        conflict_queue_(conflict_queue),
        encoder_(encoder),
        repair_(repair),
        directory_leases_(directory_leases),
        auditor_(auditor),
        rewrites_(rewrites),
        read_guard_(read_guard) {}

  Task<Result<pb::Open::Reply>> open_file(const Caller& caller, const pb::Open::Request& request);
  // Returns once its result is durable.
  Task<Result<pb::LayoutGet::Reply>> get_layout(const Caller& caller,
                                                const pb::LayoutGet::Request& request);
  Result<pb::LayoutReturn::Reply> return_layout(const Caller& caller,
                                                const pb::LayoutReturn::Request& request);
  Result<pb::LayoutError::Reply> report_error(const Caller& caller,
                                              const pb::LayoutError::Request& request);
  // True if the shared_layout_id of `request` can serve it on `file`.
  [[nodiscard]] bool may_join_layout(const Caller& caller, const pb::Open::Request& request,
                                     const File& file) const;

 private:
  Task<Result<pb::LayoutGet::Reply>> execute_layout_get(const Caller& caller,
                                                        const pb::LayoutGet::Request& request);
  struct InitialGrant {
    FileId file_id = 0;
    pb::Iomode iomode = pb::IOMODE_NONE;
    bool is_only_writer = false;
  };

  [[nodiscard]] Status check_open(const Caller& caller, const pb::Open::Request& request) const;
  Task<Result<LayoutId>> open_layout(const Caller& caller, const pb::Open::Request& request);
  Result<LayoutId> create_file(const Caller& caller, const pb::Open::Request& request,
                               const ResolvedPath& path);
  void add_truncation(stored::Record& record, const Caller& caller, const File& file) const;
  // Writes `record` together with the new layout.
  LayoutId write_layout(const Caller& caller, const pb::Open::Request& request,
                        const InitialGrant& grant, stored::Record record);
  // Fails if `file` may not get a writable segment now.
  Status prepare_for_writing(const File& file);
  Task<Status> grant_segment(const Caller& caller, const pb::LayoutGet::Request& request);

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  Grace& grace_;
  ConflictQueue& conflict_queue_;
  LayoutEncoder& encoder_;
  Repair& repair_;
  DirectoryLeases& directory_leases_;
  UsageAuditor& auditor_;
  RewriteChecker& rewrites_;
  ReadGuard& read_guard_;
  OpenPacer open_pacer_{term_};
};

}  // namespace leasefs::metadata
