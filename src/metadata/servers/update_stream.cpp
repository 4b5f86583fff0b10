#include "metadata/servers/update_stream.h"

#include <algorithm>
#include <utility>

#include "metadata/placement/file_scan.h"
#include "metadata/placement/replica_size_limit.h"

namespace leasefs::metadata {
namespace {

// Updates are coalesced for longer in larger clusters, where each round costs more messages.
constexpr Duration kMinRoundInterval = 1ms;
constexpr Duration kRoundIntervalPerServer = 50us;
// A burst of commits lengthens the interval, by one more multiple for this many in a round.
constexpr size_t kChangesPerIntervalMultiple = 64;
constexpr size_t kMaxIntervalMultiple = 4;
// While rounds coalesce this many commits, they send at most 2,000 updates per second, which leaves
// the server's network to the clients. The limit is below the time that a READ waits for a version.
constexpr size_t kMinCoalescedChangeCount = 4;
constexpr Duration kBusyIntervalPerUpdate = 500us;
constexpr Duration kMaxBusyInterval = 100ms;
constexpr Duration kUpdateTimeout = 5s;
constexpr Duration kUpdateRetryDelay = 100ms;
constexpr SizeLimit kFilesPerUpdate{"files_per_update", 512};
constexpr SizeLimit kListedWrittenStripes{"listed_written_stripes", 1 << 20};
// Changing the state of one replica costs a pass over its file's stripes, plus a constant. These
// limits are in visited stripes.
constexpr uint64_t kStateChangeCost = 256;
constexpr uint64_t kResyncCostPerStep = 1 << 17;
// For one listing. The remaining files are resynchronized after the server is up.
constexpr uint64_t kMaxResyncCost = 1 << 25;
constexpr uint64_t kMaxEmptyDiskResyncCost = 1 << 28;
constexpr Duration kDeferredResyncInterval = 250ms;
constexpr Duration kListingPause = 200us;
constexpr size_t kMaxRecordsPerUpdate = 200'000;
constexpr size_t kMaxReplicasPerUpdate = 16'384;
// Replicas that have not reported are asked again, in case a report was lost.
constexpr Duration kUpdatePollInterval = 1s;
constexpr SizeLimit kFilesPerPoll{"files_per_poll", 4096};

// False if no server can store anything for the stripe.
bool may_have_data(const File& file, uint32_t stripe) {
  return may_have_uncommitted_batches(file) || is_stripe_used(file, stripe);
}

StripeList list_stripes_in_state(const File& file, ServerId server_id, pb::ReplicaState state) {
  StripeList stripes;
  for (const uint32_t index : file.placement.stripes.find_stripes(server_id)) {
    const StripePlacement stripe = file.placement.stripes[index];
    if (find_replica(stripe, server_id)->state == state) stripes.push_back(index);
  }
  return stripes;
}

// True if the server has started with an empty disk after a writer of `file` opened it, and
// `replica` is not in sync. Incarnations and layout ids come from one counter.
bool has_lost_batches(const State& state, const File& file, const ReplicaPlacement& replica) {
  const stored::Server& server = state.get_server(replica.server_id);
  return replica.state != pb::REPLICA_IN_SYNC && server.boot_id() == server.first_boot_id() &&
         server.incarnation() > *file.writer_ids.begin();
}

// New replicas are appended to a placement, so its first ones are the last full set. One that has
// lost its batches counts as a new replica until it is refilled, if enough of that set can return.
void add_required_sources(const State& state, const ReplicaTracker& tracker, const File& file,
                          const StripePlacement& stripe, ServerId server_id,
                          pb::ReplicaUpdate& update) {
  auto holders = stripe.replicas;
  holders.resize(std::min<size_t>(file.get_replica_count(), holders.size()));
  const auto is_emptied = [&](const ReplicaPlacement& holder) {
    return has_lost_batches(state, file, holder) &&
           !tracker.is_refilled(file.id, update.stripe(), holder.server_id);
  };
  if (has_enough_sources(file.placement.scheme, holders, [&](const ReplicaPlacement& holder) {
        return !is_emptied(holder) && !state.get_server(holder.server_id).is_removed();
      })) {
    holders.erase(std::ranges::remove_if(holders, is_emptied).begin(), holders.end());
  }
  if (std::ranges::count(holders, server_id, &ReplicaPlacement::server_id) > 0) return;
  for (const ReplicaPlacement& holder : holders) update.add_required_source_ids(holder.server_id);
}

Duration select_round_interval(size_t server_count, size_t change_count, size_t update_count) {
  const size_t multiple =
      std::min(1 + change_count / kChangesPerIntervalMultiple, kMaxIntervalMultiple);
  const Duration interval =
      (kMinRoundInterval + kRoundIntervalPerServer * static_cast<int>(server_count)) *
      static_cast<int>(multiple);
  if (change_count < kMinCoalescedChangeCount) return interval;
  return std::max(interval, std::min(kBusyIntervalPerUpdate * static_cast<int>(update_count),
                                     kMaxBusyInterval));
}

}  // namespace

UpdateStream::UpdateStream(Term& term, const DataServers& servers, ReplicaTracker& tracker)
    : term_(term),
      servers_(servers),
      tracker_(tracker),
      streams_(servers.get_servers().size()),
      distribution_requested_(term.runtime),
      listing_mutex_(term.runtime, 1) {
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
  tracker.set_resync_callback([this](ServerId server_id, FileId file_id) {
    std::deque<FileId>& file_ids = streams_[server_id - 1].deferred_file_ids;
    if (file_ids.empty() || file_ids.back() != file_id) file_ids.push_back(file_id);
    set_may_lack_batches(server_id, true);
  });
  scope_.spawn(distribute_changes());
  scope_.spawn(poll_replicas());
  scope_.spawn(run_deferred_resyncs());
}

void UpdateStream::restart_stream(ServerId server_id, bool needs_listing) {
  streams_.resize(servers_.get_servers().size());
  Stream& stream = streams_[server_id - 1];
  stream.id = ++last_stream_id_;
  stream.listing = Listing::kNone;
  stream.unsynced_file_ids.clear();
  if (needs_listing) {
    start_listing(server_id);
  } else if (term_.state.get_server(server_id).may_lack_batches() &&
             stream.deferred_file_ids.empty()) {
    // The progress of an earlier term is unknown.
    const std::vector<FileId> file_ids = term_.state.list_written_files(server_id);
    stream.deferred_file_ids.assign(file_ids.begin(), file_ids.end());
  }
  has_new_stream_ = true;
  request_distribution();
}

void UpdateStream::queue_file(ServerId server_id, FileId storage_id) {
  streams_[server_id - 1].dirty_file_ids.insert(storage_id);
  request_distribution();
}

ClusterTime UpdateStream::get_applied_time(ServerId server_id) const {
  const Stream& stream = streams_[server_id - 1];
  const bool is_idle = !stream.has_work() && stream.sending_channel == nullptr;
  return is_idle ? get_distributed_time() : stream.applied_time;
}

void UpdateStream::handle_effects(const Effects& effects) {
  for (FileId file_id : effects.files_with_new_records) {
    changed_file_ids_.insert(file_id);
    ++change_count_;
    request_distribution();
  }
  for (const auto& [file_id, stripe, previous] : effects.changed_stripes) {
    const File& file = term_.state.files.at(file_id);
    if (!may_have_data(file, stripe) && count_syncing_replicas(previous) == 0) continue;
    queue_stripe(file.get_storage_id(), previous);
    queue_stripe(file.get_storage_id(), file.placement.stripes[stripe]);
  }
  for (const File& file : effects.deleted_files) {
    if (may_have_uncommitted_batches(file)) {
      // One record can delete any number of them, at the end of a lease.
      deleted_files_.emplace_back(file.get_storage_id(), file.placement.stripes);
      request_distribution();
      continue;
    }
    for (const uint32_t stripe : list_used_stripes(file)) {
      queue_stripe(file.get_storage_id(), file.placement.stripes[stripe]);
    }
  }
}

void UpdateStream::queue_stripe(FileId storage_id, const StripePlacement& stripe) {
  for (const ReplicaPlacement& replica : stripe.replicas) queue_file(replica.server_id, storage_id);
}

void UpdateStream::queue_lagging_replicas(const File& file, bool is_poll) {
  for (const uint32_t index : list_used_stripes(file)) {
    const Stripe& stripe = file.stripes[index];
    for (const ReplicaPlacement& replica : file.placement.stripes[index].replicas) {
      const bool is_syncing = replica.state == pb::REPLICA_SYNCING;
      if (stripe.records.empty() && !is_syncing) continue;
      Stream& stream = streams_[replica.server_id - 1];
      const ReplicaProgress& progress = tracker_.get_progress(file.id, index, replica.server_id);
      const bool is_unsent =
          progress.stream_id != stream.id || progress.sent_version < stripe.version;
      const bool is_unreported =
          is_syncing || (replica.is_writable() && progress.durable_version < stripe.version);
      if (is_unsent || (is_poll && is_unreported))
        stream.dirty_file_ids.insert(file.get_storage_id());
    }
  }
}

// Files with writers or pending aborts may have batches on stripes that the index deems empty. The
// server is not ready before its listing ends, so their number is limited: it gets the updates of
// the remaining files once its heartbeats list a replica of them.
void UpdateStream::start_listing(ServerId server_id) {
  Stream& stream = streams_[server_id - 1];
  stream.listing = Listing::kRunning;
  stream.last_listed_id = 0;
  stream.deferred_file_ids.clear();
  const uint64_t max_stripe_count = term_.runtime.get_size_limit(kListedWrittenStripes);
  // During an outage, a replica would sync without the peers that are about to return, and would
  // need a merge with each of them.
  uint64_t max_cost = servers_.is_in_outage() ? 0 : kMaxResyncCost;
  if (servers_.get_server(server_id).has_empty_disk) max_cost = kMaxEmptyDiskResyncCost;
  uint64_t stripe_count = 0;
  uint64_t cost = 0;
  for (const FileId file_id : term_.state.list_written_files(server_id)) {
    const uint64_t count = term_.state.files.at(file_id).stripes.size();
    stripe_count += count;
    cost += count * (count + kStateChangeCost);
    if (stripe_count <= max_stripe_count) {
      stream.dirty_file_ids.insert(term_.state.get_storage_id(file_id));
    }
    if (cost <= max_cost) {
      stream.unsynced_file_ids.push_back(file_id);
    } else {
      stream.deferred_file_ids.push_back(file_id);
    }
  }
}

// An empty, old or lost disk can lack uncommitted batches although its versions are current. Such a
// replica must not count as a mirror, or as a complete source, before it has asked its peers.
void UpdateStream::resync_written_files(ServerId server_id) {
  std::vector<FileId>& file_ids = streams_[server_id - 1].unsynced_file_ids;
  std::deque<FileId>& deferred_ids = streams_[server_id - 1].deferred_file_ids;
  const bool has_empty_disk = servers_.get_server(server_id).has_empty_disk;
  stored::Record record;
  for (uint64_t cost = 0; !file_ids.empty() && cost < kResyncCostPerStep;) {
    const File* file = term_.state.find_file(file_ids.back());
    file_ids.pop_back();
    if (file == nullptr || file->writer_ids.empty()) continue;
    cost += file->stripes.size();
    for (const uint32_t index : file->placement.stripes.find_stripes(server_id)) {
      const StripePlacement stripe = file->placement.stripes[index];
      if (!find_replica(stripe, server_id)->is_in_sync() || stripe.replicas.size() == 1) continue;
      const auto is_other_source = [&](const ReplicaPlacement& replica) {
        return replica.is_in_sync() && replica.server_id != server_id;
      };
      if (!has_empty_disk &&
          !has_enough_sources(file->placement.scheme, stripe.replicas, is_other_source)) {
        if (file->get_replica_count() > 1 &&
            (deferred_ids.empty() || deferred_ids.back() != file->id)) {
          deferred_ids.push_back(file->id);
        }
        continue;
      }
      add_state_change(record, file->id, index, server_id, pb::REPLICA_SYNCING);
      cost += file->stripes.size() + kStateChangeCost;
      if (cost < kResyncCostPerStep) continue;
      file_ids.push_back(file->id);  // The next step skips the replicas that this one has changed.
      break;
    }
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  if (!deferred_ids.empty()) set_may_lack_batches(server_id, true);
}

void UpdateStream::resync_deferred_files(ServerId server_id) {
  Stream& stream = streams_[server_id - 1];
  std::erase_if(stream.resyncing_file_ids, [&](FileId file_id) {
    const File* file = term_.state.find_file(file_id);
    return file == nullptr || file->writer_ids.empty() ||
           list_stripes_in_state(*file, server_id, pb::REPLICA_SYNCING).empty();
  });
  if (!stream.resyncing_file_ids.empty()) return;
  stored::Record record;
  uint64_t cost = 0;
  for (size_t count = stream.deferred_file_ids.size(); count > 0 && cost < kResyncCostPerStep;
       --count, ++cost) {
    const File* file = term_.state.find_file(stream.deferred_file_ids.front());
    stream.deferred_file_ids.pop_front();
    if (file == nullptr || file->writer_ids.empty() || file->get_replica_count() == 1) continue;
    cost += file->stripes.size();
    const StripeList stripes = list_stripes_in_state(*file, server_id, pb::REPLICA_IN_SYNC);
    const bool is_needed_source = std::ranges::any_of(stripes, [&](uint32_t index) {
      return servers_.count_available_replicas(*file, file->placement.stripes[index]) <=
             file->placement.scheme.data_shard_count;
    });
    if (is_needed_source) {
      stream.deferred_file_ids.push_back(file->id);
      continue;
    }
    for (const uint32_t index : stripes) {
      add_state_change(record, file->id, index, server_id, pb::REPLICA_SYNCING);
    }
    cost += stripes.size() * kStateChangeCost;
    stream.resyncing_file_ids.push_back(file->id);
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
  if (stream.deferred_file_ids.empty()) set_may_lack_batches(server_id, false);
}

void UpdateStream::set_may_lack_batches(ServerId server_id, bool may_lack_batches) {
  if (term_.state.get_server(server_id).may_lack_batches() == may_lack_batches) return;
  stored::Record record;
  stored::Server& server = *record.add_mutations()->mutable_put_server() =
      term_.state.get_server(server_id);
  server.set_may_lack_batches(may_lack_batches);
  term_.write_record(std::move(record));
}

Task<> UpdateStream::run_deferred_resyncs() {
  while (true) {
    co_await sleep_for(term_.runtime, kDeferredResyncInterval);
    for (ServerId id = 1; id <= streams_.size() && !servers_.is_in_outage(); ++id) {
      if (!term_.state.get_server(id).may_lack_batches() || !servers_.get_server(id).is_up() ||
          streams_[id - 1].listing != Listing::kNone) {
        continue;
      }
      resync_deferred_files(id);
      co_await sleep_for(term_.runtime, kListingPause);
    }
  }
}

void UpdateStream::advance_listing(ServerId server_id, size_t max_file_count) {
  Stream& stream = streams_[server_id - 1];
  const FileIdSet& file_ids = term_.state.replicas.get_replicas(server_id).file_ids;
  term_.runtime.reach_fault_point("listing_page");
  while (stream.dirty_file_ids.size() < max_file_count) {
    stream.last_listed_id = file_ids.find_next(stream.last_listed_id);
    if (stream.last_listed_id == 0) {
      stream.listing = Listing::kQueued;
      return;
    }
    stream.dirty_file_ids.insert(term_.state.get_storage_id(stream.last_listed_id));
  }
}

void UpdateStream::request_distribution() {
  undistributed_time_ = get_distributed_time();
  if (!std::exchange(needs_distribution_, true)) distribution_requested_.notify_all();
}

Task<> UpdateStream::distribute_changes() {
  while (true) {
    while (!std::exchange(needs_distribution_, false)) co_await distribution_requested_.wait();
    if (std::exchange(has_new_stream_, false)) {
      for (const auto& entry : tracker_.get_replicating_files()) {
        changed_file_ids_.insert(entry.first);
      }
    }
    const size_t change_count = std::exchange(change_count_, 0);
    const ClusterTime start_time = term_.get_time();
    ScanPacer pacer(term_.runtime);
    for (FileId file_id : std::exchange(changed_file_ids_, {})) {
      const File* file = term_.state.find_file(file_id);
      if (file == nullptr) continue;
      queue_lagging_replicas(*file, false);
      if (pacer.count_file(*file)) co_await pacer.pause_scan();
    }
    for (const auto& [file_id, stripes] : std::exchange(deleted_files_, {})) {
      const std::vector<ServerId> server_ids = stripes.list_servers();
      for (const ServerId id : server_ids) streams_[id - 1].dirty_file_ids.insert(file_id);
      if (pacer.count_stripes(server_ids.size() + stripes.get_explicit_stripes().size())) {
        co_await pacer.pause_scan();
      }
    }
    undistributed_time_ = needs_distribution_ ? std::optional(start_time) : std::nullopt;
    size_t update_count = 0;
    for (ServerId id = 1; id <= streams_.size(); ++id) {
      const RegisteredServer& server = servers_.get_server(id);
      Stream& stream = streams_[id - 1];
      if (!stream.has_work() || !server.is_connected()) continue;
      ++update_count;
      if (std::exchange(stream.sending_channel, server.channel.get()) == server.channel.get()) {
        continue;
      }
      scope_.spawn(send_updates(id, server.channel));
    }
    co_await sleep_for(term_.runtime,
                       select_round_interval(streams_.size(), change_count, update_count));
    record_encoder_.clear_cache();
  }
}

Task<> UpdateStream::poll_replicas() {
  const size_t max_file_count = term_.runtime.get_size_limit(kFilesPerPoll);
  FileId next_file_id = 0;
  while (true) {
    co_await sleep_for(term_.runtime, kUpdatePollInterval);
    const auto& files = tracker_.get_replicating_files();
    ScanPacer pacer(term_.runtime);
    for (size_t count = 0; count < max_file_count; ++count) {
      const auto position = files.lower_bound(next_file_id);
      if (position == files.end()) break;
      const File& file = term_.state.files.at(position->first);
      next_file_id = file.id + 1;
      queue_lagging_replicas(file, true);
      request_distribution();
      if (pacer.count_file(file)) co_await pacer.pause_scan();
    }
    if (files.lower_bound(next_file_id) == files.end()) next_file_id = 0;
  }
}

Task<> UpdateStream::send_updates(ServerId server_id, rpc::ChannelPointer channel) {
  Stream& stream = streams_[server_id - 1];
  while (channel->is_open() && stream.has_work()) {
    if (stream.listing == Listing::kRunning) {
      const auto permit = co_await listing_mutex_.acquire();
      co_await sleep_for(term_.runtime, kListingPause);
      if (!channel->is_open()) break;
      resync_written_files(server_id);
      if (!stream.unsynced_file_ids.empty()) continue;
    }
    const pb::UpdateReplicas::Request request = take_update(server_id);
    const ClusterTime sent_time = stream.has_work() ? stream.applied_time : get_distributed_time();
    co_await term_.wait_until_durable();
    if (co_await channel->call<pb::UpdateReplicas>(request, kUpdateTimeout)) {
      stream.applied_time = sent_time;
      continue;
    }

    for (const pb::FileUpdate& update : request.files()) queue_file(server_id, update.file_id());
    if (!channel->is_open()) break;
    stream.id = ++last_stream_id_;
    if (request.is_listing_complete() && stream.listing == Listing::kNone) {
      stream.listing = Listing::kQueued;
    }
    co_await sleep_for(term_.runtime, kUpdateRetryDelay);
  }
  if (stream.sending_channel == channel.get()) stream.sending_channel = nullptr;
}

pb::UpdateReplicas::Request UpdateStream::take_update(ServerId server_id) {
  Stream& stream = streams_[server_id - 1];
  pb::UpdateReplicas::Request request;
  request.set_update_number(++stream.update_number);
  const size_t max_file_count = term_.runtime.get_size_limit(kFilesPerUpdate);
  if (stream.listing == Listing::kRunning) advance_listing(server_id, max_file_count);
  auto position = stream.dirty_file_ids.begin();
  for (size_t record_count = 0, replica_count = 0;
       position != stream.dirty_file_ids.end() &&
       std::cmp_less(request.files_size(), max_file_count) && record_count < kMaxRecordsPerUpdate &&
       replica_count < kMaxReplicasPerUpdate;
       ++position) {
    pb::FileUpdate& update = *request.add_files();
    record_count += encode_file(server_id, *position, update);
    replica_count += update.replicas_size();
  }
  stream.dirty_file_ids.erase(stream.dirty_file_ids.begin(), position);
  if (stream.listing == Listing::kQueued && stream.dirty_file_ids.empty()) {
    request.set_is_listing_complete(true);
    stream.listing = Listing::kNone;
  }
  return request;
}

size_t UpdateStream::encode_file(ServerId server_id, FileId storage_id, pb::FileUpdate& update) {
  update.set_file_id(storage_id);
  const File* file = term_.state.find_stored_file(storage_id);
  if (file == nullptr) {
    update.set_epoch(kDeletedEpoch);
    return 0;
  }
  update.set_epoch(file->placement.epoch);
  const bool has_shards = file->placement.scheme.is_erasure_coded();
  if (has_shards) *update.mutable_scheme() = encode_scheme(file->placement.scheme);
  size_t record_count = 0;
  for (const uint32_t index : file->placement.stripes.find_stripes(server_id)) {
    pb::ReplicaUpdate& message = *update.add_replicas();
    message.set_stripe(index);
    const StripePlacement& stripe = file->placement.stripes[index];
    const ReplicaPlacement* replica = find_replica(stripe, server_id);
    message.set_shard_index(replica->shard_index);
    // An empty stripe is listed too, because a new writer's batches may overtake this update.
    if (!may_have_data(*file, index)) continue;
    message.set_state(replica->state);
    message.set_version(file->stripes[index].version);
    message.set_is_urgent(servers_.count_available_replicas(*file, stripe) <
                          file->get_replica_count());
    for (const ReplicaPlacement& peer : stripe.replicas) {
      if (&peer == replica) continue;
      pb::ServerAddress& address = *message.add_peers() = servers_.encode_address(peer.server_id);
      if (term_.runtime.get_time() < servers_.get_server(peer.server_id).unusable_source_until) {
        address.set_is_up(false);
      }
      if (has_shards) message.add_peer_shard_indexes(peer.shard_index);
    }
    if (replica->state == pb::REPLICA_SYNCING && !file->writer_ids.empty()) {
      add_required_sources(term_.state, tracker_, *file, stripe, server_id, message);
    }
    if (replica->state == pb::REPLICA_SYNCING &&
        servers_.get_server(server_id).report.disks_size() > 1) {
      const uint64_t stored_bytes = term_.space_ledger.get_replica_bytes(file->id, index);
      message.set_copy_bytes(stored_bytes > 0 ? stored_bytes
                                              : std::min(estimate_replica_bytes(*file, index),
                                                         get_replica_size_limit(servers_, stripe)));
    }
    record_count += encode_records(*file, server_id, message);
  }
  record_encoder_.finish_file(*file, update);
  return record_count;
}

size_t UpdateStream::encode_records(const File& file, ServerId server_id,
                                    pb::ReplicaUpdate& update) {
  const Stripe& stripe = file.stripes[update.stripe()];
  uint64_t sent_version = stripe.get_trimmed_version();
  const bool is_syncing = update.state() == pb::REPLICA_SYNCING;
  if (is_syncing || !stripe.records.empty()) {
    ReplicaProgress& progress = tracker_.get_progress(file.id, update.stripe(), server_id);
    const uint64_t stream_id = streams_[server_id - 1].id;
    if (std::exchange(progress.stream_id, stream_id) == stream_id) {
      sent_version = std::max(sent_version, progress.sent_version);
    }
    progress.sent_version = stripe.version;
    if (is_syncing && !progress.sync_version) progress.sync_version = stripe.version;
  }
  update.mutable_records()->set_first_version(sent_version + 1);
  const auto records = std::span(stripe.records).last(stripe.version - sent_version);
  if (!records.empty()) record_encoder_.add_replica(records, update);
  return records.size();
}

}  // namespace leasefs::metadata
