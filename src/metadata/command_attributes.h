// The extended attributes through which `quota show`, `trash` and `undelete` work on a mount, for
// users who have no key. See protocol/system_attributes.h.
#pragma once

#include "metadata/namespace/attribute_service.h"
#include "metadata/quota/quota_service.h"
#include "metadata/trash/trash_service.h"

namespace leasefs::metadata {

class CommandAttributes {
 public:
  CommandAttributes(Term& term, AttributeService& attributes, TrashService& trash)
      : term_(term), attributes_(attributes), trash_(trash) {}

  // These pass all other names to the AttributeService.
  Result<pb::GetExtendedAttributes::Reply> get_attribute(
      const Caller& caller, const pb::GetExtendedAttributes::Request& request);
  Result<pb::SetExtendedAttribute::Reply> set_attribute(
      const Caller& caller, const pb::SetExtendedAttribute::Request& request);

 private:
  Result<std::string> list_trash(const Caller& caller, const Inode& directory,
                                 const std::string& name);
  Status run_trash_command(const Caller& caller, const pb::SetExtendedAttribute::Request& request);

  Term& term_;
  AttributeService& attributes_;
  TrashService& trash_;
};

}  // namespace leasefs::metadata
