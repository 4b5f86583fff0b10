#include "bench/history.h"

#include <thread>

#include "bench/verifier.h"

namespace leasefs::bench {
namespace {

constexpr const char* kAppendPhase = "append";
constexpr const char* kHeaderPhase = "header";
constexpr const char* kFollowSample = "follow_s";
constexpr Duration kFollowInterval = 5ms;

// The header of the file: the number of complete records.
using RecordCount = uint32_t;

Status write_header(FileHandle& handle, RecordCount count) {
  const client::WritePiece piece{0, {reinterpret_cast<const char*>(&count), sizeof(count)}};
  RETURN_IF_ERROR(handle.write({&piece, 1}));
  return handle.sync();
}

Result<RecordCount> read_header(FileHandle& handle) {
  RecordCount count = 0;
  const client::ReadPiece piece{0, {reinterpret_cast<char*>(&count), sizeof(count)}};
  RETURN_IF_ERROR(handle.read({&piece, 1}));
  return count;
}

class HistoryProgram {
 public:
  HistoryProgram(const Job& job, uint32_t writer_count, const HistoryOptions& options)
      : options_(options),
        path_(admin::join_path(job.get_directory(), "history")),
        writer_count_(writer_count) {}

  Status run_rank(Rank& rank) const {
    const auto content = rank.get_content(0);
    const ExpectedFile file{path_, 0, content.get()};
    const bool is_controller = rank.get_role() == RankRole::kController;
    if (is_controller) RETURN_IF_ERROR(create_file(rank.get_client()));
    rank.begin_phase(kUntimedPhase);
    if (rank.get_role() == RankRole::kWriter) {
      RETURN_IF_ERROR(append_records(rank, file));
    } else {
      for (uint32_t index = 0; index < options_.record_count; ++index) {
        rank.arrive_at_barrier(kAppendPhase);
        rank.arrive_at_barrier(kHeaderPhase);
      }
      rank.arrive_at_barrier(kUntimedPhase);
      // The controller verifies the finished file, so that a run needs no readers.
      if (is_controller) rank.wait_for_barriers();
      RETURN_IF_ERROR(follow_file(rank, file));
    }
    rank.begin_phase(kUntimedPhase);
    if (!is_controller) return {};
    ASSIGN_OR_RETURN(const uint64_t size, rank.get_client().get_file_size(path_));
    Verifier(rank).verify_size(path_, size, get_record_offset(options_.record_count));
    return rank.get_client().remove_file(path_);
  }

 private:
  [[nodiscard]] uint64_t get_record_offset(uint64_t index) const {
    return sizeof(RecordCount) + index * options_.record_size;
  }

  Status create_file(FileClient& client) const {
    ASSIGN_OR_RETURN(const auto handle, client.open_file(path_, OpenMode::kCreate));
    RETURN_IF_ERROR(write_header(*handle, 0));
    return handle->close();
  }

  Status append_records(Rank& rank, const ExpectedFile& file) const {
    ASSIGN_OR_RETURN(const auto handle, rank.get_client().open_file(path_, OpenMode::kWrite));
    const uint64_t slice_offset = options_.record_size * rank.get_index() / writer_count_;
    const uint64_t slice_end = options_.record_size * (rank.get_index() + 1) / writer_count_;
    for (uint32_t index = 0; index < options_.record_count; ++index) {
      rank.begin_phase(kAppendPhase);
      const uint64_t offset = get_record_offset(index);
      RETURN_IF_ERROR(write_range(*handle, file, {offset + slice_offset, offset + slice_end}));
      RETURN_IF_ERROR(handle->sync());
      rank.begin_phase(kHeaderPhase);
      if (rank.get_index() == 0) RETURN_IF_ERROR(write_header(*handle, index + 1));
    }
    rank.begin_phase(kUntimedPhase);
    return handle->close();
  }

  // Opens the file again and again, and verifies the records that the header has announced since.
  Status follow_file(Rank& rank, const ExpectedFile& file) const {
    Verifier verifier(rank);
    for (RecordCount seen_count = 0; seen_count < options_.record_count;) {
      std::this_thread::sleep_for(kFollowInterval);
      const RecordCount min_count =
          rank.are_barriers_released() ? options_.record_count : seen_count;
      const Stopwatch follow_time;
      ASSIGN_OR_RETURN(const auto handle, rank.get_client().open_file(path_, OpenMode::kRead));
      ASSIGN_OR_RETURN(const RecordCount count, read_header(*handle));
      if (count < min_count || count > options_.record_count) {
        rank.record_mismatch(fmt::format("{}: the header has {} records, expected {} to {}", path_,
                                         count, min_count, options_.record_count));
        return handle->close();
      }
      // The header may be newer than the size at open, so the records need a later open.
      RETURN_IF_ERROR(handle->close());
      if (count == seen_count) continue;
      RETURN_IF_ERROR(verifier.verify_closed_file(
          file, {get_record_offset(seen_count), get_record_offset(count)}, {}));
      if (rank.get_role() == RankRole::kReader) {
        rank.record_sample(kFollowSample, follow_time.get_seconds());
      }
      seen_count = count;
    }
    return {};
  }

  HistoryOptions options_;
  std::string path_;
  uint32_t writer_count_;
};

Json summarize_run(const RunRecord& record, const HistoryOptions& options) {
  const auto appends = record.find_phases(kAppendPhase);
  const auto headers = record.find_phases(kHeaderPhase);
  std::vector<double> seconds(appends.size());
  for (size_t index = 0; index < seconds.size(); ++index) {
    seconds[index] = appends[index]->seconds + headers[index]->seconds;
  }
  const Distribution records(std::move(seconds));
  const Distribution follows = record.get_samples(kFollowSample);
  return {{"records_per_s", records.get_count() / records.get_sum()},
          {"write_mib_s",
           compute_mib_per_second(options.record_count * options.record_size, records.get_sum())},
          {"record_p50_s", records.get_percentile(50)},
          {"record_p99_s", records.get_percentile(99)},
          {"reader_read_count", follows.get_count()},
          {"reader_p50_s", follows.get_percentile(50)},
          {"reader_p99_s", follows.get_percentile(99)}};
}

}  // namespace

Result<Json> run_history_benchmark(const JobOptions& job_options, const HistoryOptions& options) {
  const Json workload{{"benchmark", "history"},
                      {"records", options.record_count},
                      {"record_size", options.record_size}};
  ASSIGN_OR_RETURN(const auto job, Job::join(job_options, workload));
  const HistoryProgram program(*job, job_options.client_count, options);
  return job->run_program([&](Rank& rank) { return program.run_rank(rank); },
                          [&](const RunRecord& record) { return summarize_run(record, options); });
}

}  // namespace leasefs::bench
