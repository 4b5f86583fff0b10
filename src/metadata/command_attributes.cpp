#include "metadata/command_attributes.h"

#include <absl/strings/numbers.h>

#include "protocol/system_attributes.h"

namespace leasefs::metadata {
namespace {

Result<std::string> get_directory_path(const State& state, const Inode& inode) {
  if (auto path = state.usage.get_path(inode.get_id())) return std::move(*path);
  return make_error(ErrorCode::kNotDirectory, "inode {} is not a directory", inode.get_id());
}

}  // namespace

Result<pb::GetExtendedAttributes::Reply> CommandAttributes::get_attribute(
    const Caller& caller, const pb::GetExtendedAttributes::Request& request) {
  const std::string& name = request.name();
  if (name != kQuotasAttribute && !name.starts_with(kTrashPageAttributePrefix)) {
    return attributes_.get_extended_attributes(caller, request);
  }
  const State& state = term_.state;
  ASSIGN_OR_RETURN(const Inode* inode,
                   resolve_inode(state, caller.credentials, request.location()));
  RETURN_IF_ERROR(get_directory_path(state, *inode));
  pb::GetExtendedAttributes::Reply reply;
  if (name == kQuotasAttribute) {
    reply.set_value(
        report_own_quotas(state, caller.credentials, inode->get_id()).SerializeAsString());
  } else {
    ASSIGN_OR_RETURN(*reply.mutable_value(), list_trash(caller, *inode, name));
  }
  return reply;
}

Result<std::string> CommandAttributes::list_trash(const Caller& caller, const Inode& directory,
                                                  const std::string& name) {
  uint64_t entry_id = 0;
  if (!absl::SimpleAtoi(name.substr(kTrashPageAttributePrefix.size()), &entry_id)) {
    return make_error(ErrorCode::kNoAttribute, "\"{}\" does not end with an entry id", name);
  }
  pb::TrashSelection selection;
  ASSIGN_OR_RETURN(*selection.mutable_path(), get_directory_path(term_.state, directory));
  selection.set_start_entry_id(entry_id);
  ASSIGN_OR_RETURN(const auto page,
                   trash_.list_page(caller.credentials, selection, directory.get_id()));
  return page.SerializeAsString();
}

Result<pb::SetExtendedAttribute::Reply> CommandAttributes::set_attribute(
    const Caller& caller, const pb::SetExtendedAttribute::Request& request) {
  if (request.name() != kTrashCommandAttribute) {
    return attributes_.set_extended_attribute(caller, request);
  }
  RETURN_IF_ERROR(run_trash_command(caller, request));
  return {};
}

Status CommandAttributes::run_trash_command(const Caller& caller,
                                            const pb::SetExtendedAttribute::Request& request) {
  ASSIGN_OR_RETURN(const Inode* directory,
                   resolve_inode(term_.state, caller.credentials, request.location()));
  ASSIGN_OR_RETURN(const std::string scope_path, get_directory_path(term_.state, *directory));
  pb::TrashCommand command;
  if (!command.ParseFromString(request.value())) command.Clear();
  switch (command.kind_case()) {
    case pb::TrashCommand::kSetRetention:
      *command.mutable_set_retention()->mutable_location() = request.location();
      RETURN_IF_ERROR(trash_.set_retention(caller, command.set_retention()));
      return {};
    case pb::TrashCommand::kUndelete:
      return trash_.restore_entry(caller.credentials, command.undelete(), scope_path);
    case pb::TrashCommand::kPurge:
      return trash_.purge_ids(caller.credentials, command.purge(), scope_path);
    case pb::TrashCommand::KIND_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "the value of \"{}\" is no TrashCommand",
                    request.name());
}

}  // namespace leasefs::metadata
