// The methods of protocol/trash.proto, and the expiry of trash entries. See journal/trash.md.
#pragma once

#include "metadata/namespace/directory_leases.h"
#include "metadata/namespace/path_resolution.h"
#include "metadata/sessions.h"
#include "protocol/trash.pb.h"

namespace leasefs::metadata {

class QuotaGrants;

class TrashService {
 public:
  TrashService(Term& term, DirectoryLeases& directory_leases, QuotaGrants& quota_grants);

  Result<pb::SetTrashRetention::Reply> set_retention(const Caller& caller,
                                                     const pb::SetTrashRetention::Request& request);
  Result<pb::ListTrash::Reply> list_entries(const Caller& caller,
                                            const pb::ListTrash::Request& request);
  Result<pb::Undelete::Reply> restore_entries(const Caller& caller,
                                              const pb::Undelete::Request& request);
  Result<pb::PurgeTrash::Reply> purge_entries(const Caller& caller,
                                              const pb::PurgeTrash::Request& request);
  // Adds the size of the trash to a kNoSpace error, because a deletion may have freed nothing.
  void annotate_error(Error& error) const;

  // The path of `selection` is canonical, and `directory_id` its deepest existing directory.
  [[nodiscard]] Result<pb::ListTrash::Reply> list_page(const pb::Credentials& credentials,
                                                       const pb::TrashSelection& selection,
                                                       FileId directory_id) const;
  // These two refuse an entry or a target outside `scope_path`.
  Status restore_entry(const pb::Credentials& credentials, const pb::Undelete::Item& item,
                       std::string_view scope_path);
  Status purge_ids(const pb::Credentials& credentials, const pb::PurgeTrash::Request& request,
                   std::string_view scope_path);

 private:
  // A mount's kernel never revives a removed directory that is still some process's working
  // directory, so a directory is restored as a new inode. Returns its id.
  FileId add_directory_copy(stored::Record& record, const Inode& directory) const;
  Task<> expire_entries();

  Term& term_;
  DirectoryLeases& directory_leases_;
  QuotaGrants& quota_grants_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
