#include "metadata/operator_service.h"

#include <spdlog/spdlog.h>

#include "metadata/namespace/path_resolution.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kRemovalPollInterval = 100ms;
constexpr std::chrono::days kMaxMaintenanceDuration{30};

}  // namespace

Task<Result<pb::Recall::Reply>> OperatorService::recall_layouts(
    const Caller& caller, const pb::Recall::Request& request) {
  const ByteRange range = request.has_range() ? decode_range(request.range()) : kWholeFile;
  if (range.is_empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "the range [{}, {}) is empty", range.offset,
                         range.end);
  }
  CO_ASSIGN_OR_RETURN(absl::btree_set<FileId> file_ids, find_recalled_files(request));
  // The client's soft layouts are unknown until it has reclaimed them. The tickets of a layout that
  // it closes meanwhile need a fence too.
  while (!grace_.has_reclaimed(request.client_id())) {
    co_await sleep_for(term_.runtime, kRemovalPollInterval);
    CO_ASSIGN_OR_RETURN(absl::btree_set<FileId> current_ids, find_recalled_files(request));
    file_ids.merge(current_ids);
  }
  pb::Recall::Reply reply;
  std::vector<Task<Status>> recalls;
  for (FileId file_id : file_ids) {
    recalls.push_back(recall_file(
        caller, AccessRequest::make_recall(file_id, range, request.client_id()), reply));
  }
  CO_RETURN_IF_ERROR(co_await wait_for_all(term_.runtime, std::move(recalls)));
  // An eviction removes the client's layouts before their tickets are fenced.
  if (request.client_id() != 0) co_await fences_.wait_for_eviction(request.client_id());
  co_return reply;
}

Result<const Client*> OperatorService::get_client(ClientId client_id) const {
  if (const Client* client = term_.state.find_client(client_id)) return client;
  return make_error(ErrorCode::kNotFound, "no client has the id {}", client_id);
}

Result<absl::btree_set<FileId>> OperatorService::find_recalled_files(
    const pb::Recall::Request& request) const {
  absl::btree_set<FileId> file_ids;
  if (request.client_id() != 0) {
    ASSIGN_OR_RETURN(const Client* client, get_client(request.client_id()));
    for (LayoutId id : client->layout_ids) file_ids.insert(term_.state.layouts.at(id).file_id);
    for (const Layout* layout : term_.soft_layouts.list_client_layouts(request.client_id())) {
      file_ids.insert(layout->file_id);
    }
    return file_ids;
  }
  const pb::Credentials superuser;
  ASSIGN_OR_RETURN(const Inode* inode, resolve_inode(term_.state, superuser, request.location()));
  ASSIGN_OR_RETURN(const File* file, get_regular_file(term_.state, *inode));
  file_ids.insert(file->id);
  return file_ids;
}

Task<Status> OperatorService::recall_file(const Caller& caller, AccessRequest access,
                                          pb::Recall::Reply& reply) {
  uint64_t fence_id = 0;
  {
    ConflictQueue::Claim claim(conflict_queue_, sessions_.make_requester(caller));
    while (term_.state.files.contains(access.file_id)) {
      if (co_await claim.try_acquire(access)) break;
    }
    reply.set_recalled_count(reply.recalled_count() + claim.get_recalled_count());
    reply.set_revoked_count(reply.revoked_count() + claim.get_revoked_count());
    fence_id = fences_.fence_file(access.file_id);
  }
  co_await fences_.wait_until_complete(fence_id);
  co_return {};
}

Task<Result<pb::Evict::Reply>> OperatorService::evict_client(const Caller& /*caller*/,
                                                             const pb::Evict::Request& request) {
  CO_ASSIGN_OR_RETURN(const Client* client, get_client(request.client_id()));
  spdlog::info("evicting client {}", request.client_id());
  co_await fences_.wait_until_complete(leases_.evict_client(*client));
  co_return pb::Evict::Reply();
}

Result<ServerId> OperatorService::get_server_id(const std::string& name) const {
  const std::optional<ServerId> server_id = servers_.find_server_id(name);
  if (server_id && !term_.state.get_server(*server_id).is_removed()) return *server_id;
  return make_error(ErrorCode::kNotFound, "no data server is named \"{}\"", name);
}

Result<pb::SetDraining::Reply> OperatorService::set_draining(
    const Caller& /*caller*/, const pb::SetDraining::Request& request) {
  ASSIGN_OR_RETURN(const ServerId server_id, get_server_id(request.server_name()));
  stored::Record record;
  stored::Server& server = *record.add_mutations()->mutable_put_server() =
      term_.state.get_server(server_id);
  if (request.is_draining() && !server.is_draining()) {
    server.set_drain_start_ns(term_.runtime.get_wall_time_ns());
    server.set_drain_start_next_id(term_.state.next_id);
  }
  server.set_is_draining(request.is_draining());
  if (request.has_copy_bytes_per_second()) {
    stored::Settings& settings = *record.add_mutations()->mutable_set_settings() =
        term_.state.settings;
    settings.set_copy_bytes_per_second(request.copy_bytes_per_second());
  }
  term_.write_record(std::move(record));
  spdlog::info("{} data server {}", request.is_draining() ? "draining" : "no longer draining",
               request.server_name());
  repair_.handle_drain_change();
  return {};
}

// Succeeds for a removed server too, because a failover makes the operator's command retry.
Task<Result<pb::RemoveServer::Reply>> OperatorService::remove_server(
    const Caller& caller, const pb::RemoveServer::Request& request) {
  const State& state = term_.state;
  const std::string& name = request.server_name();
  const std::optional<ServerId> server_id = servers_.find_server_id(name);
  if (!server_id) co_return tl::unexpected(get_server_id(name).error());
  if (!caller.outcome && !state.is_drained(*server_id)) {
    co_return make_error(ErrorCode::kNotEmpty,
                         "data server {0} is not drained; run `leasefs drain {0} --wait` first",
                         name);
  }
  if (!caller.outcome && !state.get_server(*server_id).is_removed()) {
    spdlog::info("removing data server {}", name);
    servers_.remove_server(*server_id);
  }
  while (!state.get_server(*server_id).has_stopped_serving()) {
    if (!state.get_server(*server_id).is_removed()) {
      co_return make_error(ErrorCode::kExists,
                           "data server {} has restarted, and has joined the cluster again", name);
    }
    co_await sleep_for(term_.runtime, kRemovalPollInterval);
  }
  co_return pb::RemoveServer::Reply();
}

Result<pb::SetMaintenance::Reply> OperatorService::set_maintenance(
    const Caller& /*caller*/, const pb::SetMaintenance::Request& request) {
  ASSIGN_OR_RETURN(const ServerId server_id, get_server_id(request.server_name()));
  const Duration duration(request.duration_ns());
  if (duration < 0s || duration > kMaxMaintenanceDuration) {
    return make_error(ErrorCode::kInvalidArgument, "the duration of {} s is outside 0 to {} days",
                      convert_to_seconds(duration), kMaxMaintenanceDuration.count());
  }
  spdlog::info("data server {} is in maintenance for {} s", request.server_name(),
               convert_to_seconds(duration));
  servers_.set_maintenance(server_id, duration);
  return {};
}

Result<pb::Rebalance::Reply> OperatorService::start_rebalance(
    const Caller& /*caller*/, const pb::Rebalance::Request& request) {
  stored::Settings settings = term_.state.settings;
  settings.set_is_rebalancing(true);
  if (request.has_copy_bytes_per_second()) {
    settings.set_copy_bytes_per_second(request.copy_bytes_per_second());
  }
  term_.write_settings(settings);
  return {};
}

Result<pb::StartScrub::Reply> OperatorService::start_scrub(const Caller& /*caller*/,
                                                           const pb::StartScrub::Request& request) {
  stored::Record record;
  stored::Settings& settings = *record.add_mutations()->mutable_set_settings() =
      term_.state.settings;
  settings.set_scrub_id(term_.allocate_id(record));
  settings.set_scrub_bytes_per_second(request.bytes_per_second());
  pb::StartScrub::Reply reply;
  reply.set_scrub_id(settings.scrub_id());
  term_.write_record(std::move(record));
  return reply;
}

}  // namespace leasefs::metadata
