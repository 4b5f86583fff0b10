// The methods that read and change directories.
#pragma once

#include "metadata/namespace/listing_service.h"
#include "metadata/servers/data_servers.h"
#include "metadata/sessions.h"

namespace leasefs::metadata {

class QuotaGrants;

class NamespaceService {
 public:
  static constexpr uint32_t kMaxLinkCount = 65'000;  // As in ext4.

  NamespaceService(Term& term, Sessions& sessions, const DataServers& servers,
                   DirectoryLeases& directory_leases, QuotaGrants& quota_grants)
      : term_(term),
        sessions_(sessions),
        servers_(servers),
        directory_leases_(directory_leases),
        quota_grants_(quota_grants) {}

  Result<pb::MakeNode::Reply> make_node(const Caller& caller, const pb::MakeNode::Request& request);
  Result<pb::Link::Reply> link_inode(const Caller& caller, const pb::Link::Request& request);
  Result<pb::Remove::Reply> remove_name(const Caller& caller, const pb::Remove::Request& request);
  Result<pb::Rename::Reply> rename_entry(const Caller& caller, const pb::Rename::Request& request);
  Result<pb::ReadDirectory::Reply> read_directory(const Caller& caller,
                                                  const pb::ReadDirectory::Request& request) {
    return ListingService(term_, directory_leases_).read_directory(caller, request);
  }

 private:
  template <typename Reply>
  [[nodiscard]] Reply make_attributes_reply(FileId file_id) const;

  Term& term_;
  Sessions& sessions_;
  const DataServers& servers_;
  DirectoryLeases& directory_leases_;
  QuotaGrants& quota_grants_;
};

}  // namespace leasefs::metadata
