#include "metadata/namespace/system_attributes.h"

#include <absl/strings/ascii.h>

#include <algorithm>

#include "metadata/namespace/incomplete_file_service.h"
#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/permissions.h"
#include "protocol/striping_options.h"

namespace leasefs::metadata {
namespace {

pb::StripingOptions get_striping(const State& state, const Inode& inode) {
  if (inode.is_directory()) return inode.attributes.striping();
  const File& file = *state.find_file(inode.get_id());
  pb::StripingOptions striping;
  striping.set_stripe_unit(file.placement.stripe_unit);
  striping.set_stripe_count(file.placement.stripes.size());
  set_scheme(striping, file.placement.scheme);
  striping.set_compression(std::max(file.placement.compression, pb::COMPRESSION_AUTO));
  return striping;
}

pb::StripingOptions apply_defaults(const MetadataServerOptions& options,
                                   const pb::StripingOptions& striping) {
  pb::StripingOptions effective =
      apply_default_striping(striping, options.mirror_count, options.stripe_unit);
  effective.set_compression(std::max(striping.compression(), pb::COMPRESSION_AUTO));
  return effective;
}

Result<std::string> find_directory_path(const State& state, const Inode& directory) {
  std::optional<std::string> path = state.usage.get_path(directory.get_id());
  if (!path)
    return make_error(ErrorCode::kNotFound, "directory {} has no name", directory.get_id());
  if (path->size() <= kMaxPathLength) return std::move(*path);
  return make_error(ErrorCode::kNameTooLong, "the path of directory {} exceeds {} bytes",
                    directory.get_id(), kMaxPathLength);
}

}  // namespace

Result<std::string> read_system_attribute(const Term& term, const Inode& inode,
                                          const std::string& name) {
  if (name == kClusterIdAttribute) return fmt::format("{:016x}", term.state.settings.cluster_id());
  if (name == kPathAttribute && inode.is_directory()) return find_directory_path(term.state, inode);
  if (inode.is_directory() || inode.is_regular()) {
    if (name == kRequireCompleteAttribute) return requires_complete(term.state, inode) ? "1" : "0";
    const pb::StripingOptions striping = get_striping(term.state, inode);
    if (name == kStripingAttribute) return format_striping(striping);
    if (name == kEffectiveStripingAttribute) {
      return format_striping(apply_defaults(term.options, striping));
    }
  }
  return make_error(ErrorCode::kNoAttribute, "inode {} has no attribute \"{}\"", inode.get_id(),
                    name);
}

Result<stored::Attributes> change_system_attribute(
    const DataServers& servers, const pb::Credentials& credentials, const Inode& inode,
    const pb::SetExtendedAttribute::Request& request) {
  if (request.name() != kStripingAttribute && request.name() != kRequireCompleteAttribute) {
    return make_error(ErrorCode::kNotPermitted, "\"{}\" is read-only", request.name());
  }
  if (!inode.is_directory()) {
    return make_error(ErrorCode::kNotDirectory,
                      "only a directory's {} can change, and a file gets it from there",
                      request.name());
  }
  if (!is_owner_or_superuser(credentials, inode)) {
    return make_error(ErrorCode::kNotPermitted, "user {} does not own directory {}",
                      credentials.user_id(), inode.get_id());
  }
  if (request.must_create()) return make_error(ErrorCode::kExists, "{} exists", request.name());
  stored::Attributes attributes = inode.attributes;
  if (request.name() == kRequireCompleteAttribute) {
    const absl::string_view value = absl::StripAsciiWhitespace(request.value());
    attributes.clear_requires_complete();
    if (value == "0" || value == "1") attributes.set_requires_complete(value == "1");
    if (attributes.has_requires_complete() == request.has_value()) return attributes;
    return make_error(ErrorCode::kInvalidArgument, "{} must be 0 or 1", request.name());
  }
  pb::StripingOptions striping;
  if (request.has_value()) {
    ASSIGN_OR_RETURN(striping, apply_striping_text(attributes.striping(), request.value()));
  }
  RETURN_IF_ERROR(check_striping(striping));
  if (has_scheme(striping) && (!has_scheme(attributes.striping()) ||
                               get_scheme(striping) != get_scheme(attributes.striping()))) {
    RETURN_IF_ERROR(servers.check_scheme(get_scheme(striping)));
  }
  *attributes.mutable_striping() = striping;
  return attributes;
}

}  // namespace leasefs::metadata
