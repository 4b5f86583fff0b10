// Looks up what the handler of a request will need; see prefetch.h.
#pragma once

#include "metadata/disk/prefetch.h"
#include "metadata/namespace/confinement.h"
#include "protocol/admin.pb.h"
#include "protocol/trash.pb.h"

namespace leasefs::metadata {

void touch_listing(const State& state, const Inode& directory,
                   const pb::ReadDirectory::Request& request);
void touch_soft_layouts(const Term& term, const pb::Connect::Request& request);
void touch_trash_page(const State& state, const pb::TrashSelection& selection);
void touch_lost_files(const State& state, FileId start_after);

template <typename M>
void touch_request(const Term& term, const Caller& caller, const typename M::Request& request) {
  const State& state = term.state;
  // A lookup needs the directories above its base only for a lease, or to decide about access.
  bool is_lookup = std::is_same_v<M, pb::Stat>;
  if constexpr (std::is_same_v<M, pb::StatPath>) is_lookup = !request.needs_leases();
  for (const pb::Location* location : list_locations(request)) {
    if (caller.is_confined()) touch_inode(state, location->base_id());
    [[maybe_unused]] const Inode* inode = touch_location(state, *location, !is_lookup);
    if constexpr (std::is_same_v<M, pb::ReadDirectory>) {
      if (inode != nullptr) touch_listing(state, *inode, request);
    }
  }
  if constexpr (requires { request.file_id(); }) touch_inode(state, request.file_id());
  if constexpr (std::is_same_v<M, pb::Connect>) touch_soft_layouts(term, request);
  if constexpr (std::is_same_v<M, pb::ListTrash>) touch_trash_page(state, request.selection());
  if constexpr (std::is_same_v<M, pb::ListLostFiles>)
    touch_lost_files(state, request.start_after());
  if constexpr (std::is_same_v<M, pb::PurgeTrash>) {
    for (const uint64_t entry_id : request.entry_ids()) touch_trash_entry(state, entry_id);
  }
  if constexpr (std::is_same_v<M, pb::Undelete>) {
    for (const pb::Undelete::Item& item : request.items()) {
      pb::Location target;
      target.set_path(item.target_path());
      touch_location(state, target, /*may_change=*/true);
      touch_trash_entry(state, item.entry_id());
    }
  }
  if constexpr (std::is_same_v<M, pb::GetQuotas>) {
    for (const auto& [key, limits] : state.usage.get_limits()) {
      if (key.kind == pb::QUOTA_KIND_DIRECTORY) touch_inode(state, key.id);
    }
  }
}

}  // namespace leasefs::metadata
