#include "metadata/inspection_attributes.h"

#include <absl/strings/numbers.h>

#include <algorithm>

#include "metadata/namespace/path_resolution.h"
#include "metadata/namespace/permissions.h"
#include "protocol/system_attributes.h"

namespace leasefs::metadata {
namespace {

// Linux limits the value of an extended attribute to 64 KiB.
constexpr size_t kMaxAttributePageSize = 60 * kKiB;
// Only names that agree in their first 200 bytes need a count.
constexpr uint64_t kMaxSkippedEntryCount = 65'536;

// Removes the last `elements` of `page` until it fits into an attribute, and keeps at least one.
// Returns true if it has removed any.
template <typename Elements>
bool limit_page_size(const google::protobuf::MessageLite& page, Elements& elements) {
  const int initial_count = elements.size();
  for (size_t size = page.ByteSizeLong(); size > kMaxAttributePageSize && elements.size() > 1;) {
    size -= elements.rbegin()->ByteSizeLong();
    elements.RemoveLast();
  }
  return elements.size() < initial_count;
}

auto make_cursor_error(const std::string& cursor) {
  return make_error(ErrorCode::kNoAttribute, "\"{}\" selects no page", cursor);
}

}  // namespace

Task<Result<pb::GetExtendedAttributes::Reply>> InspectionAttributes::get_attribute(
    const Caller& caller, const pb::GetExtendedAttributes::Request& request) {
  const std::string& name = request.name();
  Result<std::string> value;
  if (name == kAttributesAttribute) {
    pb::Stat::Request stat;
    *stat.mutable_location() = request.location();
    stat.set_checks_rewrite(true);
    CO_ASSIGN_OR_RETURN(const auto reply, co_await attributes_.stat_inode(caller, stat));
    value = reply.attributes().SerializeAsString();
  } else if (name.starts_with(kDirectoryPageAttributePrefix)) {
    value = read_directory_page(caller, request.location(),
                                name.substr(kDirectoryPageAttributePrefix.size()));
  } else if (name.starts_with(kLayoutPageAttributePrefix)) {
    value = read_layout_page(caller, request.location(),
                             name.substr(kLayoutPageAttributePrefix.size()));
  } else if (name == kServersAttribute) {
    value = list_server_names();
  } else {
    co_return commands_.get_attribute(caller, request);
  }
  pb::GetExtendedAttributes::Reply reply;
  CO_ASSIGN_OR_RETURN(*reply.mutable_value(), std::move(value));
  co_return reply;
}

Task<Result<pb::SetExtendedAttribute::Reply>> InspectionAttributes::set_attribute(
    const Caller& caller, const pb::SetExtendedAttribute::Request& request) {
  const bool accepts_loss = request.name() == kAcceptLossAttribute && request.has_value();
  if (!accepts_loss && request.name() != kTrashCommandAttribute) {
    co_return commands_.set_attribute(caller, request);
  }
  CO_RETURN_IF_ERROR(co_await attributes_.run_command_once(
      caller, request.location(), accepts_loss ? ChangeScope::kLosses : ChangeScope::kPath,
      [&] { return run_command(caller, request); }));
  co_return pb::SetExtendedAttribute::Reply();
}

Task<Status> InspectionAttributes::run_command(const Caller& caller,
                                               const pb::SetExtendedAttribute::Request& request) {
  if (request.name() == kTrashCommandAttribute) {
    CO_RETURN_IF_ERROR(commands_.set_attribute(caller, request));
    co_return Status();
  }
  pb::AcceptLoss::Request acceptance;
  *acceptance.mutable_context() = request.context();
  *acceptance.mutable_location() = request.location();
  CO_RETURN_IF_ERROR(co_await incomplete_files_.accept_loss(caller, acceptance));
  co_return Status();
}

Result<std::string> InspectionAttributes::read_directory_page(const Caller& caller,
                                                              const pb::Location& location,
                                                              const std::string& cursor) {
  const size_t separator = cursor.find('.');
  uint64_t skipped_count = 0;
  if (separator == std::string::npos ||
      !absl::SimpleAtoi(cursor.substr(0, separator), &skipped_count)) {
    return make_cursor_error(cursor);
  }
  ASSIGN_OR_RETURN(const Inode* directory,
                   resolve_inode(term_.state, caller.credentials, location));
  RETURN_IF_ERROR(check_access(caller.credentials, *directory, R_OK));
  if (skipped_count > kMaxSkippedEntryCount) {
    return make_error(ErrorCode::kLimitExceeded, "the cursor skips {} entries; the limit is {}",
                      skipped_count, kMaxSkippedEntryCount);
  }
  pb::ReadDirectory::Request request;
  *request.mutable_location() = location;
  request.set_start_after(term_.state.entries.skip_entries(
      directory->get_id(), cursor.substr(separator + 1), skipped_count));
  ASSIGN_OR_RETURN(auto page, names_.read_directory(caller, request));
  if (limit_page_size(page, *page.mutable_entries())) page.set_has_more(true);
  return page.SerializeAsString();
}

Result<std::string> InspectionAttributes::read_layout_page(const Caller& caller,
                                                           const pb::Location& location,
                                                           const std::string& cursor) {
  LayoutId first_layout_id = 0;
  if (!absl::SimpleAtoi(cursor, &first_layout_id)) return make_cursor_error(cursor);
  pb::DescribeLayout::Request request;
  *request.mutable_location() = location;
  request.set_first_layout_id(first_layout_id);
  ASSIGN_OR_RETURN(auto page, status_.describe_layout(caller, request));
  if (limit_page_size(page, *page.mutable_holders())) page.set_has_more_holders(true);
  return page.SerializeAsString();
}

std::string InspectionAttributes::list_server_names() const {
  pb::GetServers::Reply reply;
  for (const stored::Server& server : term_.state.servers) {
    pb::ServerAddress& entry = *reply.add_servers();
    entry.set_server_id(server.server_id());
    entry.set_name(server.name());
  }
  return reply.SerializeAsString();
}

}  // namespace leasefs::metadata
