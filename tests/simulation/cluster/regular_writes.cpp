#include "simulation/cluster/regular_writes.h"

#include <algorithm>

namespace leasefs::simulation {
namespace {

constexpr uint64_t kRowCount = 32;

}  // namespace

RegularWrites::Run RegularWrites::draw_run() {
  Run run{.origin = random_.draw_integer(0, max_offset_ / 2),
          .row_length = random_.draw_integer(2, std::max<uint64_t>(2, max_offset_ / 128)),
          .rows_per_plane = random_.draw_integer(3, 5),
          .max_pause = random_.draw_value<Duration>({500us, 5ms, 50ms})};
  run.row_stride = run.row_length * random_.draw_integer(1, 2);
  run.plane_gap = run.row_stride * random_.draw_integer(0, 1);
  return run;
}

Task<Status> RegularWrites::write_range(RecordedFile& file, uint64_t offset, uint64_t length) {
  std::string bytes = random_.draw_bytes(length);
  std::ranges::replace(bytes, '\0', '\1');
  return file.write_pieces({{offset, std::move(bytes)}});
}

Task<Status> RegularWrites::write_rows(Node& node, RecordedFile& file) {
  const FileId file_id = file.get_file().get_file_id();
  const auto latest = latest_runs_.find(file_id);
  const bool takes_over = latest != latest_runs_.end() && latest->second.row_index < kRowCount &&
                          random_.draw_boolean(0.3);
  for (Run run = takes_over ? latest->second : draw_run(); run.row_index < kRowCount;) {
    CO_RETURN_IF_ERROR(
        co_await write_range(file, run.get_row_offset(run.row_index), run.row_length));
    ++run.row_index;
    latest_runs_[file_id] = run;
    // A long pause outlasts the stamp lease.
    const Duration max_pause = random_.draw_boolean(0.01) ? 3s : run.max_pause;
    co_await sleep_for(node, random_.draw_duration({0s, max_pause}));
  }
  co_return Status();
}

Task<Status> RegularWrites::overwrite_rows(Node& node, RecordedFile& file) {
  const FileId file_id = file.get_file().get_file_id();
  for (int count = 0; count < 12; ++count) {
    const auto latest = latest_runs_.find(file_id);
    if (latest == latest_runs_.end() || latest->second.row_index == kRowCount) {
      co_await sleep_for(node, random_.draw_duration({0s, 50ms}));
      continue;
    }
    const Run& run = latest->second;
    const uint64_t offset = run.get_row_offset(run.row_index - 1 + random_.draw_integer(0, 3));
    CO_RETURN_IF_ERROR(
        co_await write_range(file, offset, random_.draw_integer(1, 2 * run.row_length)));
  }
  co_return Status();
}

}  // namespace leasefs::simulation
