// The extended attributes through which `stat`, `du`, `layout` and `accept-loss` work on a mount,
// for users who have no key. See protocol/system_attributes.h.
#pragma once

#include "metadata/command_attributes.h"
#include "metadata/namespace/incomplete_file_service.h"
#include "metadata/status_service.h"

namespace leasefs::metadata {

class InspectionAttributes {
 public:
  InspectionAttributes(Term& term, CommandAttributes& commands, AttributeService& attributes,
                       NamespaceService& names, IncompleteFileService& incomplete_files,
                       StatusService& status)
      : term_(term),
        commands_(commands),
        attributes_(attributes),
        names_(names),
        incomplete_files_(incomplete_files),
        status_(status) {}

  // These pass all other names to the CommandAttributes.
  Task<Result<pb::GetExtendedAttributes::Reply>> get_attribute(
      const Caller& caller, const pb::GetExtendedAttributes::Request& request);
  Task<Result<pb::SetExtendedAttribute::Reply>> set_attribute(
      const Caller& caller, const pb::SetExtendedAttribute::Request& request);

 private:
  Task<Status> run_command(const Caller& caller, const pb::SetExtendedAttribute::Request& request);
  // `cursor` is the part of the attribute's name after its prefix.
  Result<std::string> read_directory_page(const Caller& caller, const pb::Location& location,
                                          const std::string& cursor);
  Result<std::string> read_layout_page(const Caller& caller, const pb::Location& location,
                                       const std::string& cursor);
  [[nodiscard]] std::string list_server_names() const;

  Term& term_;
  CommandAttributes& commands_;
  AttributeService& attributes_;
  NamespaceService& names_;
  IncompleteFileService& incomplete_files_;
  StatusService& status_;
};

}  // namespace leasefs::metadata
