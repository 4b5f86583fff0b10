#include "bench/recall.h"

#include <thread>

#include "bench/ticket_replay.h"

namespace leasefs::bench {
namespace {

constexpr const char* kLoadPhase = "load";
constexpr const char* kRecallPhase = "recall";
constexpr const char* kReplayPhase = "replay";
constexpr const char* kRecallSample = "recall_s";
constexpr const char* kRecalledSample = "recalled_count";
constexpr const char* kRevokedSample = "revoked_count";
constexpr const char* kReplayedSample = "replayed_request_count";
constexpr Duration kRecallWarmUpDuration = 500ms;

class RecallProgram {
 public:
  RecallProgram(const Job& job, uint32_t client_count, const RecallOptions& options)
      : options_(options),
        path_(admin::join_path(job.get_directory(), "recalled")),
        region_size_(options.file_size / client_count) {}

  Status run_rank(Rank& rank) {
    return rank.get_role() == RankRole::kController ? run_controller(rank) : run_writer(rank);
  }

 private:
  Status run_controller(Rank& rank) const {
    admin::AdminClient& admin_client = rank.get_target().get_admin_client();
    RETURN_IF_ERROR(admin_client.check_connection());
    RETURN_IF_ERROR(create_sparse_file(rank.get_client(), path_, options_.file_size));
    for (const char* phase : {kUntimedPhase, kLoadPhase, kRecallPhase}) rank.begin_phase(phase);
    std::this_thread::sleep_for(kRecallWarmUpDuration);

    pb::Recall::Request request;
    *request.mutable_location() = client::make_location(path_);
    const Stopwatch recall_time;
    ASSIGN_OR_RETURN(const auto reply, admin_client.call<pb::Recall>(request));
    rank.record_sample(kRecallSample, recall_time.get_seconds());
    rank.record_sample(kRecalledSample, reply.recalled_count());
    rank.record_sample(kRevokedSample, reply.revoked_count());

    for (const char* phase : {kReplayPhase, kUntimedPhase, kUntimedPhase}) rank.begin_phase(phase);
    ASSIGN_OR_RETURN(const uint64_t size, rank.get_client().get_file_size(path_));
    Verifier(rank).verify_size(path_, size, options_.file_size);
    return rank.get_client().remove_file(path_);
  }

  Status run_writer(Rank& rank) {
    const uint64_t offset = rank.get_index() * region_size_;
    BackgroundWriters load(rank, options_.load, {offset, offset + region_size_});
    rank.begin_phase(kUntimedPhase);
    std::call_once(replayer_flag_, [&] {
      replayer_ = TicketReplayer::create(rank.get_target().get_admin_client(), path_);
    });
    RETURN_IF_ERROR(replayer_);
    RETURN_IF_ERROR(load.open_file(path_));
    RETURN_IF_ERROR(load.write_record(/*should_commit=*/true));

    rank.begin_phase(kLoadPhase);
    const std::string old_ticket = load.get_first_ticket();
    RETURN_IF_ERROR(replayer_->check_admission(old_ticket, rank.get_index()));
    rank.arrive_at_barrier(kRecallPhase);
    rank.arrive_at_barrier(kReplayPhase);
    RETURN_IF_ERROR(load.write_until_released(/*should_commit=*/false));

    for (std::string& violation : replayer_->replay_ticket(old_ticket)) {
      rank.record_mismatch(std::move(violation));
    }
    rank.record_sample(kReplayedSample, replayer_->get_request_count());
    rank.begin_phase(kUntimedPhase);
    RETURN_IF_ERROR(load.write_record(/*should_commit=*/false));
    RETURN_IF_ERROR(load.close_files());
    RETURN_IF_ERROR(load.verify_records());
    rank.begin_phase(kUntimedPhase);
    return {};
  }

  RecallOptions options_;
  std::string path_;
  uint64_t region_size_;
  std::once_flag replayer_flag_;
  Result<TicketReplayer> replayer_;  // Of this worker process.
};

Json summarize_recall(const RunRecord& record) {
  Json summary{{kRecallSample, record.get_samples(kRecallSample).get_max()}};
  for (const char* name : {kRecalledSample, kRevokedSample, kReplayedSample}) {
    summary[name] = static_cast<uint64_t>(record.get_samples(name).get_sum());
  }
  summary["replay_s"] = record.get_first_phase(kReplayPhase).seconds;
  const Distribution records = record.get_first_phase(kReplayPhase).get_samples(kRecordSample);
  summary["write_count"] = records.get_count();
  summary["write_max_s"] = records.get_max();
  return summary;
}

}  // namespace

Result<Json> run_recall_benchmark(const JobOptions& job_options, const RecallOptions& options) {
  if (options.file_size < job_options.client_count) {
    return make_error(ErrorCode::kInvalidArgument, "--file-size {} is too small for {} clients",
                      options.file_size, job_options.client_count);
  }
  ASSIGN_OR_RETURN(
      const auto job,
      Job::join(job_options, {{"benchmark", "recall"}, {"file_size_bytes", options.file_size}}));
  RecallProgram program(*job, job_options.client_count, options);
  return job->run_program([&](Rank& rank) { return program.run_rank(rank); }, summarize_recall);
}

}  // namespace leasefs::bench
