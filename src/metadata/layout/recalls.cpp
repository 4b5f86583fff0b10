#include "metadata/layout/recalls.h"

#include <algorithm>

#include "common/backoff.h"
#include "metadata/placement/commit_rule.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCallbackTimeout = 2s;
// A client refuses a recall that overtakes the reply to its OPEN, which is just behind it.
constexpr Duration kFirstRetryDelay = 1ms;
constexpr Duration kMaxRetryDelay = 500ms;
constexpr int kRedundancyChecksPerLease = 4;
// Bounds the checks of a recall while the counted time stands still just before its deadline.
constexpr Duration kDeadlineSlack = 20ms;
// Without a limit, N ranks that open with O_TRUNC would cause N * N / 2 flushes.
constexpr size_t kMaxFlushedWriterCount = 16;

Task<bool> send_callback(const Recall& recall, uint64_t term, rpc::Channel& channel) {
  if (recall.scope.is_flush) {
    pb::LayoutFlush::Request request;
    request.set_layout_id(recall.layout_id);
    *request.mutable_range() = encode_range(recall.scope.range);
    co_return (co_await channel.call<pb::LayoutFlush>(request, kCallbackTimeout)).has_value();
  }
  pb::LayoutRecall::Request request;
  request.set_layout_id(recall.layout_id);
  request.set_term(term);
  request.set_seqid(recall.seqid);
  *request.mutable_range() = encode_range(recall.scope.range);
  request.set_retained_iomode(recall.scope.retained_iomode);
  request.set_recall_only_writer(recall.scope.includes_only_writer);
  co_return (co_await channel.call<pb::LayoutRecall>(request, kCallbackTimeout)).has_value();
}

}  // namespace

Recalls::Recalls(Term& term, Sessions& sessions, const DataServers& servers)
    : term_(term), sessions_(sessions), servers_(servers), finished_(term.runtime) {
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
}

Recalls::RecallPointer Recalls::start_recall(const Layout& layout, const RecallScope& scope) {
  auto& running = running_recalls_[layout.id];
  if (!scope.is_flush) {
    for (const auto& recall : running) {
      if (recall->scope == scope) return recall;
    }
    ++change_counts_[layout.id];
    term_.metrics.recalls.Increment();
  }
  auto recall = std::make_shared<Recall>(
      Recall{.layout_id = layout.id,
             .client_id = layout.client_id,
             .scope = scope,
             .seqid = get_seqid(layout, term_.state.files.at(layout.file_id)),
             .deadline = timers_.make_deadline()});
  running.push_back(recall);
  scope_.spawn(enforce_deadline(recall));
  scope_.spawn(deliver_callback(recall, sessions_.find_channel(layout.client_id)));
  return recall;
}

Task<bool> Recalls::flush_writers_without_segments(const File& file, const Caller& caller) {
  // Clients renew after a quarter of a lease.
  const ClusterTime min_expiry = term_.get_time() + (term_.options.lease * 2 / 3).count();
  const bool flushes_all = file.size > 0 && file.open_transaction_count <= kMaxFlushedWriterCount;
  std::vector<RecallPointer> flushes;
  for (const LayoutId layout_id : file.layout_ids) {
    const Layout& layout = term_.state.layouts.at(layout_id);
    // The truncate recalls a layout with a writable segment.
    if (!layout.may_write || layout.is_writer() || layout.client_id == caller.client_id) continue;
    if (flushes_all || !sessions_.find_channel(layout.client_id) ||
        sessions_.get_session(layout.client_id).ticket_expiry < min_expiry) {
      flushes.push_back(start_recall(layout, {.range = kWholeFile, .is_flush = true}));
    }
  }
  if (flushes.empty()) co_return false;
  co_await wait_until_finished(std::move(flushes), sessions_.make_requester(caller));
  co_return true;
}

Task<bool> Recalls::wait_until_finished(std::vector<RecallPointer> recalls, Requester requester,
                                        std::function<void()> on_absence) {
  const auto wait = std::make_shared<RecallWait>(
      RecallWait{std::move(requester), std::move(on_absence), timers_.make_deadline()});
  for (const RecallPointer& recall : recalls) recall->waits.push_back(wait);
  // Otherwise each absent requester in a queue would delay the next one by a check.
  if (wait->on_absence && !recalls.empty()) check_presence(*wait, recalls.front()->client_id);
  for (const RecallPointer& recall : recalls) {
    while (!recall->is_finished) {
      if (wait->has_given_up) co_return false;
      co_await finished_.wait(recall->layout_id);
    }
    // The program must not find the holder's locks next.
    while (recall->has_revoked && !timers_.get_conflicting_request(recall->client_id).empty()) {
      co_await sleep_for(term_.runtime, kDeadlineSlack);
    }
  }
  co_return true;
}

void Recalls::resend_callbacks(const Client& client) {
  if (running_recalls_.empty()) return;
  const rpc::ChannelPointer channel = sessions_.find_channel(client.identity.client_id());
  for (LayoutId layout_id : client.layout_ids) {
    if (const auto* running = find_value(running_recalls_, layout_id)) {
      for (const auto& recall : *running) scope_.spawn(deliver_callback(recall, channel));
    }
  }
}

uint64_t Recalls::get_seqid(const Layout& layout, const File& file) const {
  const uint64_t* change_count = find_value(change_counts_, layout.id);
  return file.placement.epoch + (change_count == nullptr ? 0 : *change_count);
}

ClusterTime Recalls::limit_ticket_expiry(LayoutId layout_id, ClusterTime expiry) const {
  const auto* running = find_value(running_recalls_, layout_id);
  if (running == nullptr) return expiry;
  for (const auto& recall : *running) {
    // The order of the two readings makes the sum a lower bound.
    const ClusterTime now = term_.get_time();
    expiry = std::min(expiry, now + timers_.get_time_until(recall->deadline).count());
  }
  return expiry;
}

void Recalls::handle_effects(const Effects& effects) {
  for (LayoutId layout_id : effects.changed_layout_ids) {
    ++change_counts_[layout_id];
    finish_complied_recalls(layout_id);
  }
  for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
    change_counts_.erase(removed.layout_id);
    if (const auto* running = find_value(running_recalls_, removed.layout_id)) {
      for (const auto& recall : *running) recall->is_aborted = removed.may_have_lost_writes;
    }
    finish_complied_recalls(removed.layout_id);
  }
  for (const Effects::NewEpoch& change : effects.new_epochs) {
    if (!change.has_new_placement) announce_epoch(change);  // See PlacementAnnouncer.
  }
}

bool Recalls::has_complied(const Recall& recall) const {
  const Layout* layout = term_.state.find_layout(recall.layout_id);
  if (layout == nullptr) return true;
  const RecallScope& scope = recall.scope;
  if (scope.is_flush) return false;
  if (scope.includes_only_writer &&
      term_.state.files.at(layout->file_id).only_writer_id == layout->id) {
    return false;
  }
  return !layout->segments.overlaps(scope.range,
                                    static_cast<pb::Iomode>(scope.retained_iomode + 1));
}

void Recalls::finish_recall(Recall& recall) {
  if (std::exchange(recall.is_finished, true)) return;
  const LayoutId layout_id = recall.layout_id;
  auto& running = running_recalls_.at(layout_id);
  std::erase_if(running, [](const auto& other) { return other->is_finished; });
  if (running.empty()) running_recalls_.erase(layout_id);
  finished_.notify_key(layout_id);
}

void Recalls::finish_complied_recalls(LayoutId layout_id) {
  const auto* running = find_value(running_recalls_, layout_id);
  if (running == nullptr) return;
  for (const auto& recall : std::vector(*running)) {
    if (has_complied(*recall)) finish_recall(*recall);
  }
}

// The holder's commit waits for a repair, and it gives up by itself if that does not advance.
void Recalls::extend_deadlines_if_degraded(LayoutId layout_id) {
  const File& file = term_.state.files.at(term_.state.layouts.at(layout_id).file_id);
  if (std::ranges::all_of(file.placement.stripes, [&](const StripePlacement& stripe) {
        return has_commit_quorum(servers_, file, stripe);
      })) {
    return;
  }
  extend_deadlines(layout_id);
}

void Recalls::extend_deadlines(LayoutId layout_id) {
  const auto* running = find_value(running_recalls_, layout_id);
  if (running == nullptr) return;
  const int64_t deadline = timers_.make_deadline();
  for (const auto& recall : *running) recall->deadline = std::max(recall->deadline, deadline);
}

bool Recalls::check_presence(RecallWait& wait, ClientId holder_id) {
  if (wait.has_given_up) return false;
  if (!wait.requester.describe || wait.requester.describe(holder_id)) return true;
  wait.deadline = timers_.make_deadline();
  wait.has_given_up = wait.requester.caller != nullptr && wait.requester.caller->is_abandoned;
  if (wait.on_absence) wait.on_absence();
  return false;
}

std::shared_ptr<RecallWait> Recalls::update_waits(Recall& recall) {
  std::erase_if(recall.waits, [](const auto& wait) { return wait.expired(); });
  std::shared_ptr<RecallWait> first_wait;
  for (const auto& reference : recall.waits) {
    const std::shared_ptr<RecallWait> wait = reference.lock();
    if (check_presence(*wait, recall.client_id) &&
        (!first_wait || wait->deadline < first_wait->deadline)) {
      first_wait = wait;
    }
    if (wait->has_given_up) finished_.notify_key(recall.layout_id);
  }
  recall.deadline =
      std::max(recall.deadline, first_wait ? first_wait->deadline : timers_.make_deadline());
  return first_wait;
}

Task<> Recalls::enforce_deadline(std::shared_ptr<Recall> recall) {
  while (true) {
    const Duration delay = std::max<Duration>(timers_.get_time_until(recall->deadline), 0s);
    co_await finished_.wait(recall->layout_id,
                            std::min<Duration>(delay + kDeadlineSlack,
                                               term_.options.lease / kRedundancyChecksPerLease));
    if (recall->is_finished) co_return;
    extend_deadlines_if_degraded(recall->layout_id);
    std::shared_ptr<RecallWait> wait = update_waits(*recall);
    // As after a failover, the holder may still return what nobody waits for.
    if (recall->waits.empty()) co_return finish_recall(*recall);
    if (!wait || timers_.get_time_until(recall->deadline) >= 0s) continue;
    if (!wait->requester.describe) {
      wait->has_given_up = true;
      update_waits(*recall);
    } else if (const auto request = wait->requester.describe(recall->client_id)) {
      wait.reset();
      co_return co_await revoke_layout(*recall, *request);
    }
  }
}

Task<> Recalls::revoke_layout(Recall& recall, const std::string& request) {
  const Layout& layout = term_.state.layouts.at(recall.layout_id);
  const ClientId client_id = layout.client_id;
  const uint64_t epoch = term_.state.files.at(layout.file_id).placement.epoch;
  report_lost_transactions(
      term_, {layout.id},
      fmt::format("revoked: {} within one lease, for {}",
                  recall.scope.is_flush ? "no answer to a flush" : "not returned", request));
  term_.metrics.revocations.Increment();
  recall.has_revoked = true;
  timers_.end_lease_early(client_id, request);
  stored::Record record;
  stored::RemoveLayout& removal = *record.add_mutations()->mutable_remove_layout();
  removal.set_layout_id(layout.id);
  removal.set_is_abort(true);
  removal.set_have_tickets_expired(true);
  removal.set_abort_time(get_abort_time(term_, term_.state.clients.at(client_id)));
  removal.set_includes_writers_without_segments(true);
  term_.write_record(std::move(record));
  co_await announce_change({{client_id, recall.layout_id}}, epoch);
}

Task<> Recalls::deliver_callback(std::shared_ptr<Recall> recall, rpc::ChannelPointer channel) {
  if (!channel) co_return;
  // Replies wait for the journal, and a holder discards a grant that its recall has overtaken. It
  // can write without the only-writer status, so that recall, which delays every new writer, is
  // sent at once. See journal/fixed-cost.md.
  const bool may_overtake_replies = recall->scope.includes_only_writer &&
                                    recall->scope.range.is_empty() && term_.has_leader_lease();
  if (!may_overtake_replies) co_await term_.wait_until_durable();
  Backoff backoff(term_.runtime, kFirstRetryDelay, kMaxRetryDelay);
  while (!recall->is_finished && channel->is_open()) {
    if (co_await send_callback(*recall, term_.number, *channel)) {
      if (recall->scope.is_flush) finish_recall(*recall);
      co_return;
    }
    co_await sleep_for(term_.runtime, backoff.get_next_delay());
  }
}

void Recalls::announce_epoch(const Effects::NewEpoch& change) {
  const File* file = term_.state.find_file(change.file_id);
  if (file == nullptr) return;
  std::vector<std::pair<ClientId, LayoutId>> holders;
  for (LayoutId layout_id : change.affects_readers ? file->layout_ids : file->writer_ids) {
    holders.emplace_back(term_.state.layouts.at(layout_id).client_id, layout_id);
  }
  if (!holders.empty()) scope_.spawn(announce_change(std::move(holders), file->placement.epoch));
}

// Best effort: a holder that misses the notice learns of the change from a data server or RENEW.
Task<> Recalls::announce_change(std::vector<std::pair<ClientId, LayoutId>> holders,
                                uint64_t epoch) {
  co_await term_.wait_until_durable();
  pb::LayoutChanged::Request request;
  request.set_epoch(epoch);
  for (const auto& [client_id, layout_id] : holders) {
    request.set_layout_id(layout_id);
    if (const rpc::ChannelPointer channel = sessions_.find_channel(client_id)) {
      channel->send_notification<pb::LayoutChanged>(request);
    }
  }
}

}  // namespace leasefs::metadata
