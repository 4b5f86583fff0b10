// Regular writes, which obtain stamp leases, and other handles' writes to the same bytes just
// before and after them.
#pragma once

#include "simulation/cluster/recorded_file.h"
#include "simulation/simulator.h"

namespace leasefs::simulation {

// Shared by all applications of a run, so that they hit each other's rows within a stamp margin.
class RegularWrites {
 public:
  RegularWrites(Random& random, uint64_t max_offset) : random_(random), max_offset_(max_offset) {}

  // Writes sequentially, with a stride, or rows within planes. It may take over another run's rows.
  Task<Status> write_rows(Node& node, RecordedFile& file);
  // Writes to the previous or next row of the file's latest run, several times.
  Task<Status> overwrite_rows(Node& node, RecordedFile& file);

 private:
  struct Run {
    uint64_t origin = 0;
    uint64_t row_length = 1;
    uint64_t row_stride = 1;
    uint64_t rows_per_plane = 1;
    uint64_t plane_gap = 0;
    uint64_t row_index = 0;  // Of the next row.
    Duration max_pause{};

    [[nodiscard]] uint64_t get_row_offset(uint64_t index) const {
      return origin + index * row_stride + index / rows_per_plane * plane_gap;
    }
  };

  Run draw_run();
  Task<Status> write_range(RecordedFile& file, uint64_t offset, uint64_t length);

  Random& random_;
  uint64_t max_offset_;
  std::map<FileId, Run> latest_runs_;
};

}  // namespace leasefs::simulation
