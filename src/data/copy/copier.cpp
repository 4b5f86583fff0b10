#include "data/copy/copier.h"

#include <spdlog/spdlog.h>

#include "data/copy/local_repair.h"
#include "data/copy/open_log_allowance.h"
#include "data/replica/compaction.h"
#include "data/replica/data_verification.h"
#include "data/replica/reclaimer.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxUrgentJobCount = 32;
constexpr size_t kMaxNormalJobCount = 4;
// Of all disks together.
constexpr uint64_t kTransferBudgetBytes = 96 * kMiB;
constexpr uint64_t kMinDiskBudgetBytes = 24 * kMiB;
constexpr Duration kOpenTimeout = 10s;
// A peer that the metadata server deems down is asked too, but must not hold up the round.
constexpr Duration kDownPeerOpenTimeout = 500ms;
// An incomplete peer may have been retired for its slowness, so a complete one gets this long to
// answer too.
constexpr Duration kCompletePeerTimeout = 500ms;
constexpr Duration kEpochCheckInterval = 250ms;
constexpr Duration kMinRetryDelay = 20ms;
constexpr Duration kMaxRetryDelay = 2s;

Status make_peer_error(const std::string& server_name, const Error& error) {
  return make_error(error.code, "peer {}: {}", server_name, error.message);
}

}  // namespace

// Asks all peers at once and uses them in the order of their replies, complete ones first, so a
// hung one costs little.
struct Copier::Round {
  ~Round() {
    for (const Source& source : opened_sources) {
      if (source.reply) PeerSession::close_session(*source.channel, source.reply->session_id());
    }
  }

  CopyTarget target;
  Job& job;
  Condition source_opened;
  Replica::CopyRound result;
  StoredExtents corrupt_extents;
  bool has_extents = false;  // The sessions include the visible extents.
  // The replica is at an ambiguous record, and no peer has shown later content so far.
  bool may_have_latest_content = target.replica.is_next_record_ambiguous();
  std::deque<Source> opened_sources;
  size_t uncopied_peer_count = 0;  // Peers whose batches were not copied,
  size_t uncopied_up_count = 0;    // and those of them that are up.
  // Empty once the batches of one of them have been copied.
  absl::InlinedVector<ServerId, 2> required_source_ids;
  LocalTime complete_peer_deadline = target.server.runtime.get_time() + kCompletePeerTimeout;

  [[nodiscard]] bool is_done() const {
    return result.has_enough_sources && !target.replica.is_behind() &&
           target.store.get_corrupt_chunk_count() == 0 && !target.replica.has_unconfirmed_batches();
  }
  // Fails if the assignment gets a new epoch first, in which the peers may answer differently.
  Task<Status> wait_for_replies(size_t reply_count) {
    while (opened_sources.size() < reply_count) {
      if (target.replica.get_assignment().epoch > job.epoch) {
        co_return make_error(ErrorCode::kNotReady, "epoch {} has ended", job.epoch);
      }
      co_await source_opened.wait(kEpochCheckInterval);
    }
    co_return Status();
  }
  // Needs a reply. `remaining_count` includes the peers that have yet to answer.
  Task<Source> take_source(size_t remaining_count) {
    const auto is_complete = [](const Source& source) {
      return source.reply && source.reply->session_id() != 0 && !source.reply->is_incomplete();
    };
    const auto has_work = [](const Source& source) {
      return source.reply && source.reply->session_id() != 0;
    };
    while (opened_sources.size() < remaining_count && has_work(opened_sources.front()) &&
           std::ranges::none_of(opened_sources, is_complete)) {
      const Duration timeout = complete_peer_deadline - target.server.runtime.get_time();
      if (timeout <= 0s) break;
      co_await source_opened.wait(timeout);
    }
    auto position = std::ranges::find_if(opened_sources, is_complete);
    if (position == opened_sources.end()) position = opened_sources.begin();
    Source source = std::move(*position);
    opened_sources.erase(position);
    co_return source;
  }
  void update_result() {
    result.has_enough_sources |= uncopied_up_count == 0 && required_source_ids.empty();
    result.has_all_sources = uncopied_peer_count == 0;
  }
};

Copier::Copier(DiskContext& server)
    : server_(server),
      transfer_budget_(
          server.runtime,
          std::max(kTransferBudgetBytes / server.options.directories.size(), kMinDiskBudgetBytes)) {
  server_.replicas.get_context().start_copy = [this](ReplicaKey key) { request_copy(key); };
}

Copier::~Copier() {
  server_.replicas.get_context().start_copy = [](ReplicaKey) {};
}

void Copier::update_peers(const pb::FileUpdate& update) {
  for (const pb::ReplicaUpdate& replica : update.replicas()) {
    bool has_new_source = false;
    for (const pb::ServerAddress& address : replica.peers()) has_new_source |= update_peer(address);
    const auto entry = jobs_.find(get_replica_key(update, replica));
    if (entry == jobs_.end() || !entry->second.retry_signal) continue;
    Job& job = entry->second;
    if (has_new_source || update.epoch() > job.epoch) job.retry_signal->set_value(true);
  }
}

bool Copier::update_peer(const pb::ServerAddress& address) {
  Peer& peer = peers_[address.server_id()];
  const pb::ServerAddress previous = std::exchange(peer.address, address);
  const bool has_moved = previous.address() != address.address();
  // Closing fails the running calls, which would otherwise wait for their timeouts.
  if (peer.channel && (has_moved || (previous.is_up() && !address.is_up()))) peer.channel->close();
  return has_moved || (address.is_up() && !previous.is_up());
}

void Copier::request_copy(ReplicaKey key) {
  const ReplicaPointer replica = server_.replicas.find_replica(key);
  if (!replica) return;
  const auto [entry, is_new] = jobs_.try_emplace(key);
  Job& job = entry->second;
  if (job.state != Job::State::kQueued) return;
  if (replica->is_copy_urgent()) {
    job.state = Job::State::kQueuedUrgently;
    urgent_queue_.push_back(key);
  } else if (is_new) {
    normal_queue_.push_back(key);
  } else {
    return;
  }
  schedule_start();
}

// Jobs start from a timer, because requests come from within the replicas' own methods.
void Copier::schedule_start() {
  start_timer_ = Timer(server_.runtime, 0s, [this] {
    start_jobs(urgent_queue_, urgent_count_, kMaxUrgentJobCount);
    start_jobs(normal_queue_, normal_count_, kMaxNormalJobCount);
  });
}

void Copier::start_jobs(std::deque<ReplicaKey>& queue, size_t& running_count, size_t max_count) {
  while (!queue.empty() && running_count < max_count) {
    const auto entry = jobs_.find(queue.front());
    queue.pop_front();
    if (entry == jobs_.end() || entry->second.state == Job::State::kRunning) continue;
    entry->second.state = Job::State::kRunning;
    scope_.spawn(run_job(entry->first, running_count));
  }
}

Task<> Copier::run_job(ReplicaKey key, size_t& running_count) {
  Job& job = jobs_.at(key);
  ++running_count;
  Future<bool> retry_signal = job.retry_signal.emplace(server_.runtime).get_future();
  Status status;
  if (const auto replica = server_.replicas.find_replica(key); replica && replica->needs_copy()) {
    status = co_await run_round(*replica, job);
  }
  --running_count;
  schedule_start();
  if (!status) {
    job.retry_delay = std::clamp(2 * job.retry_delay, kMinRetryDelay, kMaxRetryDelay);
    spdlog::log(job.retry_delay == kMinRetryDelay * 16 ? spdlog::level::warn : spdlog::level::debug,
                "cannot complete {} yet: {}", key.get_log_name(), status.error().message);
    server_.replicas.request_update(key.file_id);  // A peer may have a new address.
  }
  // Also lets the CONFIRMs that the round has answered finish.
  co_await retry_signal.wait_until_ready(server_.runtime, status ? 1ms : job.retry_delay);
  const ReplicaPointer replica = server_.replicas.find_replica(key);
  if (!replica || !replica->needs_copy()) {
    jobs_.erase(key);
    co_return;
  }
  job.state = Job::State::kQueued;
  normal_queue_.push_back(key);
  request_copy(key);
  schedule_start();
}

Task<Status> Copier::run_round(Replica& replica, Job& job) {
  CO_ASSIGN_OR_RETURN(const StorePointer store, co_await replica.load_store());
  const OpenLogAllowance allowance = add_open_log_allowance(server_.replicas.get_context());
  if (std::exchange(job.staged_store, store).lock() != store) {
    job.staged = store->take_unreferenced_extents();
    job.has_freed_segments = false;
  }
  if (store->needs_verification()) {
    co_await verify_file_data(server_.runtime, *store, [](uint64_t) -> Task<> { co_return; });
  }
  StoredExtents corrupt_extents = co_await store->find_corrupt_extents();
  const Assignment assignment = replica.get_assignment();
  job.epoch = assignment.epoch;
  if (!replica.needs_copy()) co_return Status();
  const auto round = std::make_shared<Round>(
      CopyTarget{server_, transfer_budget_, replica, *store}, job, Condition(server_.runtime),
      replica.start_copy_round(), std::move(corrupt_extents));
  round->has_extents = replica.is_behind() || !round->corrupt_extents.empty();
  round->required_source_ids = assignment.required_source_ids;
  round->result.may_have_missed_bytes = server_.shared.has_missing_disk;

  pb::OpenCopy::Request request;
  request.set_file_id(replica.get_key().file_id);
  request.set_stripe(replica.get_key().stripe);
  request.set_epoch(assignment.epoch);
  request.set_needs_extents(round->has_extents);
  if (round->has_extents) request.set_desired_version(assignment.version);
  const size_t peer_count = assignment.peer_ids.size();
  for (size_t i = 0; i < peer_count; ++i) {
    if (assignment.is_erasure_coded()) request.set_shard_index(assignment.peer_shard_indexes[i]);
    scope_.spawn(open_source(assignment.peer_ids[i], request, round));
  }
  round->update_result();

  Status status;
  if (assignment.is_erasure_coded()) {
    status = co_await copy_from_shards(*round, peer_count);
  } else {
    status = co_await copy_from_mirrors(*round, peer_count);
  }
  if (!round->corrupt_extents.empty()) {
    std::ignore = co_await repair_locally(*store, std::move(round->corrupt_extents), *store);
    std::ignore = co_await store->find_corrupt_extents();
  }
  round->result.is_disk_full = server_.storage.is_full() &&
                               has_error(postpone_full_disk(server_, status), ErrorCode::kNoSpace);
  if (store == replica.get_store()) replica.finish_copy_round(round->result);
  if (round->is_done()) co_return Status();
  co_return status ? make_error(ErrorCode::kNotReady, "no peer has the missing data") : status;
}

Task<Status> Copier::copy_from_mirrors(Round& round, size_t peer_count) {
  Status status;
  size_t exhausted_peer_count = 0;
  for (size_t i = 0; i < peer_count && !round.is_done(); ++i) {
    CO_RETURN_IF_ERROR(co_await round.wait_for_replies(1));
    Source source = co_await round.take_source(peer_count - i);
    const std::string name = source.server_name;
    if (const Status outcome = co_await copy_from_peer(round, std::move(source)); !outcome) {
      if (!has_error(status, ErrorCode::kNoSpace)) status = make_peer_error(name, outcome.error());
    } else {
      ++exhausted_peer_count;
    }
  }
  round.result.has_exhausted_peers = exhausted_peer_count == peer_count;
  round.result.has_latest_content = round.may_have_latest_content &&
                                    round.result.has_exhausted_peers &&
                                    !round.result.may_have_missed_bytes;
  co_return status;
}

// A row needs several peers, so this waits for all replies. The call to a peer that hangs ends when
// the metadata server deems it down.
Task<Status> Copier::copy_from_shards(Round& round, size_t peer_count) {
  CO_RETURN_IF_ERROR(co_await round.wait_for_replies(peer_count));
  Status peer_status;
  std::vector<Source> peers;
  ShardSources sources;
  for (Source& peer : std::exchange(round.opened_sources, {})) {
    if (!peer.reply) {
      peer_status = make_peer_error(peer.server_name, peer.reply.error());
      continue;
    }
    round.result.may_have_missed_bytes |= peer.reply->has_missing_disk();
    if (peer.reply->session_id() != 0) {
      sources.emplace_back(server_.runtime, peer.channel, peers_[peer.server_id].address.address(),
                           peer.shard_index, *peer.reply);
    }
    peers.push_back(std::move(peer));
  }
  ShardCopy copy(round.target, sources);
  const absl::Cleanup on_exit = [&] {
    round.result.may_have_missed_bytes |= copy.may_have_missed_bytes();
  };
  if (Status status = co_await copy_shard_batches(round, copy, sources, peers); !status) {
    peer_status = std::move(status);
  }
  ReplicaStore& store = round.target.store;
  const auto get_rank = [](const ShardSource& source) {
    return std::pair(source.status.has_value(), source.reply.summary().version());
  };
  // A peer with an earlier version has the later batches as uncommitted ones.
  const auto latest = std::ranges::max_element(sources, {}, get_rank);
  if (round.has_extents && round.target.replica.is_behind() && latest != sources.end() &&
      latest->reply.summary().version() > store.get_version()) {
    co_await free_abandoned_segments(round.job);
    CO_RETURN_IF_ERROR(co_await copy.copy_committed_state(*latest, round.job.staged));
    round.corrupt_extents = co_await store.find_corrupt_extents();
  }
  if (!round.corrupt_extents.empty()) {
    const Status status = co_await copy.repair_fragments();
    round.corrupt_extents = co_await store.find_corrupt_extents();
    CO_RETURN_IF_ERROR(status);
  }
  round.result.has_exhausted_peers = peer_status.has_value();
  co_return peer_status;
}

Task<Status> Copier::copy_shard_batches(Round& round, ShardCopy& copy, ShardSources& sources,
                                        const std::vector<Source>& peers) {
  const Assignment assignment = round.target.replica.get_assignment();
  const uint32_t own_index = round.target.replica.get_key().shard_index;
  Status status;
  // It holds at the start if all peers are deemed down, but one of them may have answered.
  round.result.has_enough_sources = false;
  auto next_source = sources.begin();
  // The shards whose peers have every batch that a client may have freed.
  ShardMask reliable_shards = 0;
  for (const Source& peer : peers) {
    const bool has_replica = peer.reply->session_id() != 0;
    if (has_replica) {
      const Status outcome = co_await copy.copy_batches(*next_source++);
      if (has_error(outcome, ErrorCode::kNoSpace)) co_return outcome;
      if (!outcome) {
        status = make_peer_error(peer.server_name, outcome.error());
        continue;
      }
    }
    --round.uncopied_peer_count;
    if (peer.is_up) --round.uncopied_up_count;
    if ((has_replica && !peer.reply->is_incomplete()) ||
        std::ranges::count(round.required_source_ids, peer.server_id) > 0) {
      reliable_shards |= get_shard_bit(peer.shard_index);
    }
  }
  if (can_restore_shard(reliable_shards, own_index, assignment.data_shard_count)) {
    round.required_source_ids.clear();
  }
  round.update_result();
  round.result.has_enough_sources &= status.has_value();
  round.target.replica.notify_batches_copied();
  co_return status;
}

Task<> Copier::open_source(ServerId peer_id, pb::OpenCopy::Request request,
                           std::weak_ptr<Round> round) {
  Peer& peer = peers_[peer_id];
  if (!peer.channel || !peer.channel->is_open()) {
    peer.channel = rpc::Channel::create(server_.runtime,
                                        server_.network.connect(peer.address.address()), nullptr);
  }
  Source source{peer_id, peer.address.name(), peer.address.is_up(), request.shard_index(),
                peer.channel};
  ++round.lock()->uncopied_peer_count;
  if (source.is_up) ++round.lock()->uncopied_up_count;
  request.set_server_name(source.server_name);
  auto response = co_await source.channel->call<pb::OpenCopy>(
      request, source.is_up ? kOpenTimeout : kDownPeerOpenTimeout);
  // A connection to a machine that lost power never closes by itself.
  if (has_error(response, ErrorCode::kTimeout) &&
      server_.runtime.get_time() - source.channel->get_last_receive_time() >= kOpenTimeout) {
    source.channel->close();
  }
  source.reply = response.map([](const auto& received) { return received.reply; });
  if (const auto running_round = round.lock()) {
    running_round->opened_sources.push_back(std::move(source));
    running_round->source_opened.notify_all();
  } else if (source.reply) {
    PeerSession::close_session(*source.channel, source.reply->session_id());
  }
}

Task<Status> Copier::copy_from_peer(Round& round, Source source) {
  CO_ASSIGN_OR_RETURN(const pb::OpenCopy::Reply reply, std::move(source.reply));
  const bool has_replica = reply.session_id() != 0;
  CopySession session(round.target, source.channel, reply.session_id());
  if (has_replica) CO_RETURN_IF_ERROR(co_await session.copy_batches());
  --round.uncopied_peer_count;
  if (source.is_up) --round.uncopied_up_count;
  if (std::ranges::count(round.required_source_ids, source.server_id) > 0) {
    round.required_source_ids.clear();
  }
  round.result.may_have_missed_bytes |= reply.has_missing_disk();
  Replica& replica = round.target.replica;
  if (has_replica && !reply.is_incomplete()) {
    // No version shows that a disk has lost uncommitted batches, so a move asks every mirror.
    const Assignment& assignment = replica.get_assignment();
    round.result.has_enough_sources |=
        assignment.is_urgent || assignment.required_source_ids.empty();
    round.required_source_ids.clear();
  }
  round.update_result();
  ReplicaStore& store = round.target.store;
  replica.notify_batches_copied();
  if (!has_replica || !round.has_extents) co_return Status();

  CO_ASSIGN_OR_RETURN(RecordSummary summary, decode_summary(reply.summary()));
  if (round.may_have_latest_content && summary.version <= store.get_version()) {
    CO_ASSIGN_OR_RETURN(const bool is_peer_later, co_await session.has_later_content(summary));
    round.may_have_latest_content = !is_peer_later;
  } else if (replica.is_behind() && summary.version > store.get_version()) {
    round.may_have_latest_content = false;
    co_await free_abandoned_segments(round.job);
    CO_RETURN_IF_ERROR(co_await session.copy_committed_state(std::move(summary), round.job.staged));
    round.corrupt_extents = co_await store.find_corrupt_extents();
  }
  if (round.corrupt_extents.empty()) co_return Status();
  const Status status = co_await session.repair_extents(std::move(round.corrupt_extents));
  round.result.may_have_missed_bytes |= session.may_have_missed_bytes();
  round.corrupt_extents = co_await store.find_corrupt_extents();
  co_return status;
}

Task<> Copier::free_abandoned_segments(Job& job) {
  if (std::exchange(job.has_freed_segments, true)) co_return;
  StorePointer store = job.staged_store.lock();
  // A replica without committed data has little to relocate.
  const auto mode = store->get_version() == 0 ? CompactionMode::kBusy : CompactionMode::kDeadOnly;
  // After a failure the copy needs more space, and may still succeed.
  std::ignore = co_await compact_replica(server_, std::move(store), mode);
}

}  // namespace leasefs::data
