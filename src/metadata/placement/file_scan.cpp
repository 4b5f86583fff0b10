#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr SizeLimit kStripesPerStep{"stripes_per_scan_step", 32'768};
// The costs of a file beyond that of its stripes.
constexpr size_t kStripesPerFile = 64;
constexpr size_t kStripesPerMove = 1024;
// The cost of planning a stripe, relative to visiting it.
constexpr size_t kPlanningCostFactor = 8;
constexpr Duration kPauseDuration = 1ms;

}  // namespace

size_t count_planned_stripes(const File& file) {
  if (!file.writer_ids.empty()) return file.stripes.size();
  return file.stripes.get_entries().size() + file.placement.stripes.get_explicit_stripes().size();
}

bool ScanPacer::count_file(const File& file) {
  return count_stripes(count_planned_stripes(file));
}

bool ScanPacer::count_stripes(size_t stripe_count) {
  stripe_count_ += kStripesPerFile + stripe_count;
  return stripe_count_ >= runtime_.get_size_limit(kStripesPerStep);
}

bool ScanPacer::count_moved_file(const File& file) {
  return count_stripes(kStripesPerMove + kPlanningCostFactor * count_planned_stripes(file));
}

Task<> ScanPacer::pause_scan() {
  stripe_count_ = 0;
  co_await sleep_for(runtime_, kPauseDuration);
}

}  // namespace leasefs::metadata
