#include "metadata/migration/migration_target.h"

#include "metadata/namespace/inode_records.h"
#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/permissions.h"
#include "metadata/placement/placement_selection.h"
#include "metadata/space/capacity_model.h"
#include "protocol/striping_options.h"

namespace leasefs::metadata {
namespace {

// Each shrinking truncate visits all migrations.
constexpr size_t kMaxMigrationCount = 1024;

bool has_same_settings(const Placement& source, const Placement& target) {
  const auto get_settings = [](const Placement& placement) {
    const bool is_automatic = placement.compression == pb::COMPRESSION_UNSPECIFIED;
    return std::tuple(placement.stripe_unit, placement.stripes.size(), placement.scheme,
                      is_automatic ? pb::COMPRESSION_AUTO : placement.compression);
  };
  return get_settings(source) == get_settings(target);
}

}  // namespace

Result<const File*> get_migration_source(const State& state, const Caller& caller, FileId file_id) {
  if (caller.is_confined()) {
    return make_error(ErrorCode::kNotPermitted,
                      "a migration needs the client key or the operator key, not a per-user key");
  }
  const Inode* inode = state.find_inode(file_id);
  if (inode == nullptr || inode->link_count == 0) {
    return make_error(ErrorCode::kNotFound, "file {} has been removed", file_id);
  }
  if (!is_owner_or_superuser(caller.credentials, *inode)) {
    return make_error(ErrorCode::kNotPermitted, "only user 0 and the owner may migrate file {}",
                      file_id);
  }
  const uint32_t mode = inode->attributes.mode();
  if (!is_superuser(caller.credentials) && clear_set_id_bits(mode) != mode) {
    return make_error(
        ErrorCode::kNotPermitted,
        "only user 0 may migrate file {}, which has a set-user-ID or set-group-ID bit", file_id);
  }
  return get_regular_file(state, *inode);
}

Result<FileId> add_migration_target(stored::Record& record, Term& term, const DataServers& servers,
                                    const Caller& caller, const pb::Open::Request& request) {
  ASSIGN_OR_RETURN(const File* source,
                   get_migration_source(term.state, caller, request.migration_source_id()));
  if (!request.write() || request.iomode() > pb::IOMODE_READ) {
    return make_error(ErrorCode::kInvalidArgument,
                      "migration_source_id requires `write`, and an iomode of at most IOMODE_READ");
  }
  if (term.state.migrations.size() >= kMaxMigrationCount) {
    return make_error(ErrorCode::kRetryLater, "{} files are being migrated", kMaxMigrationCount);
  }
  RETURN_IF_ERROR(check_striping(request.striping()));
  RETURN_IF_ERROR(check_metadata_space(term));
  const pb::StripingOptions striping = apply_default_striping(
      request.striping(), term.options.mirror_count, term.options.stripe_unit);
  stored::CreateInode& creation = *record.add_mutations()->mutable_create_inode();
  RETURN_IF_ERROR(place_file(term, servers, striping, *creation.mutable_file()));
  const pb::Placement& message = creation.file().placement();
  const SharedRing* shared = find_value(term.state.rings, message.ring().ring_id());
  ASSIGN_OR_RETURN(const Placement placement,
                   decode_placement(message, shared != nullptr ? shared->ring : nullptr));
  if (has_same_settings(source->placement, placement)) {
    return make_error(ErrorCode::kExists, "file {} has these settings", source->id);
  }
  RETURN_IF_ERROR(servers.check_scheme(get_scheme(striping)));
  const uint64_t stored_bytes = source->allocation.get_stored_bytes(source->size);
  const uint64_t free_bytes =
      CapacityModel(term, servers).compute_cluster_space(striping).free_bytes;
  if (stored_bytes > free_bytes &&
      servers.count_servers(Health::kUp) == servers.get_servers().size()) {
    return make_error(ErrorCode::kNoSpace,
                      "the copy needs {} until the old one is deleted, and {} are free with {}",
                      format_size(stored_bytes), format_size(free_bytes),
                      describe_scheme(get_scheme(striping)));
  }
  // User 0 owns it, so that the source's quotas do not count its bytes twice.
  const FileId target_id = term.allocate_id(record);
  creation.mutable_attributes()->set_file_id(target_id);
  creation.mutable_attributes()->set_mode(S_IFREG);
  stored::Migration& migration = *record.add_mutations()->mutable_put_migration();
  migration.set_target_id(target_id);
  migration.set_source_id(source->id);
  return target_id;
}

}  // namespace leasefs::metadata
