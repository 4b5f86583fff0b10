#include "bench/failover.h"

#include <thread>

namespace leasefs::bench {
namespace {

constexpr const char* kOpenPhase = "open";
constexpr const char* kFailoverPhase = "failover";
constexpr const char* kClosePhase = "close";
constexpr const char* kOutageSample = "outage_s";
constexpr const char* kReclaimSample = "reclaim_s";
constexpr const char* kTakeoverSample = "takeover_count";
constexpr Duration kWarmUpDuration = 1s;
constexpr Duration kStatusInterval = 20ms;
// Not a multiple of the stripe unit, so that the writers' regions start in all stripes.
constexpr uint64_t kRegionSize = 16 * kMiB + 100'003;

class FailoverProgram {
 public:
  FailoverProgram(const Job& job, uint32_t client_count, FailoverOptions options)
      : options_(std::move(options)),
        directory_(job.get_directory()),
        client_count_(client_count) {}

  Status run_rank(Rank& rank) const {
    return rank.get_role() == RankRole::kController ? run_controller(rank) : run_writer(rank);
  }

 private:
  [[nodiscard]] uint64_t get_file_count(uint32_t rank_index) const {
    return (options_.layout_count + client_count_ - 1 - rank_index) / client_count_;
  }
  [[nodiscard]] std::string get_path(uint64_t file_index) const {
    return admin::join_path(directory_, fmt::format("shared.{}", file_index));
  }
  [[nodiscard]] BackgroundWriters create_load(Rank& rank, uint64_t region_index) const {
    return {rank, options_.load, {region_index * kRegionSize, (region_index + 1) * kRegionSize}};
  }

  Status run_writer(Rank& rank) const {
    BackgroundWriters load = create_load(rank, rank.get_index());
    rank.begin_phase(kOpenPhase);
    for (uint64_t index = 0; index < get_file_count(rank.get_index()); ++index) {
      RETURN_IF_ERROR(load.open_file(get_path(index)));
    }
    rank.begin_phase(kUntimedPhase);
    // Stays uncommitted, unless the load returns to the same file before the failover.
    RETURN_IF_ERROR(load.write_record(/*should_commit=*/false));
    rank.arrive_at_barrier(kFailoverPhase);
    rank.arrive_at_barrier(kClosePhase);
    RETURN_IF_ERROR(load.write_until_released(/*should_commit=*/true));
    return close_and_verify(rank, load);
  }

  Status run_controller(Rank& rank) const {
    for (uint64_t index = 0; index < get_file_count(0); ++index) {
      RETURN_IF_ERROR(create_sparse_file(rank.get_client(), get_path(index), 0));
    }
    BackgroundWriters probe = create_load(rank, client_count_);
    RETURN_IF_ERROR(probe.open_file(get_path(0)));
    ASSIGN_OR_RETURN(const auto initial, rank.get_target().get_admin_client().get_status());
    for (const char* phase : {kOpenPhase, kUntimedPhase, kFailoverPhase}) rank.begin_phase(phase);
    std::this_thread::sleep_for(kWarmUpDuration);

    ASSIGN_OR_RETURN(const auto before, rank.get_target().get_admin_client().get_status());
    const Stopwatch outage_time;
    RETURN_IF_ERROR(options_.stop_node(before.active_metadata_server()));
    const Status takeover = probe.write_record(/*should_commit=*/true).and_then([&] {
      rank.record_sample(kOutageSample, outage_time.get_seconds());
      return wait_for_reclaim(rank, before.term());
    });
    RETURN_IF_ERROR(options_.restore_node(before.active_metadata_server()));
    RETURN_IF_ERROR(takeover);

    rank.begin_phase(kClosePhase);
    RETURN_IF_ERROR(close_and_verify(rank, probe));
    ASSIGN_OR_RETURN(const auto after, rank.get_target().get_admin_client().get_status());
    rank.record_sample(kTakeoverSample, after.term() - initial.term());
    for (uint64_t index = 0; index < get_file_count(0); ++index) {
      RETURN_IF_ERROR(rank.get_client().remove_file(get_path(index)));
    }
    return {};
  }

  Status wait_for_reclaim(Rank& rank, uint64_t old_term) const {
    while (true) {
      ASSIGN_OR_RETURN(const auto status, rank.get_target().get_admin_client().get_status());
      if (status.term() <= old_term) {
        return make_error(ErrorCode::kIo, "{} is still active in term {} after it was stopped",
                          status.active_metadata_server(), status.term());
      }
      if (!status.in_grace()) {
        rank.record_sample(kReclaimSample,
                           convert_to_seconds(Duration(status.grace_duration_ns())));
        if (status.layout_count() < options_.layout_count) {
          rank.record_mismatch(fmt::format("{} layouts remain after grace, expected at least {}",
                                           status.layout_count(), options_.layout_count));
        }
        return {};
      }
      std::this_thread::sleep_for(kStatusInterval);
    }
  }

  static Status close_and_verify(Rank& rank, BackgroundWriters& load) {
    RETURN_IF_ERROR(load.close_files());
    rank.begin_phase(kUntimedPhase);
    RETURN_IF_ERROR(load.verify_records());
    rank.begin_phase(kUntimedPhase);
    return {};
  }

  FailoverOptions options_;
  std::string directory_;
  uint32_t client_count_;
};

Json summarize_failover(const RunRecord& record) {
  // The writers report their commits at the barrier after the load.
  const Distribution commits = record.get_first_phase(kClosePhase).get_samples(kRecordSample);
  return {{kOutageSample, record.get_samples(kOutageSample).get_max()},
          {kReclaimSample, record.get_samples(kReclaimSample).get_max()},
          {kTakeoverSample, static_cast<uint64_t>(record.get_samples(kTakeoverSample).get_max())},
          {"commit_count", commits.get_count()},
          {"commit_p50_s", commits.get_percentile(50)},
          {"commit_max_s", commits.get_max()},
          {"open_s", record.get_first_phase(kOpenPhase).seconds},
          {"close_s", record.get_first_phase(kClosePhase).seconds}};
}

}  // namespace

Result<Json> run_failover_benchmark(const JobOptions& job_options, const FailoverOptions& options) {
  if (options.layout_count < job_options.client_count) {
    return make_error(ErrorCode::kInvalidArgument, "--layouts {} is less than --clients {}",
                      options.layout_count, job_options.client_count);
  }
  ASSIGN_OR_RETURN(const auto job, Job::join(job_options, {{"benchmark", "failover"},
                                                           {"layouts", options.layout_count}}));
  const FailoverProgram program(*job, job_options.client_count, options);
  return job->run_program([&](Rank& rank) { return program.run_rank(rank); }, summarize_failover);
}

}  // namespace leasefs::bench
