#include "metadata/placement/file_scan.h"

namespace leasefs::metadata {
namespace {

constexpr SizeLimit kStripesPerStep{"stripes_per_scan_step", 32'768};
constexpr size_t kStripesPerFile = 8;  // The cost of a file beyond that of its stripes.
constexpr Duration kPauseDuration = 1ms;

}  // namespace

size_t count_planned_stripes(const File& file) {
  if (file.is_restored || !file.writer_ids.empty()) return file.stripes.size();
  return file.stripes.get_entries().size() + file.placement.stripes.get_explicit_stripes().size();
}

bool ScanPacer::count_file(const File& file) {
  stripe_count_ += kStripesPerFile + count_planned_stripes(file);
  return stripe_count_ >= runtime_.get_size_limit(kStripesPerStep);
}

Task<> ScanPacer::pause_scan() {
  stripe_count_ = 0;
  co_await sleep_for(runtime_, kPauseDuration);
}

Task<> scan_files(const Term& term, std::function<bool(const File&)> visit) {
  ScanPacer pacer(term.runtime);
  const auto& files = term.state.files;
  for (auto position = files.begin(); position != files.end();) {
    const File& file = position++->second;
    if (!visit(file)) break;
    if (!pacer.count_file(file)) continue;
    const FileId last_id = file.id;
    co_await pacer.pause_scan();
    position = files.upper_bound(last_id);
  }
}

}  // namespace leasefs::metadata
