#include "admin/mounted_inspection.h"

#include <linux/limits.h>
#include <sys/stat.h>
#include <sys/xattr.h>

#include <algorithm>
#include <cerrno>

#include "protocol/listing.h"
#include "protocol/system_attributes.h"

namespace leasefs::admin {
namespace {

// With the prefix and a count, it stays below XATTR_NAME_MAX.
constexpr size_t kMaxCursorNameLength = 200;

template <typename Message>
Result<Message> read_entry_message(const std::string& path, const std::string& name) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::lgetxattr(path.c_str(), name.c_str(), value.data(), value.size());
  if (size < 0) return make_system_error(errno, path);
  Message message;
  if (message.ParseFromArray(value.data(), static_cast<int>(size))) return message;
  return make_error(ErrorCode::kCorrupt, "{}: the value of {} is malformed", path, name);
}

Result<std::vector<pb::DirectoryEntry>> list_mounted_directory(const std::string& path) {
  std::vector<pb::DirectoryEntry> entries;
  while (true) {
    const std::string name =
        entries.empty() ? "" : entries.back().name().substr(0, kMaxCursorNameLength);
    const auto later = std::ranges::upper_bound(entries, name, {}, &pb::DirectoryEntry::name);
    ASSIGN_OR_RETURN(const auto page,
                     read_entry_message<pb::ReadDirectory::Reply>(
                         path, fmt::format("{}{}.{}", kDirectoryPageAttributePrefix,
                                           entries.end() - later, name)));
    RETURN_IF_ERROR(add_error_subject(path, check_entry_attributes(page)));
    entries.insert(entries.end(), page.entries().begin(), page.entries().end());
    if (!page.has_more()) return entries;
  }
}

// PATH_MAX limits the depth of the recursion.
Status visit_mounted_entry(const std::string& path, const pb::Attributes& attributes, size_t depth,
                           const TreeVisitor& visit,
                           const ListingErrorHandler& handle_listing_error) {
  if (S_ISDIR(attributes.mode())) {
    const auto entries = list_mounted_directory(path);
    if (is_file_gone(entries)) return {};
    if (!entries) return handle_listing_error(path, entries.error());
    for (const pb::DirectoryEntry& entry : *entries) {
      RETURN_IF_ERROR(visit_mounted_entry(join_path(path, entry.name()), entry.attributes(),
                                          depth + 1, visit, handle_listing_error));
    }
  }
  return visit({.text = path}, attributes, depth);
}

}  // namespace

Result<pb::Attributes> read_mounted_attributes(const std::string& path) {
  return read_entry_message<pb::Attributes>(path, kAttributesAttribute);
}

Result<std::optional<pb::Attributes>> read_descriptor_attributes(int descriptor,
                                                                 const std::string& path) {
  std::string value(XATTR_SIZE_MAX, '\0');
  const ssize_t size = ::fgetxattr(descriptor, kAttributesAttribute, value.data(), value.size());
  if (size < 0 && errno == EIO) return make_system_error(errno, path);
  pb::Attributes attributes;
  if (size < 0 || !attributes.ParseFromArray(value.data(), static_cast<int>(size)))
    return std::nullopt;
  return attributes;
}

Result<pb::DescribeLayout::Reply> read_mounted_layout(const std::string& path) {
  const auto read_page = [&](LayoutId first_layout_id) {
    return read_entry_message<pb::DescribeLayout::Reply>(
        path, fmt::format("{}{}", kLayoutPageAttributePrefix, first_layout_id));
  };
  ASSIGN_OR_RETURN(auto layout, read_page(0));
  for (bool has_more = !layout.holders().empty(); has_more;) {
    ASSIGN_OR_RETURN(const auto page, read_page(layout.holders().rbegin()->layout_id() + 1));
    layout.mutable_holders()->MergeFrom(page.holders());
    has_more = !page.holders().empty();
  }
  return layout;
}

Result<pb::GetServers::Reply> read_mounted_server_names(const std::string& path) {
  return read_entry_message<pb::GetServers::Reply>(path, kServersAttribute);
}

Status accept_mounted_loss(const std::string& path) {
  if (::lsetxattr(path.c_str(), kAcceptLossAttribute, "1", 1, 0) == 0) return {};
  return make_system_error(errno, path);
}

Status walk_mounted_tree(const std::string& path, const TreeVisitor& visit,
                         const ListingErrorHandler& handle_listing_error) {
  ASSIGN_OR_RETURN(const auto attributes, read_mounted_attributes(path));
  return visit_mounted_entry(path, attributes, 0, visit, handle_listing_error);
}

}  // namespace leasefs::admin
