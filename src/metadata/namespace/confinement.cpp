#include "metadata/namespace/confinement.h"

#include <sodium.h>

#include "metadata/namespace/permissions.h"

namespace leasefs::metadata {
namespace {

// Bounds the work for a file with links in many directories.
constexpr size_t kMaxCheckedDirectoryCount = 1024;

bool has_searchable_path(const State& state, const pb::Credentials& credentials,
                         const Inode& inode) {
  if (inode.is_directory()) return can_search_from_root(state, credentials, inode.parent_id);
  size_t count = 0;
  for (const auto& [directory_id, name_count] : inode.name_counts) {
    if (++count > kMaxCheckedDirectoryCount) break;
    if (can_search_from_root(state, credentials, directory_id)) return true;
  }
  return false;
}

}  // namespace

Task<Status> Confinement::assign_groups(Caller& caller,
                                        std::vector<const pb::Location*> locations) {
  if (!locations.empty()) co_return co_await groups_.assign_groups(caller.credentials);
  caller.credentials.clear_group_ids();
  co_return {};
}

Status Confinement::check_bases(const Caller& caller,
                                const std::vector<const pb::Location*>& locations) const {
  for (const pb::Location* location : locations) {
    if (is_accessible(caller, *location)) continue;
    return make_error(ErrorCode::kAccessDenied,
                      "permission denied for user {} on a directory above inode {}",
                      caller.credentials.user_id(), location->base_id());
  }
  return {};
}

bool Confinement::is_accessible(const Caller& caller, const pb::Location& location) const {
  const State& state = term_.state;
  const FileId base_id = location.base_id();
  const Inode* base = state.find_inode(base_id);
  // The resolution reports a base that no longer exists.
  if (base == nullptr || base_id == kRootId) return true;
  const std::string proof = compute_access_proof(caller, base_id);
  if (location.access_proof().size() == proof.size() &&
      sodium_memcmp(location.access_proof().data(), proof.data(), proof.size()) == 0) {
    return true;
  }
  if (has_searchable_path(state, caller.credentials, *base)) return true;
  if (term_.soft_layouts.has_layout(base_id, caller.client_id)) return true;
  const File* file = state.find_file(base_id);
  const Client* client = state.find_client(caller.client_id);
  return file != nullptr && client != nullptr &&
         has_open_handle(state, *client, *file, /*needs_data_access=*/false);
}

void Confinement::add_access_proof(const Caller& caller, pb::Attributes& attributes) const {
  if (caller.client_id == 0) return;
  attributes.set_access_proof(compute_access_proof(caller, attributes.file_id()));
}

// BLAKE2b, so that no proof is the SipHash MAC of a ticket.
std::string Confinement::compute_access_proof(const Caller& caller, FileId file_id) const {
  const std::array<uint64_t, 3> fields = {caller.credentials.user_id(), caller.client_id, file_id};
  const TicketKey& key = term_.options.ticket_key;
  std::string proof(crypto_generichash_BYTES_MIN, '\0');
  crypto_generichash(reinterpret_cast<unsigned char*>(proof.data()), proof.size(),
                     reinterpret_cast<const unsigned char*>(fields.data()), sizeof(fields),
                     key.data(), key.size());
  return proof;
}

}  // namespace leasefs::metadata
