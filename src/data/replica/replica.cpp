#include "data/replica/replica.h"

#include <spdlog/spdlog.h>

namespace leasefs::data {
namespace {

// A complete replica lets the metadata server delete its sources, so wrong bytes at a source must
// first have time to prove transient.
constexpr Duration kLossConfirmationDelay = 30s;
constexpr SizeLimit kMaxOpenLogCount{"open_logs", 2048, 4};

}  // namespace

ReplicaContext::ReplicaContext(Storage& shared_storage)
    : storage(shared_storage),
      open_logs(storage.get_runtime(), storage.get_runtime().get_size_limit(kMaxOpenLogCount)),
      unload_needed(storage.get_runtime()),
      report_urgent(storage.get_runtime()),
      start_copy([](ReplicaKey) {}) {}

Replica::Replica(ReplicaContext& context, ReplicaKey key, std::optional<uint64_t> stored_bytes)
    : context_(context),
      key_(key),
      state_(stored_bytes ? State::kUnread : State::kAbsent),
      file_mutex_(context.storage.get_runtime(), 1),
      version_changed_(context.storage.get_runtime()),
      batches_copied_(context.storage.get_runtime()) {
  set_stored_bytes(stored_bytes.value_or(0));
}

Replica::~Replica() {
  release_store();
}

Task<Result<StorePointer>> Replica::load_store() {
  last_use_time_ = get_time();
  if (store_) co_return store_;
  const auto permit = co_await file_mutex_.acquire();
  if (!store_) CO_RETURN_IF_ERROR(co_await open_store());
  co_return store_;
}

Task<Status> Replica::open_store() {
  Storage& storage = context_.storage;
  if (context_.has_many_open_logs()) context_.unload_needed.notify_all();
  Semaphore::Permit permit = co_await context_.open_logs.acquire();
  Result<RecoveredReplica> recovered;
  if (has_log()) {
    recovered = co_await recover_replica(storage, key_);
  } else {
    recovered->log = LogFile::make_empty(storage.get_runtime(), key_);
  }
  state_ = recovered ? State::kLoaded : State::kLoadFailed;
  schedule_maintenance();
  if (!recovered) {
    const auto error = make_error(ErrorCode::kIo, "cannot load log {}: {}", key_.get_log_name(),
                                  recovered.error().message);
    spdlog::error("{}", error.value().message);
    publish_state();
    co_return error;
  }
  // The header may have been unwritable when the last store was unloaded.
  recovered->log.header.has_damage |= has_pending_damage_;
  recovered->log.header.has_lost_bytes |= has_lost_bytes();
  store_ = std::make_shared<ReplicaStore>(storage, std::move(*recovered), [this] { refresh(); });
  open_log_permit_ = std::move(permit);
  context_.loaded.insert(key_);
  refresh();
  co_return Status();
}

Task<Result<StorePointer>> Replica::wait_for_version(uint64_t version, Duration timeout) {
  const LocalTime deadline = get_time() + timeout;
  while (true) {
    Result<StorePointer> store = co_await load_store();
    // A replica that is behind its assignment waits for a copy, not for the record stream.
    if (!store || version_ >= version || is_behind() || get_time() >= deadline) co_return store;
    co_await version_changed_.wait(deadline - get_time());
  }
}

void Replica::release_store() {
  if (!store_) return;
  set_pending_bytes(0);
  state_ = has_log() ? State::kUnloaded : State::kAbsent;
  std::exchange(store_, nullptr)->close();
  open_log_permit_ = {};
  context_.loaded.erase(key_);
  context_.evicting.erase(key_);
}

bool Replica::try_unload() {
  if (!store_ || is_store_in_use() || !store_->get_log().is_idle()) return !store_;
  if (!store_->is_clean()) {
    if (!context_.storage.is_out_of_blocks()) return false;
    uint64_t version = store_->get_durable_version();
    for (const StripeRecord& record : store_->get_unsynced_records()) {
      queued_records_.try_emplace(++version, record);
    }
    schedule_maintenance();
  }
  release_store();
  return true;
}

bool Replica::has_log() const {
  return state_ == State::kLoaded ? store_->get_log().has_files() : state_ != State::kAbsent;
}

void Replica::schedule_maintenance() {
  last_change_time_ = get_time();
  context_.unmaintained.insert(key_);
}

void Replica::forget_assignment() {
  assignment_ = {};
  queued_records_.clear();
  if (!store_) version_ = durable_version_;
  needs_copy_round_ = false;
  last_round_ = {};
  unrepairable_since_.reset();
}

Task<> Replica::remove() {
  // The mutex is FIFO, so an update or a write that comes after this call outlives the removal.
  forget_assignment();
  const StorePointer store_at_call = store_;
  release_store();
  const auto permit = co_await file_mutex_.acquire();
  const StorePointer store = store_ ? store_ : store_at_call;
  release_store();
  if (store) co_await store->get_log().wait_until_stopped();
  if (has_log() || store) {
    SegmentMap segments = store ? store->get_log().get_segments() : SegmentMap();
    const Status status = co_await context_.storage.get_segment_pool().remove_log(
        key_, std::move(segments), stored_bytes_);
    if (!status) spdlog::error("cannot remove {}: {}", key_.get_log_name(), status.error().message);
  }
  state_ = State::kAbsent;
  version_ = durable_version_ = end_offset_ = 0;
  has_pending_damage_ = has_corrupt_chunks_ = false;
  context_.unreadable.erase(key_);
  set_has_lost_bytes(false);
  set_stored_bytes(0);
  set_max_reclaimable_bytes(0);
}

void Replica::apply_update(Assignment assignment, uint64_t first_version,
                           const std::vector<StripeRecord>& records) {
  for (size_t i = 0; i < records.size(); ++i) queued_records_[first_version + i] = records[i];
  const uint64_t version = std::max(assignment.version, assignment_.version);
  if (assignment.epoch >= assignment_.epoch) {
    const bool is_syncing = assignment.state == pb::REPLICA_SYNCING;
    if (assignment.state != assignment_.state) {
      needs_copy_round_ = is_syncing;
      required_version_ = version;
    }
    // Updates are coalesced, so the replica may have been out of the placement in between.
    needs_copy_round_ |= is_syncing && assignment.epoch > assignment_.epoch;
    assignment_ = std::move(assignment);
  }
  assignment_.version = version;
  is_reconciled_ = store_ != nullptr && !is_ahead();
  if (!is_reconciled_) return;
  context_.unreported.insert(key_);
  refresh();
}

Task<> Replica::read_sealed_header() {
  const auto permit = co_await file_mutex_.acquire();
  if (state_ != State::kUnread) co_return;
  const Result<OpenedLog> opened = co_await open_log(context_.storage, key_);
  if (!opened || !opened->is_sealed() || opened->log.header.has_damage) co_return;
  // The header of an earlier release cannot reveal a short segment. The seal after a load adds
  // that.
  if (opened->log.header.stored_bytes == 0 && opened->log.segments.size() > 1) co_return;
  state_ = State::kUnloaded;
  version_ = durable_version_ = opened->log.header.sealed_version;
  set_has_lost_bytes(opened->log.header.has_lost_bytes);
  set_max_reclaimable_bytes(opened->log.header.max_reclaimable_bytes);
}

Task<> Replica::reconcile_assignment() {
  co_await read_sealed_header();
  queued_records_.erase(queued_records_.begin(), queued_records_.upper_bound(durable_version_));
  const bool has_new_records = queued_records_.upper_bound(version_) != queued_records_.end();
  // A failure is reported through has_failed().
  if (state_ == State::kUnread || state_ == State::kLoadFailed || has_new_records) {
    std::ignore = co_await load_store();
  }
  if (is_ahead()) {
    if (const Result<StorePointer> store = co_await load_store()) {
      end_offset_ = (co_await (*store)->get_view()).index->get_end_offset();
    }
  }
  is_reconciled_ = true;
  context_.unreported.insert(key_);
  refresh();
}

void Replica::refresh() {
  if (store_) {
    apply_queued_records();
    if (assignment_.epoch > 0 && store_->get_version() >= assignment_.version) {
      store_->take_unreferenced_extents();
    }
    LogWriter& log = store_->get_log();
    if (version_ != store_->get_version() || stored_bytes_ != log.get_stored_bytes()) {
      schedule_maintenance();
      last_use_time_ = last_change_time_;
    }
    // The next seal records the change.
    if (has_pending_damage_ != store_->has_pending_damage()) {
      has_pending_damage_ = store_->has_pending_damage();
      schedule_maintenance();
    }
    if (has_lost_bytes() != store_->has_lost_bytes()) {
      set_has_lost_bytes(store_->has_lost_bytes());
      schedule_maintenance();
    }
    has_corrupt_chunks_ = store_->get_corrupt_chunk_count() > 0;
    if (store_->has_unreadable_chunks()) {
      context_.unreadable.insert(key_);
    } else {
      context_.unreadable.erase(key_);
    }
    if (version_ != store_->get_version()) version_changed_.notify_all();
    version_ = store_->get_version();
    durable_version_ = store_->get_durable_version();
    set_stored_bytes(log.get_stored_bytes());
    set_pending_bytes(log.get_size() - log.get_durable_size());
    set_max_reclaimable_bytes(store_->get_max_reclaimable_bytes());
    if (assignment_.state == pb::REPLICA_SYNCING && durable_version_ < required_version_ &&
        log.get_status()) {
      store_->flush_records();
    }
  }
  publish_state();
}

void Replica::apply_queued_records() {
  // The records of the metadata server take precedence over the stored ones.
  if (assignment_.epoch > 0 && assignment_.state != pb::REPLICA_RETIRED) {
    const uint64_t max_version =
        queued_records_.empty() ? assignment_.version : queued_records_.begin()->first - 1;
    store_->apply_blocked_records(max_version);
  }
  auto next = queued_records_.upper_bound(store_->get_version());
  while (next != queued_records_.end() && next->first == store_->get_version() + 1 &&
         apply_record(next->second)) {
    ++next;
  }
  queued_records_.erase(queued_records_.begin(), next);
}

// A replica in sync has stored every batch of a commit, and only the commit's record removes them.
// So it has applied an ambiguous record. Any other replica copies from one with the latest content.
bool Replica::apply_record(StripeRecord record) {
  const bool had_all_batches =
      last_round_.has_latest_content ||
      (assignment_.state == pb::REPLICA_IN_SYNC && store_->get_corrupt_region_count() == 0);
  if (had_all_batches && store_->get_state().is_ambiguous(record)) {
    // Saved as padding, so that a replay of the log needs no such decision.
    record.kind = pb::RECORD_COMMIT;
    record.first_operand = record.second_operand = record.batch_count = 0;
  }
  return store_->apply_record(record);
}

bool Replica::is_next_record_ambiguous() const {
  const auto next = queued_records_.find(version_ + 1);
  return store_ && next != queued_records_.end() && store_->get_state().is_ambiguous(next->second);
}

void Replica::publish_state() {
  if (!is_reconciled_) return;
  const ReportedState state{durable_version_, !is_intact(), has_failed()};
  if (state != reported_state_) {
    context_.unreported.insert(key_);
    const bool has_become_complete = reported_state_.is_incomplete && !state.is_incomplete;
    if (has_become_complete || has_pending_damage_) context_.report_urgent.notify_all();
    reported_state_ = state;
  }
  if (needs_copy()) context_.start_copy(key_);
}

void Replica::set_stored_bytes(uint64_t stored_bytes) {
  context_.storage.record_resize(std::exchange(stored_bytes_, stored_bytes), stored_bytes);
}

void Replica::set_has_lost_bytes(bool has_lost_bytes) {
  if (has_lost_bytes) {
    context_.with_lost_bytes.insert(key_);
  } else {
    context_.with_lost_bytes.erase(key_);
  }
}

void Replica::set_pending_bytes(uint64_t byte_count) {
  context_.storage.record_pending_bytes(std::exchange(pending_bytes_, byte_count), byte_count);
}

void Replica::set_max_reclaimable_bytes(uint64_t byte_count) {
  if (byte_count > context_.min_garbage_bytes) {
    context_.reclaimable.insert(key_);
  } else {
    context_.reclaimable.erase(key_);
  }
}

bool Replica::is_incomplete() const {
  return is_behind() || needs_copy_round_ ||
         (assignment_.state == pb::REPLICA_SYNCING && durable_version_ < required_version_);
}

bool Replica::has_failed() const {
  return state_ == State::kLoadFailed ||
         (store_ && has_error(store_->get_log().get_status(), ErrorCode::kIo));
}

std::optional<pb::ReplicaReport> Replica::make_report() const {
  const bool is_expected =
      assignment_.version > 0 || assignment_.state == pb::REPLICA_SYNCING || is_ahead();
  if (!is_reconciled_ || !(is_expected || has_failed())) return std::nullopt;
  pb::ReplicaReport report;
  report.set_file_id(key_.file_id);
  report.set_stripe(key_.stripe);
  report.set_shard_index(key_.shard_index);
  report.set_epoch(assignment_.epoch);
  report.set_durable_version(durable_version_);
  report.set_is_incomplete(!is_intact());
  report.set_has_failed(has_failed());
  report.set_stored_bytes(stored_bytes_);
  if (is_ahead()) report.set_end_offset(end_offset_);
  return report;
}

bool Replica::has_batches(const ConfirmRequest& request) const {
  if (!store_) return false;
  if (store_->get_state().is_finished(request.first_id)) return true;
  for (BatchId id = request.first_id; id.sequence < request.batch_count; ++id.sequence) {
    if (!store_->has_batch(id)) return false;
  }
  return true;
}

Task<Status> Replica::confirm_batches(BatchId first_id, uint32_t batch_count, uint64_t epoch,
                                      Duration timeout) {
  CO_ASSIGN_OR_RETURN(const StorePointer store, co_await load_store());
  const LocalTime deadline = get_time() + timeout;
  const uint64_t first_round_number = copy_round_count_ + 1;
  const auto request = confirm_requests_.insert(confirm_requests_.end(), {first_id, batch_count});
  const absl::Cleanup withdraw = [&] { confirm_requests_.erase(request); };
  while (!has_batches(*request)) {
    if (store != store_ || get_time() >= deadline) {
      co_return make_error(ErrorCode::kNotReady, "the replica is copying uncommitted batches");
    }
    CO_RETURN_IF_ERROR(store->get_log().get_status());
    if (last_exhaustive_round_.number >= first_round_number &&
        last_exhaustive_round_.epoch >= epoch && !last_exhaustive_round_.may_have_missed_bytes) {
      co_return make_error(ErrorCode::kDataLost,
                           "no replica of stripe {} has all {} batches of transaction {}",
                           key_.stripe, batch_count, first_id.transaction);
    }
    if (last_round_.number >= first_round_number && last_round_.is_disk_full) {
      co_return make_error(ErrorCode::kNoSpace,
                           "the data server is full, and cannot copy the batches of stripe {}",
                           key_.stripe);
    }
    context_.start_copy(key_);
    co_await batches_copied_.wait(deadline - get_time());
  }
  co_return Status();
}

bool Replica::has_unconfirmed_batches() const {
  return !std::ranges::all_of(confirm_requests_,
                              [this](const auto& request) { return has_batches(request); });
}

bool Replica::needs_copy() const {
  if (assignment_.epoch == 0 || !is_reconciled_ || assignment_.state == pb::REPLICA_RETIRED) {
    return false;
  }
  return is_behind() || needs_copy_round_ || has_pending_damage_ || !confirm_requests_.empty() ||
         (store_ && (store_->get_corrupt_chunk_count() > 0 || store_->needs_verification()));
}

bool Replica::is_copy_urgent() const {
  return assignment_.is_urgent || assignment_.state == pb::REPLICA_IN_SYNC ||
         !confirm_requests_.empty();
}

void Replica::notify_batches_copied() {
  batches_copied_.notify_all();
}

bool Replica::is_next_version_lost(uint64_t epoch) const {
  if (assignment_.state == pb::REPLICA_RETIRED) return is_behind() && assignment_.epoch >= epoch;
  return last_round_.has_exhausted_peers && last_round_.epoch >= epoch &&
         version_ < last_round_.version;
}

bool Replica::confirm_loss(const CopyRound& round) {
  if (store_->get_corrupt_chunk_count() == 0 || !round.has_exhausted_peers ||
      round.may_have_missed_bytes) {
    unrepairable_since_.reset();
    return false;
  }
  const size_t count = store_->get_corrupt_chunk_count();
  if (std::exchange(unrepairable_count_, count) < count || !unrepairable_since_) {
    unrepairable_since_ = get_time();
  }
  if (get_time() - *unrepairable_since_ < kLossConfirmationDelay) return false;
  if (!is_intact()) {
    spdlog::error("log {} lacks bytes that are corrupt on every replica", key_.get_log_name());
  }
  store_->accept_damage();
  return true;
}

void Replica::finish_copy_round(const CopyRound& round) {
  last_round_ = round;
  if (round.has_all_sources) last_exhaustive_round_ = round;
  const bool is_loss_confirmed = confirm_loss(round);
  if (round.has_enough_sources && round.epoch == assignment_.epoch &&
      (!store_->has_lost_extents() || is_loss_confirmed)) {
    needs_copy_round_ = false;
  }
  batches_copied_.notify_all();
  refresh();
}

}  // namespace leasefs::data
