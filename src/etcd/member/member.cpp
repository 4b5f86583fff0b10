#include "etcd/member/member.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>
#include <sys/prctl.h>

#include <algorithm>
#include <asio/ip/tcp.hpp>
#include <regex>
#include <thread>

#include "etcd/member/database_check.h"
#include "etcd/member/member_directory.h"
#include "etcd/member/start_order.h"
#include "etcd/member/version.h"
#include "etcd/member/wal.h"
#include "etcd/store/transaction.h"
#include "system/files.h"
#include "system/process.h"

namespace leasefs::etcd {
namespace {

namespace fs = std::filesystem;

constexpr const char* kStartKey = "leasefs-member/start";
constexpr Duration kMemberPollInterval = 50ms;
constexpr Duration kRetryDelay = 1s;
// Then the member counts as damaged, and the others start without its entries.
constexpr int kMaxFailedTrialCount = 3;
// A start of all members together takes less.
constexpr Duration kWaitReportDelay = 5s;

std::string join_host_and_port(const std::string& host, uint16_t port) {
  return host.find(':') == std::string::npos ? fmt::format("{}:{}", host, port)
                                             : fmt::format("[{}]:{}", host, port);
}

bool is_peer_url_live(const std::string& url) {
  const auto address =
      parse_member_address("peer=" + std::string(absl::StripPrefix(url, "https://")) + ":1");
  // The URL's port is in the position of the client port.
  return address && accepts_connections({.host = address->host, .peer_port = address->client_port});
}

// Returns the flag that lets a peer connect from an address that its certificate does not list.
// etcd 3.6 has renamed it, and 3.7 rejects the old name.
std::string select_peer_address_flag(const Version& version) {
  return fmt::format("--{}peer-skip-client-san-verification",
                     version < Version{3, 6, 0} ? "experimental-" : "");
}

// Brings the directory to a state in which the member may vote.
class MemberStarter {
 public:
  MemberStarter(const MemberOptions& options, MemberAddress self, const TlsCredentials& credentials,
                std::string peer_address_flag)
      : options_(options),
        peer_address_flag_(std::move(peer_address_flag)),
        self_(std::move(self)),
        own_client_(runtime_, {self_.get_client_address()}, credentials) {
    std::vector<std::string> addresses;
    for (const MemberAddress& member : options.members) {
      if (member.name != self_.name) addresses.push_back(member.get_client_address());
    }
    if (!addresses.empty()) peers_.emplace(runtime_, std::move(addresses), credentials);
  }

  Status prepare_directory() {
    if (!peers_) {
      if (is_directory_current(options_.directory)) return {};
      return make_error(ErrorCode::kNotReady,
                        "{} is empty or a copy, and there is no other member; to use it as it is, "
                        "run `leasefs etcd init`",
                        options_.directory.string());
    }
    while (true) {
      ASSIGN_OR_RETURN(log_, read_log_summary(options_.directory));
      ASSIGN_OR_RETURN(const Permission permission, wait_for_permission());
      if (permission == Permission::kExemption) return {};
      // With a port in use, neither a trial run nor a learner would say anything about the data.
      RETURN_IF_ERROR(check_port_is_free(self_.client_port));
      const bool is_foreign = permission == Permission::kQuorum && is_log_foreign();
      if (!is_foreign && may_vote()) {
        ASSIGN_OR_RETURN(const bool has_passed, run_trial(permission));
        if (has_passed) return {};
      } else if (permission == Permission::kQuorum) {
        Status status = rejoin_as_learner(is_foreign);
        if (!has_error(status, ErrorCode::kTimeout) &&
            !has_error(status, ErrorCode::kDisconnected)) {
          return status;
        }
        spdlog::warn("{} is empty or old, and cannot rejoin yet: {}", options_.directory.string(),
                     status.error().message);
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  // `joined_members` is the membership that a learner joins; null for the configured one.
  [[nodiscard]] std::vector<std::string> build_command(
      const api::AddMember::Reply* joined_members = nullptr) const {
    fs::path tls = options_.directory / "tls";
    std::vector<std::string> command = {
        options_.program,
        "--name=" + self_.name,
        "--data-dir=" + options_.directory.string(),
        "--listen-client-urls=https://" + get_listen_address(self_.client_port),
        "--listen-peer-urls=https://" + get_listen_address(self_.peer_port),
        "--advertise-client-urls=https://" + self_.get_client_address(),
        "--initial-advertise-peer-urls=" + self_.get_peer_url(),
        "--initial-cluster=" + format_initial_cluster(joined_members),
        std::string("--initial-cluster-state=") + (joined_members != nullptr ? "existing" : "new"),
        peer_address_flag_,  // The certificate proves membership.
        "--enable-grpc-gateway=false",
        "--pre-vote",
        "--strict-reconfig-check=false",  // It refuses changes for 5 s after a peer connects.
        "--snapshot-count=5000",          // Bounds the Raft entries that stay in memory.
        fmt::format("--quota-backend-bytes={}",
                    options_.quota_bytes * journal::kStoreReserveFactor),
        "--logger=zap",
        "--log-level=warn"};
    if (cluster_token_ != 0) {
      command.push_back(fmt::format("--initial-cluster-token={:x}", cluster_token_));
    }
    for (const std::string prefix : {"--", "--peer-"}) {
      command.push_back(prefix + "client-cert-auth");
      command.push_back(prefix + "trusted-ca-file=" + (tls / "ca.crt").string());
      command.push_back(prefix + "cert-file=" + (tls / "etcd.crt").string());
      command.push_back(prefix + "key-file=" + (tls / "etcd.key").string());
    }
    return command;
  }

 private:
  enum class Permission {
    kQuorum,    // A majority without this member has every entry.
    kTurn,      // See StartOrder.
    kExemption  // The member is new, or the operator has declared the missing members lost.
  };

  // etcd binds only IP addresses.
  [[nodiscard]] std::string get_listen_host() const {
    return is_ip_address(self_.host) ? self_.host : "0.0.0.0";
  }

  [[nodiscard]] std::string get_listen_address(uint16_t port) const {
    return join_host_and_port(get_listen_host(), port);
  }

  [[nodiscard]] Status check_port_is_free(uint16_t port) const {
    try {
      asio::io_context context;
      const asio::ip::tcp::acceptor acceptor(context,
                                             {asio::ip::make_address(get_listen_host()), port});
      return {};
    } catch (const std::system_error& error) {
      return make_error(ErrorCode::kIo, "cannot listen on {}: {}", get_listen_address(port),
                        error.code().message());
    }
  }

  [[nodiscard]] bool may_vote() const {
    return failed_trial_count_ < kMaxFailedTrialCount && !log_.is_empty() &&
           is_directory_current(options_.directory);
  }

  // True only if a quorum of the others has answered, with another cluster id than the log's.
  bool is_log_foreign() {
    if (log_.cluster_id == 0) return false;
    api::GetRange::Request request;
    request.set_key(kStartKey);
    const auto reply = call_peers<api::GetRange>(request);
    return reply && reply->header().cluster_id() != log_.cluster_id;
  }

  // etcd exits if its files are damaged. After a rollback below the file system, it also does when
  // the leader refers to an entry that it lacks.
  Result<bool> run_trial(Permission permission) {
    ASSIGN_OR_RETURN(system::ChildProcess etcd, system::ChildProcess::start(build_command()));
    const LocalTime start_time = runtime_.get_time();
    while (!is_serving()) {
      if (etcd.has_exited()) {
        if (etcd.was_killed())
          return make_error(ErrorCode::kIo, "etcd was killed during its start");
        spdlog::warn("etcd exited on the data in {}", options_.directory.string());
        ++failed_trial_count_;
        return false;
      }
      if (runtime_.get_time() - start_time >= kWaitReportDelay && is_log_foreign()) return false;
      std::this_thread::sleep_for(kMemberPollInterval);
    }
    const DatabaseVerdict verdict =
        check_database(own_client_, *peers_, permission == Permission::kQuorum);
    if (verdict == DatabaseVerdict::kIntact) {
      RETURN_IF_ERROR(remove_replaced_data(options_.directory));
    } else if (verdict == DatabaseVerdict::kIrreplaceable) {
      spdlog::error(
          "the database in {} stays, because no quorum has offered a better one; restart each "
          "member whose journal is damaged, one at a time",
          options_.directory.string());
    }
    if (verdict != DatabaseVerdict::kReplaceable) return true;
    spdlog::warn("the database in {} differs from that of the other members",
                 options_.directory.string());
    failed_trial_count_ = kMaxFailedTrialCount;
    return false;
  }

  Result<Permission> wait_for_permission() {
    // Running members keep connecting to the peer port, and each refusal is a warning.
    const absl::Cleanup restore = [level = spdlog::get_level()] {
      spdlog::set_level(level);
      prctl(PR_SET_NAME, program_invocation_short_name);
    };
    spdlog::set_level(spdlog::level::err);
    StartOrder::MemberState state;
    if (may_vote()) {
      *state.mutable_position() = log_.position;
      state.set_cluster_id(log_.cluster_id);
    }
    StartOrder order(options_, own_client_.get_credentials());
    RETURN_IF_ERROR(order.publish_state(get_listen_address(self_.peer_port), state));
    const LocalTime start_time = runtime_.get_time();
    for (std::string reported_reason;;) {
      const bool is_exempt = has_exemption(options_.directory, log_);
      if (is_exempt && log_.is_empty()) order.declare_new();
      const Result<StartOrder::Step> step = order.find_next_step();
      if (step == StartOrder::Step::kCreateCluster) {
        cluster_token_ = order.get_cluster_token();
        return Permission::kExemption;
      }
      Status status = step.map([](auto) {});
      if (step == StartOrder::Step::kUseQuorum) {
        status = write_through_peers();
        if (status) return Permission::kQuorum;
      }
      if (is_exempt && may_vote()) return Permission::kExemption;
      if (status) return Permission::kTurn;
      const bool is_delayed = runtime_.get_time() - start_time >= kWaitReportDelay;
      if (is_delayed && reported_reason != status.error().message) {
        reported_reason = status.error().message;
        spdlog::error("{} cannot start yet: {}", self_.name, reported_reason);
        prctl(PR_SET_NAME, kWaitingProcessName);
      }
      std::this_thread::sleep_for(is_delayed ? kRetryDelay : kMemberPollInterval);
    }
  }

  [[nodiscard]] std::string format_initial_cluster(
      const api::AddMember::Reply* joined_members) const {
    std::vector<std::string> items;
    if (joined_members == nullptr) {
      for (const MemberAddress& member : options_.members) {
        items.push_back(member.name + "=" + member.get_peer_url());
      }
    } else {
      for (const api::Member& member : joined_members->members()) {
        bool is_self = member.id() == joined_members->member().id();
        std::string name = is_self ? self_.name : fmt::format("{:x}", member.id());
        for (const std::string& url : member.peer_urls()) {
          items.push_back(fmt::format("{}={}", name, url));
        }
      }
    }
    return absl::StrJoin(items, ",");
  }

  template <typename M>
  Result<typename M::Reply> call_peers(typename M::Request request) {
    return runtime_.run_task(peers_->call<M>(std::move(request)));
  }

  // A deletion is a Raft entry too, and unlike a put it is allowed under the alarm NOSPACE.
  Status write_through_peers() {
    RETURN_IF_ERROR(
        runtime_.run_task(run_transaction(*peers_, {.on_success = {make_erase(kStartKey)}})));
    return {};
  }

  // A linearizable read succeeds only on a voting member that has caught up.
  bool is_serving() {
    return runtime_.run_task(run_transaction(own_client_, {.on_success = {make_get(kStartKey)}}))
        .has_value();
  }

  // A member that moved to another host is recognized by its name, and has an empty directory. A
  // learner has no name until it has caught up.
  Result<bool> is_old_identity(const api::Member& member) const {
    const std::string url = member.peer_urls().empty() ? "" : member.peer_urls(0);
    if (url == self_.get_peer_url()) {
      // The machine that has replaced this one may have its host name.
      const bool is_successor = member.id() != log_.member_id && !member.client_urls().empty();
      if (!is_successor || log_.is_empty() || !is_directory_current(options_.directory))
        return true;
      return make_error(ErrorCode::kExists,
                        "member {} has been replaced by one with another directory; to use this "
                        "machine again, stop that one and empty {}",
                        self_.name, options_.directory.string());
    }
    if (member.name().empty()) {
      return member.is_learner() && !is_peer_url_live(url) &&
             std::ranges::count(options_.members, url, &MemberAddress::get_peer_url) == 0;
    }
    if (member.name() != self_.name) return false;
    if ((log_.is_empty() || !is_directory_current(options_.directory)) && !is_peer_url_live(url)) {
      return true;
    }
    return make_error(ErrorCode::kExists,
                      "member {} is at {}; to move it here, stop it there and empty {}", self_.name,
                      url, options_.directory.string());
  }

  Status remove_old_identity() {
    ASSIGN_OR_RETURN(auto list, call_peers<api::ListMembers>({}));
    for (const api::Member& member : list.members()) {
      ASSIGN_OR_RETURN(const bool is_old, is_old_identity(member));
      if (!is_old) continue;
      api::RemoveMember::Request request;
      request.set_id(member.id());
      RETURN_IF_ERROR(call_peers<api::RemoveMember>(request));
    }
    return {};
  }

  // Can be interrupted and repeated at any point.
  Status rejoin_as_learner(bool is_foreign) {
    RETURN_IF_ERROR(write_through_peers());
    ASSIGN_OR_RETURN(const LearnerSource source, prepare_learner_source(*peers_));
    RETURN_IF_ERROR(remove_old_identity());
    spdlog::info("{} rejoins as a learner", self_.name);
    RETURN_IF_ERROR(is_foreign ? archive_foreign_data(options_.directory, log_.cluster_id)
                               : retire_data(options_.directory));
    api::AddMember::Request addition;
    addition.add_peer_urls(self_.get_peer_url());
    addition.set_is_learner(true);
    ASSIGN_OR_RETURN(auto added, call_peers<api::AddMember>(addition));
    // etcd compares --initial-cluster with the list of any peer, so they must apply the change.
    RETURN_IF_ERROR(write_through_peers());

    ASSIGN_OR_RETURN(system::ChildProcess etcd, system::ChildProcess::start(build_command(&added)));
    api::PromoteMember::Request promotion;
    promotion.set_id(added.member().id());
    std::optional<JournalCondition> copy;
    while (!copy || !is_serving()) {
      if (etcd.has_exited()) return make_error(ErrorCode::kDisconnected, "the learner exited");
      if (!copy) copy = verify_copy(own_client_, source);
      if (copy && copy->is_worse_than(source.journal)) {
        return make_error(ErrorCode::kDisconnected, "the copy of the journal is damaged");
      }
      if (copy && call_peers<api::PromoteMember>(promotion)) continue;
      // Without a quorum the learner stops, or a restarting voter would count it as running.
      RETURN_IF_ERROR(write_through_peers());
      std::this_thread::sleep_for(kMemberPollInterval);
    }
    spdlog::info("{} has caught up and votes again", self_.name);
    RETURN_IF_ERROR(mark_directory_current(options_.directory));
    // Without an intact copy, the replaced data may be the last one.
    return copy->is_intact ? remove_replaced_data(options_.directory) : Status();
  }

  const MemberOptions& options_;
  std::string peer_address_flag_;
  MemberAddress self_;
  RealRuntime runtime_{1};
  EtcdClient own_client_;
  std::optional<EtcdClient> peers_;
  LogSummary log_;
  uint64_t cluster_token_ = 0;  // Only for a new cluster.
  // Not stored, because the cause may be transient, and two such members could never start.
  int failed_trial_count_ = 0;
};

}  // namespace

std::string MemberAddress::get_client_address() const {
  return join_host_and_port(host, client_port);
}

std::string MemberAddress::get_peer_address() const {
  return join_host_and_port(host, peer_port);
}

std::string MemberAddress::get_peer_url() const {
  return "https://" + get_peer_address();
}

Result<MemberAddress> parse_member_address(std::string_view text) {
  static const std::regex kPattern(
      R"(\s*([\w.-]+)\s*=\s*(?:([\w.-]+)|\[([0-9A-Fa-f:.]+)\]):(\d{1,5}):(\d{1,5})\s*)");
  constexpr size_t kMaxLength = 512;
  std::match_results<std::string_view::iterator> match;
  if (text.size() <= kMaxLength && std::regex_match(text.begin(), text.end(), match, kPattern)) {
    int client_port = std::stoi(match[4]);
    int peer_port = std::stoi(match[5]);
    if (std::min(client_port, peer_port) > 0 && std::max(client_port, peer_port) <= UINT16_MAX) {
      return MemberAddress{match[1], match[2].str() + match[3].str(),
                           static_cast<uint16_t>(client_port), static_cast<uint16_t>(peer_port)};
    }
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "etcd member \"{}\" is not of the form NAME=HOST:CLIENT_PORT:PEER_PORT", text);
}

Status run_member(const MemberOptions& options) {
  auto self = std::ranges::find(options.members, options.name, &MemberAddress::name);
  if (self == options.members.end()) {
    return make_error(ErrorCode::kInvalidArgument, "name \"{}\" is not among the etcd members",
                      options.name);
  }
  ASSIGN_OR_RETURN(const Version version, read_supported_version(options.program));
  RETURN_IF_ERROR(system::create_private_directory(options.directory));
  ASSIGN_OR_RETURN(system::FileLock lock, lock_directory(options.directory));
  RETURN_IF_ERROR(remove_stored_exemption(options.directory));
  ASSIGN_OR_RETURN(TlsCredentials credentials, issue_credentials(options.server_key, {self->host}));
  RETURN_IF_ERROR(save_credentials(credentials, options.directory / "tls"));
  setenv("NO_PROXY", "*", 1);  // Raft traffic must not follow HTTPS_PROXY.

  std::vector<std::string> command;
  {
    MemberStarter starter(options, *self, credentials, select_peer_address_flag(version));
    RETURN_IF_ERROR(starter.prepare_directory());
    command = starter.build_command();
  }
  // That of a new cluster would apply again if the log were lost.
  remove_exemption(options.directory);
  lock.keep_across_exec();
  return system::replace_process(command);
}

}  // namespace leasefs::etcd
