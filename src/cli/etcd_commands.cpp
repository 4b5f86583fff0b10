// `leasefs etcd init` and `leasefs etcd run`.
#include "cli/server_process.h"
#include "cluster/key_directory.h"
#include "etcd/member/member.h"
#include "system/process.h"

namespace leasefs::cli {
namespace {

constexpr uint64_t kMinQuota = 32 * kMiB;
constexpr uint64_t kMaxQuota = 64 * kGiB;

// The relocatable tarball brings its own etcd.
std::string find_etcd_program() {
  std::filesystem::path prefix = system::get_program_path().parent_path().parent_path();
  std::filesystem::path bundled_program = prefix / "libexec" / "leasefs" / "etcd";
  return std::filesystem::exists(bundled_program) ? bundled_program.string() : "etcd";
}

class EtcdCommand {
 public:
  explicit EtcdCommand(CLI::App& command) : settings_(command) {
    using enum Settings::Presence;
    options_.name = get_host_name();
    options_.program = find_etcd_program();
    settings_.add_setting("name", options_.name, "Name of this member");
    settings_.add_setting("members", members_, "NAME=HOST:CLIENT_PORT:PEER_PORT of every member",
                          kRequired);
    settings_.add_setting("data_dir", options_.directory, "Directory for the data", kRequired);
    settings_.add_setting("key_file", key_file_, "The cluster's server key", kRequired);
    settings_.add_setting("encryption", options_.encryption,
                          "The value of the metadata servers; etcd itself always uses TLS");
    settings_.add_setting("trust_clock", clock_trust_,
                          "Accepted on every node; etcd has no such checks");
    settings_.add_setting("program", options_.program,
                          "The etcd program: a 3.4 from 3.4.21 on, or 3.5.6 or later");
    settings_.add_size_setting("quota", options_.quota_bytes, "Limit on the size of the database");
  }

  Status initialize_directory() {
    settings_.restrict_to({"data_dir"});
    RETURN_IF_ERROR(settings_.load_values());
    return etcd::initialize_directory(options_.directory);
  }

  Status run_member() {
    RETURN_IF_ERROR(settings_.load_values());
    RETURN_IF_ERROR(check_range("quota", options_.quota_bytes, kMinQuota, kMaxQuota));
    ASSIGN_OR_RETURN(options_.server_key, cluster::load_server_key(key_file_));
    for (const std::string& text : members_) {
      ASSIGN_OR_RETURN(options_.members.emplace_back(), etcd::parse_member_address(text));
    }
    return etcd::run_member(options_);
  }

 private:
  Settings settings_;
  etcd::MemberOptions options_;
  std::vector<std::string> members_;
  std::filesystem::path key_file_;
  ClockTrust clock_trust_ = ClockTrust::kAuto;
};

}  // namespace

void add_etcd_commands(CLI::App& app) {
  CLI::App& group = *app.add_subcommand("etcd", "Run a member of the journal's etcd cluster");
  group.require_subcommand(1);
  CLI::App& init = *group.add_subcommand(
      "init", "Prepare a new cluster, or let a waiting member start without a lost one");
  set_action(init, [state = std::make_shared<EtcdCommand>(init)] {
    return state->initialize_directory();
  });
  CLI::App& run = *group.add_subcommand(
      "run", "Run etcd in the foreground; with an empty or old disk, rejoin as a learner first");
  set_action(run, [state = std::make_shared<EtcdCommand>(run)] { return state->run_member(); });
}

}  // namespace leasefs::cli
