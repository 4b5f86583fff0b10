#include "metadata/servers/registration.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxLabelLength = 255;

// Once a restore is finished, only the disks whose replicas it has compared may be used.
Status check_disk_restore(const pb::Register::Request& request, const stored::Settings& settings) {
  const pb::RestoreIdentity& stored = request.restore();
  const pb::RestoreIdentity& current = settings.restore();
  const bool is_pending = settings.has_pending_restore();
  const bool has_joined_attempt =
      settings.pending_restore().first_restore_id() < stored.id() && stored.id() <= current.id();
  if (stored.number() > current.number() ||
      (is_pending && stored.number() == current.number() && !has_joined_attempt)) {
    return make_error(ErrorCode::kNotPermitted,
                      "the disk of data server {} was used after another restore of the metadata, "
                      "whose ids this one would reuse; repeat `leasefs metadata restore` with "
                      "--force --number {}",
                      request.name(), stored.number() + 1);
  }
  if (is_pending && request.has_applied_updates()) {
    return make_error(ErrorCode::kNotPermitted,
                      "data server {} has run since before the restore of the metadata; restart it",
                      request.name());
  }
  if (is_pending || (stored.id() == current.id() && !request.has_unreported_disk())) return {};
  return make_error(ErrorCode::kNotPermitted,
                    "data server {} has missed restore {} of the metadata, so its data is kept and "
                    "not used; start it with an empty data_dir, or include it in another restore",
                    request.name(), current.number());
}

}  // namespace

Status check_registration(const pb::Register::Request& request, const stored::Settings& settings) {
  const uint64_t cluster_id = settings.cluster_id();
  if (request.name().empty() || request.address().empty() ||
      std::max({request.name().size(), request.address().size(), request.failure_domain().size()}) >
          kMaxLabelLength) {
    return make_error(ErrorCode::kInvalidArgument,
                      "name and address must have 1 to {0} bytes, failure_domain at most {0}",
                      kMaxLabelLength);
  }
  if (request.cluster_id() != 0 && request.cluster_id() != cluster_id) {
    return make_error(ErrorCode::kNotPermitted,
                      "the disk of data server {} belongs to cluster {:016x}, not to {:016x}",
                      request.name(), request.cluster_id(), cluster_id);
  }
  return request.cluster_id() == 0 ? Status() : check_disk_restore(request, settings);
}

Status update_directories(const pb::Register::Request& request, stored::Server& server) {
  if (request.directories_size() != request.directory_paths_size()) {
    return make_error(ErrorCode::kInvalidArgument, "REGISTER has {} directories and {} paths",
                      request.directories_size(), request.directory_paths_size());
  }
  if (request.directories().empty()) return {};
  const auto known = std::exchange(*server.mutable_directories(), {});
  for (int index = 0; index < request.directories_size(); ++index) {
    pb::DirectoryMount directory = request.directories(index);
    const auto last =
        std::ranges::find(known, directory.path_checksum(), &pb::DirectoryMount::path_checksum);
    const uint32_t last_depth = last != known.end() ? last->mount_depth() : 0;
    if (!directory.has_mount_depth()) directory.set_mount_depth(last_depth);
    if (std::max(directory.mount_depth(), directory.stored_mount_depth()) < last_depth) {
      return make_error(ErrorCode::kNotPermitted,
                        "the disk of {} is not mounted on data server {}; mount it or an empty "
                        "one there, or change the path in data_dir",
                        request.directory_paths(index), request.name());
    }
    directory.clear_stored_mount_depth();
    *server.add_directories() = std::move(directory);
  }
  return {};
}

std::string select_failure_domain(const pb::Register::Request& request, const State& state) {
  const absl::string_view domain = absl::StripAsciiWhitespace(request.failure_domain());
  if (domain.empty()) return request.name();
  for (const stored::Server& server : state.servers) {
    if (absl::EqualsIgnoreCase(absl::StripAsciiWhitespace(server.failure_domain()), domain)) {
      return server.failure_domain();
    }
  }
  return std::string(domain);
}

}  // namespace leasefs::metadata
