#include "etcd/store/health_monitor.h"

#include <absl/strings/str_join.h>

#include "common/version.h"
#include "etcd/store/keys.h"
#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

constexpr Duration kReportInterval = 1s;
constexpr Duration kHealthPollInterval = 500ms;
// The standbys report a new term at once, and the status should show that soon.
constexpr Duration kNewTermPollInterval = 50ms;
constexpr Duration kProbeTimeout = 2s;

constexpr const char* kBackupTimeKey = "leasefs-status/backup";
constexpr const char* kFirstTimeKey = "leasefs-status/first";
constexpr std::string_view kReportKeyPrefix = "leasefs-status/server/";
constexpr const char* kReportKeyEnd = "leasefs-status/server0";

std::string get_report_key(std::string_view server_name) {
  return fmt::format("{}{}", kReportKeyPrefix, server_name);
}

void update_member(journal::StoreMember& member, const Result<api::GetStatus::Reply>& reply,
                   bool has_applied_log) {
  member.is_voting = reply && has_applied_log && reply->leader_id() != 0 && !reply->is_learner();
  member.is_leader = member.is_voting && reply->leader_id() == reply->header().member_id();
  if (!reply) {
    member.problem = "it does not answer";
    return;
  }
  member.version = reply->version();
  member.problem = reply->is_learner() ? "it is catching up" : absl::StrJoin(reply->errors(), "; ");
  if (!has_applied_log && member.problem.empty()) {
    member.problem = "it does not apply the log; check its disk and its links to the other members";
  }
}

}  // namespace

HealthMonitor::HealthMonitor(EtcdClient& client)
    : client_(client),
      runtime_(client.get_runtime()),
      term_changed_(runtime_),
      member_probes_(client.get_addresses().size()),
      probe_finished_(runtime_) {
  for (const std::string& address : client.get_addresses()) {
    health_.members.push_back({.address = address, .problem = "it has not answered yet"});
  }
}

void HealthMonitor::record_progress(uint64_t term, int64_t leader_time, bool is_leader) {
  if (leader_time == 0) return;
  leader_time_ = leader_time;
  is_leader_ = is_leader;
  if (std::exchange(term_, term) == term) return;
  term_start_time_ = runtime_.get_time();
  term_changed_.notify_all();
}

// The leader reports once per term, so that its successors know it.
Task<> HealthMonitor::publish_reports(std::string server_name, std::string address) {
  server_name_ = server_name;
  ServerReport published;
  while (true) {
    if (term_ == published.term()) co_await term_changed_.wait(kReportInterval);
    if (term_ == published.term() && (is_leader_ || leader_time_ == published.leader_time())) {
      continue;
    }
    ServerReport report;
    report.set_version(get_version());
    report.set_address(address);
    report.set_term(term_);
    report.set_leader_time(leader_time_);
    TransactionRequest request{
        .on_success = {make_put(get_report_key(server_name), report.SerializeAsString())}};
    if (co_await run_transaction(client_, std::move(request))) {
      published = std::move(report);
    } else {
      co_await sleep_for(runtime_, kReportInterval);
    }
  }
}

Task<> HealthMonitor::wait_for_next_poll() {
  const bool is_term_new = runtime_.get_time() - term_start_time_ < kReportInterval;
  do {
    co_await term_changed_.wait(is_term_new ? kNewTermPollInterval : kHealthPollInterval);
  } while (!is_leader_);
}

// After a failure the reports age, so the standbys count as down.
Task<> HealthMonitor::poll_reports() {
  while (true) {
    co_await wait_for_next_poll();
    std::ignore = co_await read_reports();
  }
}

Task<Status> HealthMonitor::read_reports() {
  TransactionRequest read{.on_success = {make_get(kBackupTimeKey), make_get(kFirstTimeKey),
                                         make_get(get_report_key(""), kReportKeyEnd)}};
  CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await run_transaction(client_, read));
  CO_ASSIGN_OR_RETURN(health_.backup_time_ns, parse_number(outcome.get_first_pair(0)));
  CO_ASSIGN_OR_RETURN(health_.first_time_ns, parse_number(outcome.get_first_pair(1)));
  health_.servers.clear();
  for (const api::KeyValue& pair : outcome.pairs[2]) {
    ServerReport report;
    if (!report.ParseFromString(pair.value())) report.Clear();
    health_.servers.push_back({pair.key().substr(kReportKeyPrefix.size()), report.version(),
                               report.term(), report.leader_time()});
    servers_[health_.servers.back().name].address = report.address();
  }
  if (health_.first_time_ns != 0) co_return {};
  health_.first_time_ns = runtime_.get_wall_time_ns();
  TransactionRequest create{
      .conditions = {has_revision(kFirstTimeKey, 0)},
      .on_success = {make_put(kFirstTimeKey, format_number(health_.first_time_ns))}};
  CO_RETURN_IF_ERROR(co_await run_transaction(client_, std::move(create)));
  co_return {};
}

Task<> HealthMonitor::poll_peers(ServerProbe probe_server) {
  probe_server_ = std::move(probe_server);
  while (true) {
    co_await wait_for_next_poll();
    start_probes(++request_number_);
  }
}

Task<> HealthMonitor::verify_health() {
  const uint64_t request_number = ++request_number_;
  while (start_probes(request_number)) co_await probe_finished_.wait();
}

journal::StoreHealth HealthMonitor::get_health() const {
  journal::StoreHealth health = health_;
  for (journal::ServerReport& report : health.servers) {
    report.problem = servers_.at(report.name).problem;
  }
  return health;
}

bool HealthMonitor::start_probes(uint64_t request_number) {
  bool is_result_missing = false;
  const auto start_probe = [&](ProbeState& state, const std::string& problem, Task<> probe) {
    if (state.finished_request_number >= request_number) return;
    if (!state.is_running) scope_.spawn(run_probe(state, std::move(probe)));
    is_result_missing |= state.is_running && problem.empty();
  };
  for (size_t index = 0; index < health_.members.size(); ++index) {
    start_probe(member_probes_[index], health_.members[index].problem, probe_member(index));
  }
  for (const journal::ServerReport& report : health_.servers) {
    if (report.name == server_name_) continue;
    Server& server = servers_.at(report.name);
    start_probe(server.probe, server.problem, probe_standby(server));
  }
  return is_result_missing;
}

Task<> HealthMonitor::run_probe(ProbeState& state, Task<> probe) {
  const uint64_t request_number = request_number_;
  state.is_running = true;
  co_await std::move(probe);
  state = {.finished_request_number = request_number};
  probe_finished_.notify_all();
}

// A member answers GetStatus from memory, also while its disk hangs. It answers a linearizable read
// only once it has stored and applied the leader's log.
Task<> HealthMonitor::probe_member(size_t index) {
  api::GetRange::Request request;
  request.set_key(kFirstTimeKey);
  auto pending_read = client_.call_member<api::GetRange>(index, request, kProbeTimeout);
  const auto reply = co_await client_.call_member<api::GetStatus>(index, {}, kProbeTimeout);
  auto read = co_await pending_read;
  // A change of the leader fails the reads that are running.
  if (reply && !read && read.error().code != ErrorCode::kTimeout) {
    read = co_await client_.call_member<api::GetRange>(index, request, kProbeTimeout);
  }
  update_member(health_.members[index], reply, read.has_value());
}

Task<> HealthMonitor::probe_standby(Server& server) {
  const Status status = co_await probe_server_(server.address, kProbeTimeout);
  server.problem =
      status ? ""
             : fmt::format("no client can call {}: {}", server.address, status.error().message);
}

Task<Status> record_backup_time(EtcdClient& client, int64_t wall_time_ns) {
  TransactionRequest request{.on_success = {make_put(kBackupTimeKey, format_number(wall_time_ns))}};
  CO_RETURN_IF_ERROR(co_await run_transaction(client, std::move(request)));
  co_return {};
}

Task<Status> erase_server_report(EtcdClient& client, std::string server_name) {
  TransactionRequest read{.on_success = {make_get(get_report_key(server_name))}};
  CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await run_transaction(client, read));
  if (outcome.pairs[0].empty()) {
    co_return make_error(ErrorCode::kNotFound, "no metadata server is named {}", server_name);
  }
  TransactionRequest erase{.on_success = {make_erase(get_report_key(server_name))}};
  CO_RETURN_IF_ERROR(co_await run_transaction(client, std::move(erase)));
  co_return {};
}

}  // namespace leasefs::etcd
