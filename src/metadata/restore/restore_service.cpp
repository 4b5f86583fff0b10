#include "metadata/restore/restore_service.h"

#include <fmt/ranges.h>
#include <spdlog/spdlog.h>

#include <set>

#include "metadata/health.h"
#include "metadata/restore/restore_finisher.h"
#include "metadata/servers/registration.h"
#include "protocol/data.pb.h"

namespace leasefs::metadata {
namespace {

// For servers that have just started, or that look for the active metadata server.
constexpr Duration kServerWaitTimeout = 5s;
constexpr Duration kServerPollInterval = 200ms;
constexpr Duration kDescribeDisksTimeout = 10s;
constexpr Duration kPingInterval = 1s;
constexpr Duration kPingTimeout = 10s;
constexpr Duration kProgressInterval = 1s;
// Lets the last reply to FINISHRESTORE leave before the end of the term closes its channel.
constexpr Duration kResignDelay = 200ms;
constexpr Duration kCeilingInterval = 10s;
constexpr size_t kMaxListedProblemCount = 20;
// The ids of one restore differ by less, and those of two restores, which are random, by more.
constexpr uint64_t kMaxAttemptCount = 1 << 16;

Task<Result<rpc::Response<pb::GetServers>>> get_empty_server_map(
    rpc::Call<pb::GetServers> /*call*/) {
  co_return pb::GetServers::Reply();
}

// Closing the channel of a server that hangs makes it absent, and ends the calls for its inventory.
// Any reply will do, also the refusal of the method.
Task<> close_when_silent(Runtime& runtime, rpc::ChannelPointer channel) {
  while (channel->is_open()) {
    co_await sleep_for(runtime, kPingInterval);
    const auto response = co_await channel->call<pb::Ping>({}, kPingTimeout);
    if (has_error(response, ErrorCode::kTimeout)) channel->close();
  }
}

}  // namespace

RestoreService::RestoreService(Runtime& runtime, journal::Journal& journal, State& state,
                               const MetadataServerOptions& options, Metrics& metrics,
                               uint64_t term, rpc::Dispatcher& dispatcher)
    : journal_(journal), term_(runtime, journal, state, options, metrics, term) {
  stored::Settings settings = state.settings;
  settings.mutable_pending_restore()->set_active_address(options.advertised_address);
  term_.write_settings(settings);
  const std::string message =
      "the metadata has been restored from a backup, and clients wait until the operator runs "
      "`leasefs metadata finish-restore`";
  spdlog::warn("{}", message);
  dispatcher.set_unknown_method_error({ErrorCode::kRetryLater, message});
  dispatcher.add_handler(rpc::Role::kServer, this, &RestoreService::register_server);
  dispatcher.add_handler(rpc::Role::kServer, this, &RestoreService::finish_restore);
  dispatcher.add_handler(rpc::Role::kClient, this, &RestoreService::get_status);
  dispatcher.add_handler<pb::GetServers>(rpc::Role::kClient, get_empty_server_map);
  scope_.spawn(maintain_time_ceiling());
}

Task<> RestoreService::maintain_time_ceiling() {
  while (true) {
    co_await sleep_for(term_.runtime, kCeilingInterval);
    term_.maintain_settings();
  }
}

// Two restores with one number have issued the same ids to different files.
Status RestoreService::check_unique_number(const pb::Register::Request& request) const {
  const pb::RestoreIdentity& restore = request.restore();
  for (const auto& [name, other] : registrations_) {
    const auto [min_id, max_id] = std::minmax({restore.id(), other.restore.id()});
    if (name == request.name() || !other.is_connected() ||
        other.restore.number() != restore.number() || max_id - min_id < kMaxAttemptCount) {
      continue;
    }
    return make_error(ErrorCode::kNotPermitted,
                      "data server {} has joined another restore with the number {} than {}, so "
                      "their ids conflict; only one of them can take part",
                      request.name(), restore.number(), name);
  }
  return {};
}

// Its first registration after the restore completes the record.
Status RestoreService::journal_server(const pb::Register::Request& request) {
  const State& state = term_.state;
  RETURN_IF_ERROR(check_registration(request, state.settings));
  RETURN_IF_ERROR(check_unique_number(request));
  const auto known = std::ranges::find(state.servers, request.name(), &stored::Server::name);
  const bool is_new = known == state.servers.end() || known->is_removed();
  stored::Record record;
  stored::Server& server = *record.add_mutations()->mutable_put_server();
  if (is_new) {
    server.set_server_id(known - state.servers.begin() + 1);
    server.set_name(request.name());
    server.set_incarnation(term_.allocate_id(record));
  } else {
    server = *known;
  }
  server.set_address(request.address());
  server.set_failure_domain(select_failure_domain(request, state));
  RETURN_IF_ERROR(update_directories(request, server));
  term_.write_record(std::move(record));
  return {};
}

RestoreService::Outcome<pb::Register> RestoreService::register_server(
    rpc::Call<pb::Register> call) {
  const pb::Register::Request& request = call.request;
  if (!term_.state.settings.has_pending_restore()) {
    co_return make_error(ErrorCode::kRetryLater, "the restore has just been finished");
  }
  // A process that has ended without closing its connection does not answer.
  if (const Registration* other = find_value(registrations_, request.name());
      other != nullptr && other->is_connected() && other->channel != call.channel) {
    const rpc::ChannelPointer channel = other->channel;
    if (co_await channel->call<pb::DescribeDisks>({}, term_.options.failure_timeout)) {
      co_return make_error(ErrorCode::kNotPermitted,
                           "the name {} belongs to a running data server; give the one at {} a "
                           "unique `name`",
                           request.name(), request.address());
    }
    channel->close();
  }
  const Status status = journal_server(request);
  registrations_[request.name()] = status ? Registration{call.channel, request.restore()}
                                          : Registration{.refusal = status.error().message};
  CO_RETURN_IF_ERROR(status);
  scope_.spawn(close_when_silent(term_.runtime, call.channel));
  co_await term_.wait_until_durable();
  pb::Register::Reply reply;
  reply.set_is_restoring(true);
  co_return reply;
}

std::string RestoreService::describe_absence(const std::string& name) const {
  const Registration* registration = find_value(registrations_, name);
  if (registration != nullptr && registration->is_connected()) return {};
  const bool is_refused = registration != nullptr && !registration->refusal.empty();
  return is_refused ? registration->refusal : "it is not connected";
}

RestoreService::Outcome<pb::GetStatus> RestoreService::get_status(
    rpc::Call<pb::GetStatus> /*call*/) {
  pb::GetStatus::Reply reply = build_status();
  co_await term_.wait_until_durable();
  co_return reply;
}

pb::GetStatus::Reply RestoreService::build_status() const {
  pb::GetStatus::Reply reply;
  reply.set_active_metadata_server(term_.options.name);
  reply.set_term(term_.number);
  reply.set_term_age_ns(term_.get_age().count());
  reply.set_inode_count(term_.state.inodes.size());
  reply.set_is_restoring(true);
  for (const stored::Server& server : term_.state.servers) {
    if (server.is_removed()) continue;
    pb::DataServerStatus& status = *reply.add_data_servers();
    status.set_name(server.name());
    status.set_server_id(server.server_id());
    status.set_address(server.address());
    status.set_failure_domain(server.failure_domain());
    status.set_problem(describe_absence(server.name()));
    status.set_state(status.problem().empty() ? "up" : "down");
  }
  add_health(collect_health_inputs(term_), reply);
  return reply;
}

Task<Result<RestoreService::Channels>> RestoreService::check_servers(
    const pb::FinishRestore::Request& request) {
  Channels channels;
  std::set<std::string> names;
  std::map<std::string, Future<Result<rpc::Response<pb::DescribeDisks>>>> responses;
  for (const auto& [name, registration] : registrations_) names.insert(name);
  for (const stored::Server& server : term_.state.servers) {
    if (server.is_removed()) continue;
    names.insert(server.name());
    if (!describe_absence(server.name()).empty()) continue;
    const auto& channel = channels[server.server_id()] = registrations_.at(server.name()).channel;
    responses.emplace(server.name(), channel->call<pb::DescribeDisks>({}, kDescribeDisksTimeout));
  }
  std::map<std::string, std::string> problems;
  attempt_->silent_names.clear();
  for (auto& [name, future] : responses) {
    const auto response = co_await future;
    if (!response) {
      problems[name] = response.error().message;
      attempt_->silent_names.insert(name);
      continue;
    }
    for (const auto& member : response->reply.servers().members()) names.insert(member.name());
    for (const pb::DiskStatus& disk : response->reply.disks()) {
      if (disk.state() != pb::DISK_FAILED) continue;
      problems[name] = fmt::format("{} is not in use: {}", disk.path(), disk.problem());
    }
  }
  std::erase_if(channels, [&](const auto& entry) {
    return attempt_->silent_names.contains(term_.state.get_server(entry.first).name());
  });
  for (const std::string& name : names) {
    if (!responses.contains(name)) problems[name] = describe_absence(name);
  }
  for (const std::string& name : request.abandoned_servers()) {
    if (!names.contains(name)) {
      co_return make_error(ErrorCode::kNotFound, "no data server is named \"{}\"", name);
    }
    problems.erase(name);
  }
  if (channels.empty() && problems.empty() && !names.empty()) {
    co_return make_error(ErrorCode::kNotReady, "every data server is abandoned; start one");
  }
  if (problems.empty()) co_return channels;
  std::vector<std::string> lines;
  for (const auto& [name, problem] : problems) {
    if (lines.size() < kMaxListedProblemCount)
      lines.push_back(fmt::format("{} ({})", name, problem));
  }
  co_return make_error(ErrorCode::kNotReady,
                       "{} data servers cannot report all of their disks: {}. Start them with "
                       "their disks, or give up what is missing with --abandon NAME",
                       problems.size(), fmt::join(lines, ", "));
}

Task<Result<RestoreService::Channels>> RestoreService::wait_for_servers(
    const pb::FinishRestore::Request& request) {
  const LocalTime deadline = term_.runtime.get_time() + kServerWaitTimeout;
  while (true) {
    Result<Channels> channels = co_await check_servers(request);
    if (channels || term_.runtime.get_time() >= deadline) co_return channels;
    co_await sleep_for(term_.runtime, kServerPollInterval);
  }
}

Task<Status> RestoreService::compare_and_finish(const pb::FinishRestore::Request& request) {
  CO_ASSIGN_OR_RETURN(const Channels channels, co_await wait_for_servers(request));
  attempt_->progress.set_data_server_count(channels.size());
  RestoreFinisher finisher(term_, channels, request.is_dry_run(), attempt_->progress);
  CO_RETURN_IF_ERROR(co_await finisher.decide_files());
  if (request.is_dry_run()) co_return Status();
  // Its disks would be refused afterwards.
  for (const stored::Server& server : term_.state.servers) {
    if (channels.contains(server.server_id()) || attempt_->silent_names.contains(server.name()) ||
        !describe_absence(server.name()).empty())
      continue;
    co_return make_error(ErrorCode::kNotReady,
                         "data server {} has connected during the comparison; repeat the command",
                         server.name());
  }
  co_return co_await finisher.finish_restore();
}

Task<> RestoreService::run_attempt(pb::FinishRestore::Request request) {
  attempt_->result = co_await compare_and_finish(request);
  attempt_->progress.set_is_done(true);
  attempt_finished_.notify_all();
  if (term_.state.settings.has_pending_restore()) co_return;
  spdlog::info("the restore is finished, with {} files in lost+found",
               term_.state.lost_files.size());
  co_await sleep_for(term_.runtime, kResignDelay);
  journal_.resign();
}

RestoreService::Outcome<pb::FinishRestore> RestoreService::finish_restore(
    rpc::Call<pb::FinishRestore> call) {
  const uint64_t attempt_id = call.request.attempt_id();
  if (!attempt_ || (attempt_->id != attempt_id && attempt_->result &&
                    term_.state.settings.has_pending_restore())) {
    attempt_ = {.id = attempt_id};
    scope_.spawn(run_attempt(call.request));
  }
  if (attempt_->id == attempt_id && !attempt_->result) {
    co_await attempt_finished_.wait(kProgressInterval);
  }
  if (attempt_->id != attempt_id) {
    co_return make_error(ErrorCode::kExists, "another `finish-restore` is running");
  }
  if (attempt_->result) CO_RETURN_IF_ERROR(*attempt_->result);
  co_return attempt_->progress;
}

}  // namespace leasefs::metadata
