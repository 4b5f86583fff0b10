#include "bench/timeline.h"

#include <array>
#include <thread>

#include "bench/checkpoint_files.h"

namespace leasefs::bench {
namespace {

// Equals the interval of the heartbeats.
constexpr Duration kPollInterval = 250ms;
// The samples are rows of these columns, after the server's id.
constexpr std::array kColumns{"time_s",
                              "written_bytes",
                              "copied_bytes",
                              "waiting_bytes",
                              "receive_window_bytes",
                              "queue_delay_s",
                              "irregular_segment_count"};

std::string get_sample_name(uint32_t generation) {
  return fmt::format("timeline_{}", generation);
}

}  // namespace

Status record_server_timeline(Rank& rank, uint32_t generation) {
  const Stopwatch stopwatch;
  RETURN_IF_ERROR(rank.get_target().load_configuration());
  const std::string sample_name = get_sample_name(generation);
  for (bool is_last = false; !is_last; std::this_thread::sleep_for(kPollInterval)) {
    is_last = rank.are_barriers_released();
    ASSIGN_OR_RETURN(const auto status, rank.get_target().get_admin_client().get_status());
    const double poll_seconds = stopwatch.get_seconds();
    for (const pb::DataServerStatus& server : status.data_servers()) {
      const pb::FlowStatus& flow = server.flow();
      const std::array<double, 1 + kColumns.size()> row{
          static_cast<double>(server.server_id()),
          poll_seconds - convert_to_seconds(Duration(server.heartbeat_age_ns())),
          static_cast<double>(server.written_bytes()),
          static_cast<double>(server.copied_bytes()),
          static_cast<double>(flow.waiting_bytes()),
          static_cast<double>(flow.receive_window_bytes()),
          convert_to_seconds(Duration(flow.queue_delay_ns())),
          static_cast<double>(flow.irregular_segment_count())};
      for (const double value : row) rank.record_sample(sample_name, value);
    }
  }
  return {};
}

Json summarize_timeline(const RunRecord& record, uint32_t generation, const Phase& write_phase,
                        double write_start_seconds) {
  Json servers = Json::object();
  const std::vector<double> values = record.list_samples(get_sample_name(generation));
  for (auto value = values.begin(); value != values.end();) {
    Json& server = servers[std::to_string(static_cast<ServerId>(*value++))];
    for (const char* column : kColumns) server[column].push_back(*value++);
  }
  Json clients;
  std::vector<double> times;
  for (const auto& [field, sample_name] :
       {std::pair("opened_s", kOpenSample), std::pair("written_s", kWriteSample),
        std::pair("closed_s", kCloseSample)}) {
    const std::vector<double> durations = write_phase.list_samples(sample_name);
    times.resize(durations.size(), write_start_seconds);
    std::ranges::transform(times, durations, times.begin(), std::plus());
    clients[field] = times;
  }
  return {{"servers", servers}, {"clients", clients}};
}

}  // namespace leasefs::bench
