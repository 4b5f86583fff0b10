#include "journal/journal.h"

#include <spdlog/spdlog.h>

#include "common/cluster_clock.h"
#include "journal/leader.h"
#include "journal/replayer.h"

namespace leasefs::journal {
namespace {

constexpr Duration kTransientErrorDelay = 50ms;
constexpr Duration kPermanentErrorDelay = 1s;
constexpr Duration kLogInterval = 5s;
// Reads are short, so that their lateness shows an election in etcd, which takes about a second.
constexpr Duration kMaxReadWait = 250ms;
constexpr Duration kMaxReadLateness = 300ms;  // Above the cost of one paused member.
// The etcd client repeats an append every 250 ms, and one of two attempts reaches a live member.
constexpr Duration kLeaderRetryTimeout = 600ms;

}  // namespace

// Alternates between the roles of standby and leader.
class Journal::Implementation {
 public:
  Implementation(Runtime& runtime, Store& store, StateMachine& state_machine,
                 JournalOptions options)
      : runtime_(runtime),
        store_(store),
        state_machine_(state_machine),
        options_(options),
        replayer_(store, state_machine),
        snapshotter_(std::in_place, runtime, store, options) {
    scope_.spawn(run_roles());
  }

  [[nodiscard]] Store& get_store() const { return store_; }
  Leader& get_leader() {
    LEASEFS_CHECK(leader_.has_value());
    return *leader_;
  }

 private:
  Task<> run_roles() {
    co_await sleep_for(runtime_, 0s);
    for (uint64_t missing_index = 0;;) {
      const std::optional<uint64_t> journal_id = replayer_.get_position().journal_id;
      Status status = co_await replayer_.load_snapshot();
      if (journal_id && journal_id != replayer_.get_position().journal_id) {
        spdlog::warn("a backup has been restored; this server has discarded its earlier state");
        snapshotter_.emplace(runtime_, store_, options_);
      }
      if (status) status = co_await follow_until_elected();
      if (const uint64_t index = replayer_.get_position().index + 1;
          has_error(status, ErrorCode::kTrimmed) && std::exchange(missing_index, index) == index) {
        status = make_error(ErrorCode::kCorrupt,
                            "journal entry {} is missing, and no snapshot covers it", index);
      }
      if (status) {
        co_await lead_term();
      } else if (!has_error(status, ErrorCode::kTrimmed)) {
        if (has_error(status, ErrorCode::kCorrupt)) store_.avoid_last_replica();
        co_await back_off(status.error());
      }
    }
  }

  Task<Status> follow_until_elected() {
    while (true) {
      CO_ASSIGN_OR_RETURN(const bool is_handover, co_await follow_until_lease_ends());
      leader_.emplace(runtime_, store_, state_machine_, *snapshotter_, options_,
                      replayer_.get_position());
      Task<Status> election = is_handover ? leader_->accept_handover() : leader_->win_election();
      if (co_await std::move(election)) co_return {};
      leader_.reset();
    }
  }

  // A failed read restarts the wait: the leader probably cannot reach the Store either, and should
  // keep its term when the Store returns. A read that outlasts an outage succeeds late instead. The
  // leader then gets time to repeat its append, until it would have resigned.
  // Returns true, before the lease ends, at a handover offer that this node accepts.
  Task<Result<bool>> follow_until_lease_ends() {
    LocalTime silence_start = runtime_.get_time();
    LocalTime retry_deadline = silence_start;
    while (true) {
      const Duration lease = replayer_.get_position().leader_lease;
      const LocalTime lease_end = silence_start + (lease > 0s ? lease + get_max_drift(lease) : 0s);
      const auto get_remaining_time = [&] {
        return std::clamp(retry_deadline, lease_end, lease_end + options_.resign_timeout) -
               runtime_.get_time();
      };
      const Duration wait = std::clamp<Duration>(get_remaining_time(), 0s, kMaxReadWait);
      const LocalTime read_deadline = runtime_.get_time() + wait + kMaxReadLateness;
      Result<size_t> entry_count = co_await replayer_.replay_entries(wait);
      if (!entry_count) {
        if (!is_transient(entry_count.error())) co_return tl::unexpected(entry_count.error());
        co_await back_off(entry_count.error());
      }
      const LocalTime now = runtime_.get_time();
      if (entry_count != size_t{0}) {
        silence_start = now;
        if (!entry_count) continue;
        const uint32_t peer_count = replayer_.get_position().handover_peer_count;
        if (peer_count > 0 && state_machine_.count_waiting_peers() >= peer_count) co_return true;
        save_snapshot_if_due();
        continue;
      }
      if (now > read_deadline) retry_deadline = now + kLeaderRetryTimeout;
      if (get_remaining_time() <= 0s) co_return false;
    }
  }

  void save_snapshot_if_due() {
    const LogPosition& position = replayer_.get_position();
    if (replayer_.is_between_records() && state_machine_.can_serialize_state() &&
        snapshotter_->is_due_on_standby(position)) {
      snapshotter_->start_saving(position, snapshotter_->capture_state(state_machine_));
    }
  }

  Task<> lead_term() {
    spdlog::info("won the election for term {}", leader_->get_term());
    state_machine_.start_term(leader_->get_term());
    Error cause = co_await leader_->run_term();
    spdlog::warn("term {} has ended: {}", leader_->get_term(), cause.message);
    state_machine_.end_term();
    leader_.reset();
  }

  Task<> back_off(Error error) {
    if (!last_log_time_ || runtime_.get_time() - *last_log_time_ >= kLogInterval) {
      last_log_time_ = runtime_.get_time();
      spdlog::log(is_transient(error) ? spdlog::level::warn : spdlog::level::err,
                  "cannot read the journal: {}", error.message);
    }
    co_await sleep_for(runtime_, is_transient(error) ? kTransientErrorDelay : kPermanentErrorDelay);
  }

  Runtime& runtime_;
  Store& store_;
  StateMachine& state_machine_;
  JournalOptions options_;
  Replayer replayer_;
  std::optional<Snapshotter> snapshotter_;  // Of the current journal.
  std::optional<Leader> leader_;
  std::optional<LocalTime> last_log_time_;
  TaskScope scope_;
};

Journal::Journal(Runtime& runtime, Store& store, StateMachine& state_machine,
                 JournalOptions options)
    : implementation_(std::make_unique<Implementation>(runtime, store, state_machine, options)) {}

Journal::~Journal() = default;

void Journal::append_record(std::string record) {
  implementation_->get_leader().append_record(std::move(record));
}

Task<> Journal::wait_until_durable() {
  return implementation_->get_leader().wait_until_durable();
}

void Journal::run_when_durable(Callback callback) {
  implementation_->get_leader().run_when_durable(std::move(callback));
}

void Journal::resign() {
  implementation_->get_leader().resign();
}

bool Journal::has_leader_lease() const {
  return implementation_->get_leader().has_leader_lease();
}

LocalTime Journal::get_leader_lease_end() const {
  return implementation_->get_leader().get_leader_lease_end();
}

uint64_t Journal::get_pending_bytes() const {
  return implementation_->get_leader().get_pending_bytes();
}

StoreHealth Journal::get_store_health() const {
  return implementation_->get_store().get_health();
}

Task<> Journal::verify_store_health() {
  return implementation_->get_store().verify_health();
}

StoreUsage Journal::get_store_usage() const {
  return implementation_->get_store().get_usage();
}

}  // namespace leasefs::journal
