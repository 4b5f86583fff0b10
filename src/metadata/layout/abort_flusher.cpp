#include "metadata/layout/abort_flusher.h"

#include "common/task_group.h"
#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kFlushInterval = 100ms;
// A file is flushed after this long without another abort, or after half a lease.
constexpr Duration kQuietPeriod = 200ms;
constexpr SizeLimit kFilesPerFlush{"files_per_abort_flush", 1024};
constexpr size_t kMaxRecordsPerInterval = 100'000;
constexpr Duration kReplicaListTimeout = 500ms;

}  // namespace

AbortFlusher::AbortFlusher(Term& term, const DataServers& servers)
    : term_(term), servers_(servers) {
  term.state.file_ids_with_aborts.visit_ids([this](FileId file_id) { add_file(file_id); });
  term.add_observer([this](const Effects& effects) {
    for (FileId file_id : effects.files_with_new_aborts) add_file(file_id);
  });
  scope_.spawn(run_flushes());
}

void AbortFlusher::add_file(FileId file_id) {
  const LocalTime now = term_.runtime.get_time();
  files_.try_emplace(file_id, PendingFile{.first_abort_time = now}).first->second.last_abort_time =
      now;
}

Task<AbortFlusher::Round> AbortFlusher::take_due_files() {
  const LocalTime now = term_.runtime.get_time();
  const size_t max_file_count = term_.runtime.get_size_limit(kFilesPerFlush);
  Round round;
  ScanPacer pacer(term_.runtime);
  size_t record_count = 0;
  for (auto position = files_.begin(); position != files_.end() &&
                                       round.layout_ids.size() < max_file_count &&
                                       record_count < kMaxRecordsPerInterval;) {
    const auto [file_id, pending] = *position;
    if (now - pending.last_abort_time < kQuietPeriod &&
        now - pending.first_abort_time < term_.options.lease / 2) {
      ++position;
      continue;
    }
    position = files_.erase(position);  // Only this task invalidates iterators.
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr) continue;
    round.layout_ids[file_id] = file->aborted_layout_ids;
    const size_t versioned_count = file->stripes.get_entries().size();
    record_count +=
        versioned_count * std::min(file->aborted_layout_ids.size(), file->layout_ids.size() + 1);
    if (versioned_count == file->stripes.size()) continue;
    for (const ServerId server_id : file->placement.stripes.list_servers()) {
      round.requests[server_id].add_file_ids(file->get_storage_id());
    }
    if (pacer.count_stripes(file->stripes.size())) co_await pacer.pause_scan();
  }
  co_return round;
}

Task<Status> AbortFlusher::list_replicas(ServerId server_id, Round& round) {
  const RegisteredServer& server = servers_.get_server(server_id);
  if (!server.is_up() || !server.is_connected()) co_return Status();
  const rpc::ChannelPointer channel = server.channel;
  CO_ASSIGN_OR_RETURN(const auto response, co_await channel->call<pb::ListUnversionedReplicas>(
                                               round.requests.at(server_id), kReplicaListTimeout));
  const pb::ListUnversionedReplicas::Reply& reply = response.reply;
  for (int index = 0; index < std::min(reply.file_ids_size(), reply.stripes_size()); ++index) {
    round.listed_stripes.emplace(reply.file_ids(index), reply.stripes(index));
  }
  round.has_replied[server_id] = true;
  co_return Status();
}

std::optional<std::vector<uint32_t>> AbortFlusher::select_unversioned_stripes(
    const File& file, const Round& round) const {
  // Only a replica that is in sync proves that its stripe has no batches.
  const auto is_known_empty = [&](const ReplicaPlacement& replica) {
    return replica.is_in_sync() && replica.server_id < round.has_replied.size() &&
           round.has_replied[replica.server_id];
  };
  const auto is_awaited = [&](const ReplicaPlacement& replica) {
    return replica.is_in_sync() && servers_.get_server(replica.server_id).health != Health::kDown;
  };
  std::vector<uint32_t> stripes;
  for (uint32_t stripe = 0; stripe < file.stripes.size(); ++stripe) {
    if (file.stripes[stripe].version > 0) continue;
    if (!round.listed_stripes.contains({file.get_storage_id(), stripe})) {
      const StripePlacement placement = file.placement.stripes[stripe];
      if (std::ranges::any_of(placement.replicas, is_known_empty)) continue;
      if (servers_.is_in_outage() || std::ranges::any_of(placement.replicas, is_awaited)) {
        return std::nullopt;
      }
    }
    stripes.push_back(stripe);
  }
  return stripes;
}

Task<> AbortFlusher::write_records(const Round& round) {
  ScanPacer pacer(term_.runtime);
  for (const auto& [file_id, layout_ids] : round.layout_ids) {
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr) continue;
    const size_t stripe_count = file->stripes.size();
    if (const auto stripes = select_unversioned_stripes(*file, round)) {
      stored::Record record;
      stored::RecordAborts& change = *record.add_mutations()->mutable_record_aborts();
      change.set_file_id(file_id);
      change.mutable_layout_ids()->Add(layout_ids.begin(), layout_ids.end());
      change.mutable_unversioned_stripes()->Add(stripes->begin(), stripes->end());
      term_.write_record(std::move(record));
    } else {
      add_file(file_id);
    }
    if (pacer.count_stripes(stripe_count)) co_await pacer.pause_scan();
  }
}

Task<> AbortFlusher::run_flushes() {
  while (true) {
    co_await sleep_for(term_.runtime, kFlushInterval);
    if (files_.empty()) continue;
    Round round = co_await take_due_files();
    round.has_replied.resize(servers_.get_servers().size() + 1);
    TaskGroup calls(term_.runtime);
    for (const auto& entry : round.requests) calls.spawn_task(list_replicas(entry.first, round));
    std::ignore = co_await calls.finish();
    term_.runtime.reach_fault_point("unversioned_replicas_listed");
    co_await write_records(round);
  }
}

}  // namespace leasefs::metadata
