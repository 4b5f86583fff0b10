#include "metadata/namespace/inode_records.h"

#include <algorithm>

#include "metadata/namespace/metadata_space.h"
#include "metadata/namespace/permissions.h"
#include "metadata/quota/quota_checks.h"
#include "protocol/striping_options.h"

namespace leasefs::metadata {
namespace {

void set_entry(stored::Entry& entry, const ResolvedPath& path) {
  entry.set_directory_id(path.directory->get_id());
  entry.set_name(path.name);
}

Status check_node_type(const pb::Credentials& credentials, const pb::MakeNode::Request& request) {
  const std::string& target = request.symlink_target();
  switch (request.mode() & S_IFMT) {
    case S_IFREG:
    case S_IFDIR:
      return check_striping(request.striping());
    case S_IFIFO:
    case S_IFSOCK:
      return {};
    case S_IFCHR:
    case S_IFBLK:
      if (is_superuser(credentials)) return {};
      return make_error(ErrorCode::kNotPermitted, "only user 0 may create a device node");
    case S_IFLNK:
      if (target.empty()) return make_error(ErrorCode::kNotFound, "symlink_target is empty");
      if (target.size() > kMaxPathLength) {
        return make_error(ErrorCode::kNameTooLong, "symlink_target has {} bytes; the limit is {}",
                          target.size(), kMaxPathLength);
      }
      if (target.find('\0') == std::string::npos) return {};
      return make_error(ErrorCode::kInvalidArgument, "symlink_target contains a NUL byte");
    default:
      return make_error(ErrorCode::kInvalidArgument, "mode {:o} has no valid file type",
                        request.mode());
  }
}

// A size_hint only lowers the stripe count of the directory.
pb::StripingOptions inherit_striping(const Term& term, const Inode& directory,
                                     const pb::StripingOptions& requested) {
  pb::StripingOptions striping = merge_striping(directory.attributes.striping(), requested);
  if (requested.size_hint() != 0 && requested.stripe_count() == 0) {
    const uint64_t unit =
        apply_default_striping(striping, term.options.mirror_count, term.options.stripe_unit)
            .stripe_unit();
    striping.set_stripe_count(
        std::min<uint64_t>(striping.stripe_count(), (requested.size_hint() - 1) / unit + 1));
  }
  return striping;
}

uint64_t estimate_freed_bytes(Term& term, ServerId server_id) {
  return term.space_ledger.get_removals(server_id).get_unreported_bytes(
      term.state.replicas.get_removed_bytes(server_id));
}

// A placement outlasts the free space that was reported before a removal. Full servers are no
// candidates, so this fails with kRetryLater if one is about to free half of the candidates' mean
// free space, or anything while they have too few failure domains.
Status add_freed_bytes(Term& term, const DataServers& servers, uint32_t replica_count,
                       std::span<Candidate> candidates) {
  uint64_t reported_bytes = 0;
  for (Candidate& candidate : candidates) {
    reported_bytes += candidate.free_bytes;
    candidate.free_bytes += estimate_freed_bytes(term, candidate.server_id);
  }
  if (candidates.size() == servers.get_servers().size()) return {};
  const uint64_t min_awaited_bytes =
      count_domains(candidates) < replica_count ? 0 : reported_bytes / candidates.size() / 2;
  for (const RegisteredServer& server : servers.get_servers()) {
    if (!server.is_up() || !server.report.is_full()) continue;
    const stored::Server& stored = term.state.get_server(server.id);
    if (!stored.is_draining() && estimate_freed_bytes(term, server.id) > min_awaited_bytes) {
      return make_error(ErrorCode::kRetryLater,
                        "data server {} has yet to free the space of removed files", stored.name());
    }
  }
  return {};
}

// Every shard index needs a server. Those that are down get retired shards.
std::vector<Candidate> add_absent_servers(const Term& term, const DataServers& servers) {
  std::vector<Candidate> candidates = servers.get_candidates();
  for (const RegisteredServer& server : servers.get_servers()) {
    if (server.is_up() || term.state.get_server(server.id).is_draining()) continue;
    candidates.push_back({.server_id = server.id,
                          .domain_index = server.domain_index,
                          .free_bytes = term.space_ledger.get_placeable_bytes(server.id)});
  }
  return candidates;
}

void retire_absent_shards(const DataServers& servers, Placement& placement) {
  for (const RegisteredServer& server : servers.get_servers()) {
    if (server.is_up()) continue;
    for (const uint32_t stripe : placement.stripes.find_stripes(server.id)) {
      auto& replicas = placement.stripes.edit_stripe(stripe).replicas;
      if (std::ranges::count_if(replicas, &ReplicaPlacement::is_writable) <=
          placement.scheme.get_commit_count()) {
        continue;
      }
      std::ranges::find(replicas, server.id, &ReplicaPlacement::server_id)->state =
          pb::REPLICA_RETIRED;
    }
  }
}

}  // namespace

Status place_file(Term& term, const DataServers& servers, pb::StripingOptions striping,
                  stored::File& file) {
  if (servers.is_awaiting_registrations()) {
    return make_error(ErrorCode::kRetryLater, "{} data servers have yet to register",
                      servers.count_servers(Health::kConnecting));
  }
  striping = apply_default_striping(std::move(striping), term.options.mirror_count,
                                    term.options.stripe_unit);
  const RedundancyScheme scheme = get_scheme(striping);
  if (scheme.is_erasure_coded()) RETURN_IF_ERROR(servers.check_scheme(scheme));
  std::vector<Candidate> candidates = split_domains(servers.get_candidates(), scheme);
  RETURN_IF_ERROR(add_freed_bytes(term, servers, scheme.get_replica_count(), candidates));
  if (const size_t count = count_domains(candidates); count < scheme.get_replica_count()) {
    RETURN_IF_ERROR(servers.check_scheme(scheme));
    const size_t full_count = std::ranges::count_if(servers.get_servers(), [](const auto& server) {
      return server.is_up() && server.report.is_full();
    });
    if (full_count > 0) {
      return make_error(
          ErrorCode::kNoSpace, "{} data servers are full; {} failure domains have room for the {}",
          full_count, count_domains(servers.get_candidates()), describe_scheme(scheme));
    }
    if (count < (scheme.is_erasure_coded() ? scheme.get_commit_count() : 1) ||
        servers.count_servers(Health::kConnecting) > 0) {
      return make_error(ErrorCode::kRetryLater, "{} data servers can take a file with {}",
                        candidates.size(), describe_scheme(scheme));
    }
    if (scheme.is_erasure_coded()) {
      candidates = split_domains(add_absent_servers(term, servers), scheme);
    }
  }
  Placement placement =
      select_placement(term.runtime, term.ring_selector, std::move(candidates), striping);
  if (scheme.is_erasure_coded()) retire_absent_shards(servers, placement);
  *file.mutable_placement() = term.state.encode_stored_placement(placement);
  return {};
}

Status check_new_entry(const pb::Credentials& credentials, const ResolvedPath& path,
                       bool is_directory) {
  if (path.inode != nullptr) return make_error(ErrorCode::kExists, "\"{}\" exists", path.name);
  if (path.directory == nullptr || (path.has_trailing_slash && !is_directory)) {
    return make_error(ErrorCode::kNotFound, "no such directory: \"{}\"", path.name);
  }
  return check_access(credentials, *path.directory, W_OK | X_OK);
}

void add_entry(stored::Record& record, const ResolvedPath& path, FileId file_id) {
  stored::Entry& entry = *record.add_mutations()->mutable_add_entry();
  set_entry(entry, path);
  entry.set_file_id(file_id);
}

void remove_entry(stored::Record& record, const ResolvedPath& path) {
  set_entry(*record.add_mutations()->mutable_remove_entry(), path);
}

Result<FileId> add_new_inode(stored::Record& record, Term& term, const DataServers& servers,
                             const pb::Credentials& credentials, const ResolvedPath& path,
                             const pb::MakeNode::Request& request) {
  const uint32_t mode = S_ISLNK(request.mode()) ? S_IFLNK : request.mode();
  RETURN_IF_ERROR(check_new_entry(credentials, path, S_ISDIR(mode)));
  RETURN_IF_ERROR(check_node_type(credentials, request));
  RETURN_IF_ERROR(check_metadata_space(term));
  if (S_ISDIR(mode)) RETURN_IF_ERROR(term.state.usage.check_depth(path.directory->get_id()));
  if (S_ISDIR(mode) && has_scheme(request.striping())) {
    RETURN_IF_ERROR(servers.check_scheme(get_scheme(request.striping())));
  }

  stored::CreateInode& creation = *record.add_mutations()->mutable_create_inode();
  stored::Attributes& attributes = *creation.mutable_attributes() =
      make_initial_attributes(credentials, *path.directory, mode, request.umask());
  RETURN_IF_ERROR(check_creation_quotas(term.state, attributes, path.directory->get_id()));
  attributes.set_file_id(term.allocate_id(record));
  attributes.set_access_time_ns(term.runtime.get_wall_time_ns());
  attributes.set_modify_time_ns(attributes.access_time_ns());
  const pb::StripingOptions striping = inherit_striping(term, *path.directory, request.striping());
  if (S_ISREG(mode)) {
    RETURN_IF_ERROR(place_file(term, servers, striping, *creation.mutable_file()));
  }
  if (S_ISDIR(mode)) *attributes.mutable_striping() = striping;
  if (S_ISLNK(mode)) attributes.set_symlink_target(request.symlink_target());
  if (S_ISCHR(mode) || S_ISBLK(mode)) attributes.set_device(request.device());
  add_entry(record, path, attributes.file_id());
  return attributes.file_id();
}

// A draining server is no target, but the replicas that it still has allow commits.
Status check_mirror_count(const DataServers& servers, const File& file) {
  Status status = servers.check_scheme(file.placement.scheme);
  const auto lacks_replica = [&](const StripePlacement& stripe) {
    return stripe.replicas.size() < file.get_replica_count();
  };
  return !status && std::ranges::any_of(file.placement.stripes, lacks_replica) ? status : Status();
}

void add_size_change(stored::Record& record, const Term& term, const File& file, uint64_t size,
                     bool is_truncate) {
  stored::SetSize& change = *record.add_mutations()->mutable_set_size();
  change.set_file_id(file.id);
  change.set_size(size);
  change.set_is_truncate(is_truncate);
  if (is_truncate) change.set_time(term.get_time());
  if (size < file.size) term.add_epoch_fence(record, file);
}

bool is_redundant_truncate(const File& file, uint64_t size) {
  return size == file.size && !get_losses(file).has_loss();
}

pb::Attributes encode_outcome_attributes(const State& state, FileId file_id) {
  if (const Inode* inode = state.find_inode(file_id)) return encode_attributes(state, *inode);
  pb::Attributes attributes;
  attributes.set_file_id(file_id);
  return attributes;
}

}  // namespace leasefs::metadata
