// `leasefs top`.
#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <thread>

#include "cli/cluster_connection.h"
#include "cli/status_description.h"
#include "protocol/activity.h"
#include "system/users.h"

namespace leasefs::cli {
namespace {

struct TopOptions {
  std::string grouping = "server";
  Duration interval = 1s;
  uint64_t sample_count = 0;
};

// Lists the servers that are not up first, and then the busiest.
Json describe_server_activity(const pb::GetStatus::Reply& previous,
                              const pb::GetStatus::Reply& current, double seconds) {
  using Server = pb::DataServerStatus;
  std::map<ServerId, Server> previous_servers;
  for (const Server& server : previous.data_servers())
    previous_servers[server.server_id()] = server;
  Json result = describe_cluster(current);
  std::multimap<std::pair<bool, double>, Json> rows;
  for (const Server& server : current.data_servers()) {
    const Server& before = previous_servers.emplace(server.server_id(), server).first->second;
    Json row = describe_server(server);
    double total_rate = 0;
    for (const auto& [key, get_counter] : {std::pair("write_mib_s", &Server::written_bytes),
                                           std::pair("read_mib_s", &Server::read_bytes),
                                           std::pair("copy_mib_s", &Server::copied_bytes)}) {
      // A restart resets the counters.
      const uint64_t count = (server.*get_counter)();
      const double rate = (count - std::min(count, (before.*get_counter)())) / seconds / kMiB;
      row[key] = rate;
      result[key] = result.value(key, 0.0) + rate;
      total_rate += rate;
    }
    row["problem"] = server.problem();
    rows.emplace(std::pair(server.state() == "up", -total_rate), std::move(row));
  }
  result["data_servers"] = Json::array();
  for (auto& [order, row] : rows) result["data_servers"].push_back(std::move(row));
  return result;
}

// Looks each user up once, because a directory service may be slow.
class UserNames {
 public:
  // Returns `user_id` itself if this machine does not know the user.
  const std::string& get_name(const std::string& user_id) {
    const auto [position, is_new] = names_.try_emplace(user_id, user_id);
    if (uint32_t number = 0; is_new && absl::SimpleAtoi(user_id, &number)) {
      position->second = system::look_up_user_name(number).value_or(user_id);
    }
    return position->second;
  }

 private:
  std::map<std::string, std::string> names_;
};

// Returns the total concurrency of the calls, by which the rows are ordered.
double describe_calls(const pb::GetActivity::Row& source, Json& row) {
  constexpr double kMillisecondsPerSecond = 1000;
  const auto get_mean_ms = [&](pb::CallKind kind) {
    const pb::GetActivity::Calls& calls = source.calls(kind);
    if (calls.calls_per_second() == 0) return 0.0;
    return kMillisecondsPerSecond * calls.concurrency() / calls.calls_per_second();
  };
  double concurrency = 0;
  uint64_t max_duration_ns = 0;
  for (const pb::GetActivity::Calls& calls : source.calls()) {
    concurrency += calls.concurrency();
    max_duration_ns = std::max(max_duration_ns, calls.max_duration_ns());
  }
  row["clients"] = source.client_count();
  row["write_mib_s"] = source.calls(pb::CALL_WRITE).bytes_per_second() / kMiB;
  row["read_mib_s"] = source.calls(pb::CALL_READ).bytes_per_second() / kMiB;
  row["writes_s"] = source.calls(pb::CALL_WRITE).calls_per_second();
  row["reads_s"] = source.calls(pb::CALL_READ).calls_per_second();
  row["meta_s"] = source.calls(pb::CALL_METADATA).calls_per_second();
  row["write_ms"] = get_mean_ms(pb::CALL_WRITE);
  row["read_ms"] = get_mean_ms(pb::CALL_READ);
  row["commit_ms"] = get_mean_ms(pb::CALL_COMMIT);
  row["meta_ms"] = get_mean_ms(pb::CALL_METADATA);
  row["max_ms"] = kMillisecondsPerSecond * convert_to_seconds(Duration(max_duration_ns));
  row["written_bytes"] = source.calls(pb::CALL_WRITE).total_bytes();
  row["read_bytes"] = source.calls(pb::CALL_READ).total_bytes();
  return concurrency;
}

// Lists the rows with the most time in calls first.
Result<Json> fetch_call_activity(admin::AdminClient& admin_client, const std::string& key,
                                 UserNames& user_names) {
  pb::ActivityGrouping grouping{};
  pb::ActivityGrouping_Parse("GROUPING_" + absl::AsciiStrToUpper(key), &grouping);
  pb::GetActivity::Request request;
  request.set_grouping(grouping);
  ASSIGN_OR_RETURN(const auto reply, admin_client.call<pb::GetActivity>(request));
  std::map<std::pair<double, std::string>, Json> ordered_rows;
  for (const pb::GetActivity::Row& source : reply.rows()) {
    if (std::cmp_less(source.calls_size(), kCallKindCount)) continue;
    Json row{{key, source.name()}};
    if (grouping == pb::GROUPING_USER) {
      row["user"] = user_names.get_name(source.name());
      row["user_id"] = source.name();
    } else if (grouping == pb::GROUPING_JOB) {
      row["user"] = source.name().empty() ? "" : user_names.get_name(source.user_id());
    }
    const double concurrency = describe_calls(source, row);
    ordered_rows.emplace(std::pair(-concurrency, source.name()), std::move(row));
  }
  Json rows = Json::array();
  for (auto& [order, row] : ordered_rows) rows.push_back(std::move(row));
  return Json{{key + "_count", rows.size()}, {key + "s", rows}};
}

// Replaces the screen with as many lines of `text` as fit.
void draw_screen(const std::string& text, size_t row_count) {
  size_t end = 0;
  for (size_t row = 1; row < row_count && end < text.size(); ++row) end = text.find('\n', end) + 1;
  print_text("\033[H\033[2J" + text.substr(0, end));
}

Status show_samples(ClusterConnection& cluster, const TopOptions& options,
                    const std::function<Result<Json>()>& take_sample) {
  for (uint64_t count = 0; options.sample_count == 0 || count < options.sample_count; ++count) {
    std::this_thread::sleep_for(options.interval);
    ASSIGN_OR_RETURN(const Json sample, take_sample());
    winsize window{};
    if (!cluster.is_json() && ::ioctl(STDOUT_FILENO, TIOCGWINSZ, &window) == 0 &&
        window.ws_row > 0) {
      draw_screen(format_as_text(sample), window.ws_row);
    } else {
      cluster.print_result(sample);
    }
  }
  return {};
}

Status show_activity(ClusterConnection& cluster, const TopOptions& options) {
  using Clock = std::chrono::steady_clock;
  ASSIGN_OR_RETURN(auto* admin_client, cluster.get_admin_client());
  if (options.grouping != "server") {
    UserNames user_names;
    return show_samples(cluster, options, [&] {
      return fetch_call_activity(*admin_client, options.grouping, user_names);
    });
  }
  ASSIGN_OR_RETURN(auto previous, admin_client->get_status());
  auto previous_time = Clock::now();
  return show_samples(cluster, options, [&]() -> Result<Json> {
    ASSIGN_OR_RETURN(const auto current, admin_client->get_status());
    const auto now = Clock::now();
    return describe_server_activity(std::exchange(previous, current), current,
                                    convert_to_seconds(now - std::exchange(previous_time, now)));
  });
}

}  // namespace

void add_top_command(CLI::App& app) {
  auto top = add_client_command(
      app, "top", "Show the live load by server, client machine, job or user", show_activity);
  top.command.add_option("--by", top.options.grouping, "What each row sums")
      ->transform(CLI::IsMember({"server", "client", "job", "user"}, CLI::ignore_case))
      ->capture_default_str();
  add_duration_option(top.command, "--interval", top.options.interval, "Time between samples");
  top.command.add_option("-n,--count", top.options.sample_count, "Exit after this many samples");
}

}  // namespace leasefs::cli
