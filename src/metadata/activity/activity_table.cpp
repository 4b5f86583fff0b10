#include "metadata/activity/activity_table.h"

#include <algorithm>
#include <tuple>

namespace leasefs::metadata {
namespace {

constexpr std::array<const char*, kCallKindCount> kKindNames = {"write", "read", "commit",
                                                                "metadata"};

}  // namespace

ActivityTable::~ActivityTable() {
  for (auto& [name, row] : rows_) remove_series(row);
}

void ActivityTable::add_calls(std::string& name, const std::string& user_id,
                              const pb::ActivityReport::Entry& entry, LocalTime now) {
  if (rows_.size() >= kMaxRowCount && !rows_.contains(name)) name = kOverflowName;
  Row& row = rows_[name];
  row.user_id = user_id;
  row.update_time = now;
  double entry_seconds = 0;
  for (size_t kind = 0; kind < kCallKindCount; ++kind) {
    const pb::CallTotals& calls = entry.calls(static_cast<int>(kind));
    const double seconds = static_cast<double>(calls.duration_ns()) / std::nano::den;
    row.totals[kind].call_count += calls.call_count();
    row.totals[kind].byte_count += calls.byte_count();
    row.totals[kind].seconds += seconds;
    entry_seconds += seconds;
  }
  row.recent_seconds.add_value(entry_seconds, now);
}

void ActivityTable::remove_idle_rows(LocalTime now) {
  for (auto position = rows_.begin(); position != rows_.end();) {
    const auto current = position++;
    if (now - current->second.update_time < kIdleRowRetention) continue;
    remove_series(current->second);
    rows_.erase(current);
  }
}

void ActivityTable::update_metrics(LocalTime now) {
  std::vector<std::tuple<double, const std::string*, Row*>> ranking;
  ranking.reserve(rows_.size());
  for (auto& [name, row] : rows_) {
    // The weight keeps similar rows, such as the machines of one job, from replacing each other.
    const double weight = row.series.empty() ? 1 : 2;
    ranking.emplace_back(weight * row.recent_seconds.get_sum(now), &name, &row);
  }
  const size_t exported_count = std::min(ranking.size(), kMaxExportedRowCount);
  std::ranges::nth_element(ranking, ranking.begin() + static_cast<ptrdiff_t>(exported_count),
                           std::greater(), [](const auto& rank) { return std::get<0>(rank); });
  for (size_t index = 0; index < ranking.size(); ++index) {
    const auto& [seconds, name, row] = ranking[index];
    index < exported_count ? export_row(*name, *row) : remove_series(*row);
  }
}

void ActivityTable::export_row(const std::string& name, Row& row) const {
  if (row.series.empty()) {
    for (const pb::CallKind kind :
         {pb::CALL_WRITE, pb::CALL_READ, pb::CALL_COMMIT, pb::CALL_METADATA}) {
      const prometheus::Labels labels{{families_.label_name, name}, {"kind", kKindNames[kind]}};
      for (auto* family : {&families_.calls, &families_.call_seconds, &families_.bytes}) {
        if (family == &families_.bytes && kind != pb::CALL_WRITE && kind != pb::CALL_READ) continue;
        row.series.push_back({family, &family->Add(labels), kind});
      }
    }
  }
  for (const auto& [family, counter, kind] : row.series) {
    const Totals& totals = row.totals[kind];
    const uint64_t count = family == &families_.calls ? totals.call_count : totals.byte_count;
    const double value =
        family == &families_.call_seconds ? totals.seconds : static_cast<double>(count);
    counter->Increment(value - counter->Value());
  }
}

void ActivityTable::remove_series(Row& row) {
  for (const Series& series : std::exchange(row.series, {})) series.family->Remove(series.counter);
}

}  // namespace leasefs::metadata
