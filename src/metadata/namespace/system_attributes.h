// Reads and changes the computed extended attributes of protocol/system_attributes.h.
#pragma once

#include "metadata/servers/data_servers.h"
#include "protocol/system_attributes.h"

namespace leasefs::metadata {

// Like stat(), it needs no permission on `inode`.
Result<std::string> read_system_attribute(const Term& term, const Inode& inode,
                                          const std::string& name);
// Returns the attributes of `inode` after the change. A removal restores the cluster's defaults.
Result<stored::Attributes> change_system_attribute(
    const DataServers& servers, const pb::Credentials& credentials, const Inode& inode,
    const pb::SetExtendedAttribute::Request& request);

}  // namespace leasefs::metadata
