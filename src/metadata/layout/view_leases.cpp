#include "metadata/layout/view_leases.h"

#include <algorithm>

#include "metadata/namespace/read_guard.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kViewCallbackRetryDelay = 10ms;
constexpr Duration kViewRemovalInterval = 1s;
// The delayed commits must not reach their operation timeout, or stall a recall into a revocation.
constexpr Duration kMaxHoldDuration = 30s;
// Stands for a client that the previous term has evicted, and whose files are no longer known.
constexpr ClientId kUnknownHolderId = 0;

}  // namespace

ViewLeases::ViewLeases(Term& term, Sessions& sessions)
    : term_(term),
      sessions_(sessions),
      has_inherited_eviction_(std::ranges::any_of(
          term.state.fences, [](const stored::Fence& fence) { return fence.client_id() != 0; })),
      revoked_(term.runtime) {
  term.add_observer([this](const Effects& effects) {
    // Only an eviction both fences and removes layouts. Other layouts end at their client's
    // request, or after their tickets have expired.
    if (!effects.has_new_fence) return;
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      if (!removed.was_writer) continue;
      holders_[removed.file_id].includes_evicted_writer = true;
      add_holder(removed.file_id, removed.client_id, kDuration);
    }
  });
  scope_.spawn(remove_expired_leases());
}

Duration ViewLeases::grant_lease(const Layout& layout, ClusterTime ticket_expiry) {
  Duration duration = std::min(kDuration, Duration(ticket_expiry - term_.get_time()));
  if (duration <= 0s || is_revoking(layout.file_id)) return 0s;
  const File& file = term_.state.files.at(layout.file_id);
  // Of the writable layouts, just the only writer reads without a request.
  if (layout.may_write) {
    return file.only_writer_id == layout.id &&
                   needs_read_check(term_.state, file, layout.is_idle ? 0 : 1)
               ? 0s
               : duration;
  }
  if (file.open_transaction_count > 0 || needs_read_check(term_.state, file)) return 0s;
  duration = std::min(duration, term_.get_leader_lease_end() - term_.runtime.get_time());
  if (duration <= 0s) return 0s;
  add_holder(layout.file_id, layout.client_id, duration);
  return duration;
}

Task<> ViewLeases::hold_view(FileId file_id, ClientId client_id, Duration duration) {
  while (is_revoking(file_id)) {
    co_await revoked_.wait(file_id);
    co_await sleep_for(term_.runtime, 0s);  // The changes that have waited go first.
  }
  holders_[file_id].includes_hold = true;
  add_holder(file_id, client_id, std::min(duration, kMaxHoldDuration));
}

Task<bool> ViewLeases::try_revoke(FileId file_id) {
  // The previous term has answered only requests that were sent before this one began.
  if (has_inherited_eviction_ && term_.get_age() < kDuration) {
    add_holder(file_id, kUnknownHolderId, kDuration - term_.get_age());
  }
  const auto position = holders_.find(file_id);
  if (position == holders_.end()) co_return true;
  if (!std::exchange(position->second.is_revoking, true)) {
    // A task may remove its own holder at once.
    for (const auto& [client_id, expiry] : absl::btree_map(position->second.expiries)) {
      scope_.spawn(revoke_lease(file_id, client_id));
    }
    if (!holders_.contains(file_id)) co_return true;
  }
  co_await revoked_.wait(file_id);
  co_return false;
}

Task<bool> ViewLeases::try_revoke_evicted(FileId file_id) {
  const Holders* holders = find_value(holders_, file_id);
  const bool may_have_evicted_writer = (holders != nullptr && holders->includes_evicted_writer) ||
                                       (has_inherited_eviction_ && term_.get_age() < kDuration);
  if (!may_have_evicted_writer) co_return true;
  co_return co_await try_revoke(file_id);
}

Task<> ViewLeases::revoke_only_writer(FileId file_id) {
  const Layout* layout = term_.state.find_layout(term_.state.files.at(file_id).only_writer_id);
  if (layout == nullptr) co_return;
  add_holder(file_id, layout->client_id, kDuration);
  co_await try_revoke(file_id);
}

bool ViewLeases::is_revoking(FileId file_id) const {
  const Holders* holders = find_value(holders_, file_id);
  return holders != nullptr && holders->is_revoking;
}

void ViewLeases::add_holder(FileId file_id, ClientId client_id, Duration duration) {
  Holders& holders = holders_[file_id];
  const auto [position, is_new] = holders.expiries.try_emplace(client_id);
  position->second = std::max(position->second, term_.runtime.get_time() + duration);
  if (is_new && holders.is_revoking) scope_.spawn(revoke_lease(file_id, client_id));
}

Task<> ViewLeases::revoke_lease(FileId file_id, ClientId client_id) {
  pb::RevokeView::Request request;
  request.set_file_id(file_id);
  // The reply that grants a hold waits for the journal. A callback before it would void the hold.
  if (holders_.at(file_id).includes_hold) co_await term_.wait_until_durable();
  // A client without a record has disconnected.
  while (client_id == kUnknownHolderId || term_.state.find_client(client_id) != nullptr) {
    Duration remaining = holders_.at(file_id).expiries.at(client_id) - term_.runtime.get_time();
    // A long hold ends with its client's tickets. No other lease is that long.
    if (remaining > kDuration && client_id != kUnknownHolderId) {
      const Duration ticket_duration =
          term_.get_time_until(sessions_.get_session(client_id).ticket_expiry);
      remaining = std::min(remaining, ticket_duration);
    }
    if (remaining <= 0s) break;
    if (const rpc::ChannelPointer channel = sessions_.find_channel(client_id)) {
      if (co_await channel->call<pb::RevokeView>(request, remaining)) break;
    }
    co_await sleep_for(term_.runtime, kViewCallbackRetryDelay);
  }
  Holders& holders = holders_.at(file_id);
  holders.expiries.erase(client_id);
  if (!holders.expiries.empty()) co_return;
  holders_.erase(file_id);
  revoked_.notify_key(file_id);
}

Task<> ViewLeases::remove_expired_leases() {
  while (true) {
    co_await sleep_for(term_.runtime, kViewRemovalInterval);
    const LocalTime now = term_.runtime.get_time();
    absl::erase_if(holders_, [&](auto& entry) {
      Holders& holders = entry.second;
      if (holders.is_revoking) return false;
      absl::erase_if(holders.expiries, [&](const auto& holder) { return holder.second <= now; });
      return holders.expiries.empty();
    });
  }
}

}  // namespace leasefs::metadata
