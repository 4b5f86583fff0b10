#include "journal/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/cluster_clock.h"

namespace leasefs::journal {
namespace {

// Upper bounds on the encoded size of an entry without fragments, and of a fragment's tag and size.
constexpr size_t kEntryOverhead = 128;
constexpr size_t kFragmentOverhead = 4;

constexpr Duration kAppendRetryDelay = 20ms;
constexpr Duration kWarningInterval = 5s;
constexpr Duration kHandoverOfferInterval = 3s;
// A standby polls etcd every 40 ms, and then appends. One that is much slower than the leader
// needs the maximum delay, which a speculative offer gets once a minute.
constexpr Duration kMinOfferDelay = 50ms;
constexpr int kAppendDurationsPerOffer = 2;
constexpr uint64_t kSpeculativeOffersPerMaxDelay = 20;
// The waiters of one entry may need longer than the leader lease, which appends renew meanwhile.
constexpr Duration kMaxResumeDuration = 10ms;
// A capture pauses the process for a time that grows with the state. It gets one more leader lease
// for each multiple of `snapshot_bytes`, 128 MiB by default. See journal/metadata-size.md.
constexpr double kSnapshotIntervalsPerLease = 4;
constexpr double kMaxLeaseFactor = 10;

}  // namespace

Leader::Leader(Runtime& runtime, Store& store, StateMachine& state_machine,
               Snapshotter& snapshotter, const JournalOptions& options, const LogPosition& position)
    : runtime_(runtime),
      store_(store),
      state_machine_(state_machine),
      snapshotter_(snapshotter),
      options_(options),
      position_(position),
      term_(position.term + 1),
      writer_id_(runtime.generate_random()),
      record_queued_(runtime),
      entry_stored_(runtime) {
  scope_.spawn(resume_waiters());
}

Task<Status> Leader::win_election() {
  return append_entry(build_entry());
}

// The first entry ends the renewals of the leader. Its own lease covers the wait, so that no other
// standby starts a term early either.
Task<Status> Leader::accept_handover() {
  const Duration delay = position_.leader_lease + get_max_drift(position_.leader_lease);
  Entry entry = build_entry();
  entry.set_leader_lease_ns((delay + options_.leader_lease).count());
  CO_RETURN_IF_ERROR(co_await append_entry(std::move(entry)));
  spdlog::warn("taking over from a leader that fewer peers reach");
  co_await sleep_for(runtime_, delay);
  next_warning_time_ = runtime_.get_time() + options_.leader_lease;
  co_return co_await win_election();
}

Task<Status> Leader::append_next_entry() {
  uint32_t peer_count = 0;
  if (runtime_.get_time() >= next_offer_time_) {
    next_offer_time_ = runtime_.get_time() + kHandoverOfferInterval;
    peer_count = state_machine_.prepare_handover_offer();
  }
  Entry entry = build_entry();
  entry.set_handover_peer_count(peer_count);
  CO_RETURN_IF_ERROR(co_await append_entry(std::move(entry)));
  const Duration delay = peer_count > 0 ? select_offer_delay() : 0s;
  if (delay > 0s) co_await sleep_for(runtime_, delay);
  co_return {};
}

// A standby would lose every race for the next index against a busy leader.
Duration Leader::select_offer_delay() {
  const Duration append_duration = runtime_.get_time() - last_append_time_;
  const Duration max_delay = options_.heartbeat_interval - append_duration;
  if (!state_machine_.is_offer_speculative() ||
      ++speculative_offer_count_ % kSpeculativeOffersPerMaxDelay == 0) {
    return max_delay;
  }
  return std::min(max_delay, kMinOfferDelay + kAppendDurationsPerOffer * append_duration);
}

Task<Error> Leader::run_term() {
  while (!has_resigned_) {
    Duration idle_time = last_append_time_ + options_.heartbeat_interval - runtime_.get_time();
    if (queue_.empty() && idle_time > 0s) co_await record_queued_.wait(idle_time);
    if (!captured_state_ && snapshotter_.is_due_on_leader(position_, queue_.empty())) {
      if (Status status = co_await extend_lease_for_capture(); !status) co_return status.error();
      captured_state_ = {appended_record_count_, snapshotter_.capture_state(state_machine_)};
    }
    if (Status status = co_await append_next_entry(); !status) co_return status.error();
    if (captured_state_ && captured_state_->record_count == stored_record_count_) {
      snapshotter_.start_saving(position_, std::move(captured_state_->bytes));
      captured_state_.reset();
    }
  }
  co_return Error{ErrorCode::kNotActive, "this server has resigned"};
}

// Only the standbys honor the longer lease, and the next entry ends it.
Task<Status> Leader::extend_lease_for_capture() {
  if (options_.checkpointer != nullptr) co_return {};  // The memory of the process is bounded.
  const auto state_bytes =
      static_cast<double>(position_.snapshot.size + position_.bytes_since_snapshot);
  const double factor = std::min(
      1 + state_bytes / kSnapshotIntervalsPerLease / static_cast<double>(options_.snapshot_bytes),
      kMaxLeaseFactor);
  Entry entry = build_entry();
  entry.set_leader_lease_ns(static_cast<int64_t>(factor * entry.leader_lease_ns()));
  co_return co_await append_entry(std::move(entry));
}

void Leader::append_record(std::string record) {
  pending_bytes_ += record.size();
  ++appended_record_count_;
  queue_.push_back(std::move(record));
  record_queued_.notify_all();
}

Task<> Leader::wait_until_durable() {
  const auto waiter = std::make_shared<internal::Waiter>();
  run_when_durable([waiter] {
    waiter->is_notified = true;
    waiter->resume();
  });
  co_await internal::WaitAwaiter(runtime_, waiter, kNoTimeout);
}

void Leader::run_when_durable(Callback callback) {
  Barrier barrier{appended_record_count_, runtime_.get_time(), std::move(callback)};
  if (barriers_.empty() && is_satisfied(barrier)) return barrier.on_satisfied();
  barriers_.push_back(std::move(barrier));
}

// An entry ends where a captured state does, so that the snapshot matches the entry's index.
Entry Leader::build_entry() {
  Entry entry;
  entry.set_index(position_.index + 1);
  entry.set_term(term_);
  entry.set_writer_id(writer_id_);
  entry.set_leader_time(state_machine_.get_leader_time());
  entry.set_leader_lease_ns(options_.leader_lease.count());
  SnapshotInfo snapshot =
      std::ranges::max(position_.snapshot, snapshotter_.get_latest(), {}, &SnapshotInfo::index);
  entry.set_snapshot_index(snapshot.index);
  entry.set_snapshot_size(snapshot.size);

  uint64_t record_count =
      captured_state_ ? captured_state_->record_count - stored_record_count_ : queue_.size();
  size_t free_bytes = Store::kMaxEntrySize - kEntryOverhead;
  for (; record_count > 0 && free_bytes > kFragmentOverhead; --record_count) {
    const std::string& record = queue_.front();
    size_t length = std::min(record.size() - front_offset_, free_bytes - kFragmentOverhead);
    entry.add_fragments(record.data() + front_offset_, length);
    free_bytes -= length + kFragmentOverhead;
    front_offset_ += length;
    if (front_offset_ < record.size()) {
      entry.set_is_continued(true);
      break;
    }
    queue_.pop_front();
    front_offset_ = 0;
  }
  return entry;
}

Task<Status> Leader::append_entry(Entry entry) {
  // Any attempt may be the one that stores the entry, so the lease starts at the first.
  LocalTime start_time = runtime_.get_time();
  std::string bytes = encode_entry(entry);
  LocalTime deadline = start_time + options_.resign_timeout;
  CO_ASSIGN_OR_RETURN(bool is_stored, co_await retry_append(entry.index(), bytes, deadline));
  if (!is_stored) {
    co_return make_error(ErrorCode::kNotActive, "another server wrote entry {}", entry.index());
  }

  if (position_.term == term_) warn_of_late_renewal(start_time);
  last_append_time_ = start_time;
  position_.advance_to(entry, bytes.size());
  store_.record_progress(term_, entry.leader_time(), /*is_leader=*/true);
  stored_record_count_ += entry.fragments_size() - (entry.is_continued() ? 1 : 0);
  for (const std::string& fragment : entry.fragments()) pending_bytes_ -= fragment.size();
  entry_stored_.notify_all();
  co_return {};
}

void Leader::warn_of_late_renewal(LocalTime start_time) {
  const LocalTime now = runtime_.get_time();
  if (now - last_append_time_ < options_.leader_lease || now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  spdlog::warn("the leader lease of {} s was renewed after {:.3f} s; the append took {:.3f} s",
               convert_to_seconds(options_.leader_lease),
               convert_to_seconds(now - last_append_time_), convert_to_seconds(now - start_time));
}

Task<Result<bool>> Leader::retry_append(uint64_t index, const std::string& bytes,
                                        LocalTime deadline) {
  Result<bool> outcome = make_error(ErrorCode::kTimeout, "entry {} was not stored in time", index);
  while (runtime_.get_time() < deadline) {
    Future<Result<bool>> attempt = store_.append_entry(index, bytes);
    if (!co_await attempt.wait_until_ready(runtime_, deadline - runtime_.get_time())) break;
    outcome = co_await attempt;
    if (outcome) break;
    co_await sleep_for(runtime_, kAppendRetryDelay);
  }
  co_return outcome;
}

bool Leader::is_satisfied(const Barrier& barrier) const {
  return barrier.record_count <= stored_record_count_ &&
         barrier.call_time < last_append_time_ + options_.leader_lease;
}

// Resumes inline, because a posted resumption could be overtaken or outlive the term.
Task<> Leader::resume_waiters() {
  while (true) {
    co_await entry_stored_.wait();
    LocalTime slice_start = runtime_.get_time();
    while (!barriers_.empty() && is_satisfied(barriers_.front())) {
      Callback callback = std::move(barriers_.front().on_satisfied);
      barriers_.pop_front();
      callback();
      if (runtime_.get_time() - slice_start < kMaxResumeDuration) continue;
      co_await sleep_for(runtime_, 0s);
      slice_start = runtime_.get_time();
    }
  }
}

}  // namespace leasefs::journal
