#include "metadata/layout/stamp_leases.h"

#include <algorithm>

#include "common/task_group.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kCallbackRetryDelay = 50ms;
// Other requests run between such groups.
constexpr size_t kCallbackGroupSize = 256;
// From this many writers, a raise leaves more room, because each one costs thousands of messages.
constexpr size_t kManyWritersCount = 256;
constexpr Duration kMarginTimeout = 100ms;
constexpr Duration kRemovalInterval = 500ms;
// The first kMaxPatternCount patterns of a request are always searched. The others share a tenth of
// the thread's time, and are refused beyond that. See PatternIndex::find_conflict() for the unit.
constexpr Duration kTimePerSearchCost = 50ns;
constexpr SizeLimit kSearchBurstLimit{"stamp_lease_search_burst", 1'000'000};
// One request sends no more TRIMSTAMPLEASEs. Its renewal asks again.
constexpr size_t kMaxTrimCount = 16;

Duration get_requested_margin(const pb::LeaseStamps::Request& request) {
  return std::clamp<Duration>(Duration(request.margin_ns()), 1us, StampLeases::kMaxMargin);
}

// A writer that has been removed needs no callback, unless a failover undoes the removal.
Task<Status> wait_for_removals(Term& term) {
  co_await term.wait_until_durable();
  co_return Status();
}

}  // namespace

StampLeases::StampLeases(Term& term, Sessions& sessions, const Grace& grace)
    : term_(term), sessions_(sessions), grace_(grace), margin_raised_(term.runtime) {
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      if (!files_.contains(removed.file_id)) continue;
      // If a failover undid an eviction, the holder could still commit.
      term_.run_when_durable(
          [this, removed] { remove_holder(removed.file_id, removed.layout_id); });
    }
  });
  scope_.spawn(remove_expired_leases());
}

Duration StampLeases::get_duration() const {
  return std::min(kMaxDuration, term_.options.lease / 4);
}

void StampLeases::fill_margin(Duration margin, pb::StampMargin& message) const {
  message.set_term(term_.number);
  message.set_version(margin_version_);
  message.set_margin_ns(margin.count());
}

void StampLeases::encode_margin(FileId file_id, pb::StampMargin& margin) const {
  const FileLeases* leases = find_value(files_, file_id);
  fill_margin(leases != nullptr ? leases->announced_margin : 0s, margin);
}

Result<const Layout*> StampLeases::check_request(const Caller& caller,
                                                 const pb::LeaseStamps::Request& request) const {
  RETURN_IF_ERROR(sessions_.check_caller(caller));
  ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, request.layout_id()));
  if (!layout->may_write) {
    return make_error(ErrorCode::kBadHandle, "layout {} is not open for writing", layout->id);
  }
  if (request.patterns().size() > static_cast<int>(kMaxLeasePatternCount) ||
      request.held_ends_size() != request.patterns_size()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} patterns with {} held_ends; expected equal counts of at most {}",
                      request.patterns_size(), request.held_ends_size(), kMaxLeasePatternCount);
  }
  return layout;
}

Task<Result<pb::LeaseStamps::Reply>> StampLeases::lease_stamps(
    const Caller& caller, const pb::LeaseStamps::Request& request) {
  const Duration margin = get_requested_margin(request);
  const LocalTime start_time = term_.runtime.get_time();
  Result<const Layout*> layout = check_request(caller, request);
  while (layout && !request.patterns().empty()) {
    const FileId file_id = (*layout)->file_id;
    adjust_margin(file_id, margin);
    const FileLeases& leases = files_.at(file_id);
    // A margin that is too small still shortens the waits.
    const Duration timeout = (leases.confirmed_margin > 0s ? kMarginTimeout : get_duration()) -
                             (term_.runtime.get_time() - start_time);
    if (!leases.is_raising_margin || margin <= leases.confirmed_margin || timeout <= 0s) break;
    co_await margin_raised_.wait(file_id, timeout);
    layout = check_request(caller, request);
  }
  if (!term_.has_leader_lease()) {
    co_await term_.wait_until_durable();
    layout = check_request(caller, request);
  }
  if (layout) co_return grant_lease(**layout, request);
  co_await term_.wait_until_durable();
  co_return tl::unexpected(std::move(layout.error()));
}

// A raise costs a callback to each writer, so it leaves room for wider clock intervals.
void StampLeases::adjust_margin(FileId file_id, Duration margin) {
  FileLeases& leases = files_[file_id];
  const ClusterTime now = term_.get_time();
  if (leases.is_raising_margin || !grace_.may_stamp(file_id)) return;
  if (margin > leases.confirmed_margin) {
    leases.is_raising_margin = true;
    const bool has_many_writers =
        term_.state.files.at(file_id).writer_ids.size() >= kManyWritersCount;
    const Duration room = has_many_writers ? 2 * margin : margin / 2;
    scope_.spawn(raise_margin(file_id, std::min(margin + room, kMaxMargin)));
  } else if (now >= leases.margin_use_end && 4 * margin <= leases.announced_margin) {
    leases.announced_margin /= 2;
    leases.confirmed_margin = std::min(leases.confirmed_margin, leases.announced_margin);
    leases.margin_use_end = leases.last_expiry;
    ++margin_version_;
  }
}

// A layout that becomes writable from now on gets the margin with its state.
Task<> StampLeases::raise_margin(FileId file_id, Duration margin) {
  FileLeases& leases = files_.at(file_id);  // Stays while is_raising_margin is set.
  const auto& writer_ids = term_.state.files.at(file_id).writer_ids;
  leases.announced_margin = std::max(leases.announced_margin, margin);
  ++margin_version_;
  pb::SetStampMargin::Request request;
  fill_margin(leases.announced_margin, *request.mutable_margin());
  TaskGroup callbacks(term_.runtime);
  callbacks.spawn_task(wait_for_removals(term_));
  const std::vector layout_ids(writer_ids.begin(), writer_ids.end());
  for (size_t index = 0; index < layout_ids.size(); ++index) {
    request.set_layout_id(layout_ids[index]);
    callbacks.spawn_task(announce_margin(request));
    if ((index + 1) % kCallbackGroupSize == 0) co_await sleep_for(term_.runtime, 0s);
  }
  std::ignore = co_await callbacks.finish();
  leases.confirmed_margin = leases.announced_margin;
  leases.is_raising_margin = false;
  margin_raised_.notify_key(file_id);
}

// Returns once the layout's client has replied, or the layout is gone.
Task<Status> StampLeases::announce_margin(pb::SetStampMargin::Request request) {
  while (const Layout* layout = term_.state.find_layout(request.layout_id())) {
    if (const rpc::ChannelPointer channel = sessions_.find_channel(layout->client_id)) {
      if (co_await channel->call<pb::SetStampMargin>(request, get_duration())) co_return Status();
    }
    co_await sleep_for(term_.runtime, kCallbackRetryDelay);
  }
  co_return co_await wait_for_removals(term_);
}

Result<pb::LeaseStamps::Reply> StampLeases::grant_lease(const Layout& layout,
                                                        const pb::LeaseStamps::Request& request) {
  WritePatterns patterns;
  for (const pb::WritePattern& message : request.patterns()) {
    ASSIGN_OR_RETURN(const WritePattern pattern, decode_pattern(message));
    patterns.push_back(pattern);
  }
  FileLeases& leases = files_[layout.file_id];
  pb::LeaseStamps::Reply reply;
  fill_margin(leases.announced_margin, *reply.mutable_file_margin());
  if (leases.confirmed_margin == 0s) return reply;
  Holder& holder = leases.holders[layout.id];
  if (request.sequence() <= holder.sequence) return reply;

  const ClusterTime now = term_.get_time();
  const LocalTime local_time = term_.runtime.get_time();
  const auto burst = static_cast<int64_t>(term_.runtime.get_size_limit(kSearchBurstLimit));
  search_budget_time_ = std::max(search_budget_time_, local_time - burst * kTimePerSearchCost);
  size_t trim_count = 0;
  for (int index = 0; index < request.patterns_size(); ++index) {
    ByteRange& window = patterns[index].window;
    const uint64_t held_end = std::min(request.held_ends(index), window.end);
    const bool is_budgeted = std::cmp_greater_equal(index, kMaxPatternCount);
    uint64_t end = window.offset;
    if (!is_budgeted || search_budget_time_ < local_time) {
      int64_t cost = 0;
      const auto conflict = leases.index.find_conflict(patterns[index], layout.id, now, cost);
      if (is_budgeted) search_budget_time_ += cost * kTimePerSearchCost;
      end = conflict ? conflict->offset : window.end;
      if (conflict && conflict->window_offset < window.offset && trim_count++ < kMaxTrimCount) {
        request_trim(*conflict);
      }
    }
    // The client uses the held part until the reply arrives, even after an inconclusive search.
    window.end = std::max(end, held_end);
    reply.add_ends(end);
  }
  holder = {request.sequence(), now + get_duration().count()};
  leases.index.set_patterns(layout.id, patterns, holder.expiry);
  leases.last_expiry = holder.expiry;
  const Duration margin = std::min(2 * get_requested_margin(request), leases.confirmed_margin);
  if (2 * margin > leases.announced_margin) leases.margin_use_end = holder.expiry;
  reply.set_start(now);
  reply.set_expiry(holder.expiry);
  reply.set_margin_ns(margin.count());
  return reply;
}

void StampLeases::request_trim(const PatternIndex::Conflict& conflict) const {
  const Layout* layout = term_.state.find_layout(conflict.layout_id);
  if (layout == nullptr) return;
  const rpc::ChannelPointer channel = sessions_.find_channel(layout->client_id);
  if (!channel) return;
  pb::TrimStampLease::Request request;
  request.set_layout_id(layout->id);
  request.set_offset(conflict.offset);
  channel->send_notification<pb::TrimStampLease>(request);
}

void StampLeases::remove_holder(FileId file_id, LayoutId layout_id) {
  FileLeases* leases = find_value(files_, file_id);
  if (leases != nullptr && leases->holders.erase(layout_id) > 0) {
    leases->index.remove_patterns(layout_id);
  }
}

Task<> StampLeases::remove_expired_leases() {
  while (true) {
    co_await sleep_for(term_.runtime, kRemovalInterval);
    const ClusterTime now = term_.get_time();
    for (auto& [file_id, leases] : files_) {
      PatternIndex& index = leases.index;
      absl::erase_if(leases.holders, [&](const auto& entry) {
        if (entry.second.expiry <= now) index.remove_patterns(entry.first);
        return entry.second.expiry <= now;
      });
      if (leases.holders.empty() && !leases.is_raising_margin && leases.announced_margin > 0s) {
        leases.announced_margin = leases.confirmed_margin = 0s;
        ++margin_version_;
      }
    }
    std::erase_if(files_, [](const auto& entry) {
      const FileLeases& leases = entry.second;
      return leases.holders.empty() && !leases.is_raising_margin;
    });
  }
}

}  // namespace leasefs::metadata
