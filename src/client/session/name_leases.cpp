#include "client/session/name_leases.h"

#include <absl/strings/str_split.h>
#include <sys/stat.h>

#include "client/session/session_state.h"

namespace leasefs::client {
namespace {

// A lease that is in use is renewed once less than this is left, at most once per interval.
constexpr Duration kCacheRenewalThreshold = 600ms;
constexpr Duration kMinCacheRenewalInterval = 100ms;
// A directory is listed after this many uses. Each refusal doubles the count, at most 6 times.
constexpr size_t kListingUseCount = 8;
constexpr size_t kMaxListingBackoffShift = 6;
constexpr size_t kMaxPrefetchedEntryCount = 1024;
// The listing of a subdirectory replaces its STAT, so it must not cost much more.
constexpr size_t kMaxSubdirectoryEntryCount = 512;
// The descendants in a reply grow with the length of the walk.
constexpr size_t kDescendantsPerListing = 128;
constexpr size_t kMaxWalkLength = 16;

}  // namespace

std::optional<NameLeases::LeasedInode> NameLeases::find_inode(FileId file_id,
                                                              std::string_view name) {
  NameCache& cache = get_cache();
  if (!runtime_.is_clock_trusted() || session_.get_current_lease()->is_expired() ||
      !cache.is_valid() || cache.is_restricted()) {
    return std::nullopt;
  }
  const std::optional<const pb::Attributes*> attributes =
      name.empty() ? cache.find_inode(0, file_id) : cache.find_name(0, file_id, name);
  if (!attributes || (name.empty() && *attributes == nullptr)) return std::nullopt;
  LeasedInode inode;
  if (*attributes != nullptr) inode.attributes = **attributes;
  // The paths of a checkpoint pass leased directories too.
  if (!inode.attributes || !S_ISDIR(inode.attributes->mode())) renew_if_due();
  return inode;
}

Task<std::optional<pb::StatPath::Reply>> NameLeases::find_path(
    const pb::StatPath::Request& request) {
  std::optional<pb::StatPath::Reply> reply;
  const auto is_cached = [&] {
    reply = get_cache().find_path(get_user_id(request.context()), request.location());
    return reply.has_value();
  };
  if (!is_cached()) co_await prefetch_subdirectory(request.context(), request.location());
  if (!co_await confirm_cache(is_cached) || !reply) co_return std::nullopt;
  count_uses(request, *reply, /*is_leased=*/true);
  co_return reply;
}

Task<std::optional<Result<pb::Stat::Reply>>> NameLeases::find_attributes(
    const pb::Stat::Request& request) {
  const pb::Location& location = request.location();
  if (request.checks_rewrite() || location.follow_symlink()) co_return std::nullopt;
  std::optional<const pb::Attributes*> attributes;
  const auto is_cached = [&] {
    const uint32_t user_id = get_user_id(request.context());
    attributes = location.path().empty()
                     ? get_cache().find_inode(user_id, get_base_id(location))
                     : get_cache().find_name(user_id, get_base_id(location), location.path());
    return attributes && (*attributes != nullptr || !location.path().empty());
  };
  std::optional<Result<pb::Stat::Reply>> result;
  const auto copy_result = [&] {
    if (!is_cached() || !attributes) return false;
    if (*attributes != nullptr) {
      *result.emplace()->mutable_attributes() = **attributes;
    } else {
      result.emplace(
          make_error(ErrorCode::kNotFound, "no such file or directory: \"{}\"", location.path()));
    }
    return true;
  };
  if (!co_await confirm_cache(copy_result)) co_return std::nullopt;
  co_return result;
}

Task<bool> NameLeases::confirm_file(FileId file_id) {
  co_return co_await confirm_cache([&] { return get_cache().find_file(file_id) != nullptr; });
}

Task<Result<pb::ReadDirectory::Reply>> NameLeases::read_directory(
    pb::ReadDirectory::Request request) {
  const uint32_t user_id = get_user_id(request.context());
  const FileId directory_id = get_base_id(request.location());
  if (!session_.get_current_lease()->get_options().caches_names) request.clear_needs_lease();
  const bool is_first_page = request.location().path().empty() && request.start_after().empty();
  if (!request.needs_lease() || !is_first_page) co_return co_await fetch_listing(request);
  request.set_max_descendant_count(walk_length_ * kDescendantsPerListing);
  walk_length_ = std::min(walk_length_ + 1, kMaxWalkLength);
  const auto find_listing = [&] {
    NameCache::Directory* directory = get_cache().find_directory(user_id, directory_id);
    return directory != nullptr && directory->is_listed ? directory : nullptr;
  };
  Result<pb::ReadDirectory::Reply> reply;
  const auto copy_listing = [&] {
    const NameCache::Directory* directory = find_listing();
    if (directory == nullptr) return false;
    reply->Clear();
    reply->set_parent_id(directory->parent_id);
    for (const auto& [name, cached] : directory->entries) {
      pb::DirectoryEntry& entry = *reply->add_entries();
      entry.set_name(name);
      entry.mutable_attributes()->set_file_id(cached.file_id);
      entry.mutable_attributes()->set_mode(cached.type);
    }
    return true;
  };
  if (!co_await confirm_cache([&] { return find_listing() != nullptr; }) || !copy_listing()) {
    reply = co_await fetch_listing(std::move(request));
  }
  if (NameCache::Directory* directory = find_listing()) directory->is_read = true;
  co_return reply;
}

void NameLeases::store_path(Lease& lease, const pb::StatPath::Request& request,
                            const pb::StatPath::Reply& reply, LocalTime request_time) {
  if (reply.has_lease() && apply_lease(lease, reply.lease(), request_time)) {
    lease.get_name_cache().store_path(get_user_id(request.context()), request.location(), reply);
  }
  if (request.needs_leases()) count_uses(request, reply, reply.has_lease());
}

void NameLeases::apply_revocations(const pb::CacheLease& revocations) {
  Lease& lease = *session_.get_current_lease();
  if (revocations.client_id() == lease.get_client_id()) apply_lease(lease, revocations, {});
}

NameCache& NameLeases::get_cache() const {
  return session_.get_current_lease()->get_name_cache();
}

uint32_t NameLeases::get_user_id(const pb::RequestContext& context) const {
  return context.has_credentials()
             ? context.credentials().user_id()
             : session_.get_current_lease()->get_options().credentials.user_id();
}

bool NameLeases::apply_lease(Lease& lease, const pb::CacheLease& message, LocalTime request_time) {
  const bool is_current = lease.get_name_cache().apply_lease(message, request_time);
  if (runtime_.is_clock_trusted() && !get_cache().is_restricted()) {
    direct_expiry_ = get_cache().get_expiry();
  }
  return is_current;
}

Task<bool> NameLeases::confirm_cache(absl::FunctionRef<bool()> is_cached) {
  const std::shared_ptr<Lease> lease = session_.get_current_lease();
  if (lease->is_expired() || !is_cached()) co_return false;
  const auto is_valid = [&] { return lease->get_name_cache().is_valid() && is_cached(); };
  if (!lease->get_name_cache().is_valid()) {
    // A lease that was granted during this call needs no probe.
    const bool is_granted = co_await renewal_.request_result();
    co_return is_granted && !lease->is_expired() && is_valid();
  }
  renew_if_due();
  co_return co_await lease->confirm_validity(is_valid);
}

void NameLeases::renew_if_due() {
  const LocalTime now = runtime_.get_time();
  if (now < next_renewal_time_ || now + kCacheRenewalThreshold < get_cache().get_expiry()) return;
  next_renewal_time_ = now + kMinCacheRenewalInterval;
  std::ignore = renewal_.request_result();
}

Task<bool> NameLeases::renew_lease() {
  const std::shared_ptr<Lease> lease = session_.get_current_lease();
  if (lease->is_expired()) co_return false;
  const LocalTime request_time = runtime_.get_time();
  const auto reply = co_await lease->call<pb::RenewCache>(lease->get_name_cache().make_renewal());
  if (!reply || !reply->has_lease()) co_return false;
  apply_lease(*lease, reply->lease(), request_time);
  co_return true;
}

Task<Result<pb::ReadDirectory::Reply>> NameLeases::fetch_listing(
    pb::ReadDirectory::Request request) {
  const uint32_t user_id = get_user_id(request.context());
  SessionState::Attempt attempt;
  CO_ASSIGN_OR_RETURN(auto reply,
                      co_await session_.call<pb::ReadDirectory>(std::move(request), &attempt));
  if (reply.has_lease() && apply_lease(*attempt.lease, reply.lease(), attempt.view_request.time)) {
    NameCache& cache = attempt.lease->get_name_cache();
    cache.store_listing(user_id, reply);
    for (const auto& listing : reply.descendants()) cache.store_listing(user_id, listing);
  }
  reply.clear_descendants();
  co_return reply;
}

Task<> NameLeases::prefetch_listing(pb::RequestContext context, FileId directory_id,
                                    size_t max_entry_count, size_t max_descendant_count) {
  pb::ReadDirectory::Request request;
  *request.mutable_context() = std::move(context);
  request.mutable_location()->set_base_id(directory_id);
  request.set_needs_lease(true);
  request.set_max_prefetched_count(max_entry_count);
  request.set_max_descendant_count(max_descendant_count);
  std::ignore = co_await fetch_listing(std::move(request));
}

Task<> NameLeases::prefetch_subdirectory(const pb::RequestContext& context,
                                         const pb::Location& location) {
  const uint32_t user_id = get_user_id(context);
  FileId directory_id = get_base_id(location);
  NameCache::Directory* parent = nullptr;
  NameCache::Entry* entry = nullptr;
  for (const std::string& name : std::vector<std::string>(absl::StrSplit(location.path(), '/'))) {
    parent = get_cache().find_directory(user_id, directory_id);
    if (parent == nullptr) co_return;
    const auto position = parent->entries.find(name);
    if (position == parent->entries.end()) co_return;
    entry = &position->second;
    directory_id = entry->file_id;
  }
  if (parent == nullptr || !parent->is_read || !S_ISDIR(entry->type) ||
      std::exchange(entry->is_prefetch_tried, true)) {
    co_return;
  }
  co_await prefetch_listing(context, directory_id, kMaxSubdirectoryEntryCount,
                            walk_length_ * kDescendantsPerListing);
}

// The ranks of a job look for the same missing checkpoint, so a repeated name does not count.
void NameLeases::count_uses(const pb::StatPath::Request& request, const pb::StatPath::Reply& reply,
                            bool is_leased) {
  if (!is_leased && !reply.is_missing()) return;
  const uint32_t user_id = get_user_id(request.context());
  for (int index = is_leased ? 0 : reply.steps_size() - 1; index < reply.steps_size(); ++index) {
    const FileId directory_id = reply.steps(index).file_id();
    NameCache::Directory* directory = get_cache().find_directory(user_id, directory_id);
    if (directory == nullptr || directory->is_listed) continue;
    if (!is_leased) {
      const size_t hash = std::hash<std::string>()(request.location().path());
      if (std::exchange(directory->last_missing_name_hash, hash) == hash) continue;
    }
    const size_t shift = std::min(directory->prefetch_count, kMaxListingBackoffShift);
    if (++directory->use_count < kListingUseCount << shift) continue;
    directory->use_count = 0;
    ++directory->prefetch_count;
    scope_.spawn(prefetch_listing(request.context(), directory_id, kMaxPrefetchedEntryCount, 0));
  }
}

}  // namespace leasefs::client
