#include "metadata/find/access_times.h"

#include <algorithm>

#include "protocol/access_times.h"
#include "protocol/open_request.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kFirstAccessRefreshDelay = 5min;
constexpr Duration kAccessRefreshInterval = 1h;
constexpr Duration kAccessRefreshPause = 1ms;
constexpr size_t kAccessRefreshesPerStep = 256;
// The margin covers the duration of a deferred open, and clock drift.
constexpr Duration kDeferredUsePeriod = kMaxUnreportedOpenPeriod + 1min;
// No use is later than the journaled access time by more than this.
constexpr Duration kMaxAccessTimeLag =
    kAccessTimeResolution + 2 * kAccessRefreshInterval + kDeferredUsePeriod;

// Returns min(`time_ns` + `period`, `limit_ns`). Users can set any `time_ns`.
int64_t extend_use_time(int64_t time_ns, Duration period, int64_t limit_ns) {
  return std::min(time_ns, limit_ns - period.count()) + period.count();
}

}  // namespace

void add_access_time(stored::Record& record, const Term& term, FileId file_id) {
  const Inode* inode = term.state.find_inode(file_id);
  const int64_t due_time_ns = term.runtime.get_wall_time_ns() - kAccessTimeResolution.count();
  if (inode != nullptr && inode->attributes.access_time_ns() <= due_time_ns) {
    record.add_mutations()->set_update_access_time(file_id);
  }
}

void record_access_time(Term& term, FileId file_id) {
  stored::Record record;
  add_access_time(record, term, file_id);
  if (!record.mutations().empty()) term.write_record(std::move(record));
}

AccessTimes::AccessTimes(Term& term, const Grace& grace, const CacheLeases& cache_leases)
    : term_(term), grace_(grace), cache_leases_(cache_leases) {
  term.soft_layouts.set_removal_observer(std::bind_front(&AccessTimes::record_close, this));
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      record_close(removed.file_id, removed.layout_id);
    }
  });
  scope_.spawn(refresh_open_files());
}

LastUse AccessTimes::get_last_use(const Inode& inode) const {
  const stored::Attributes& attributes = inode.attributes;
  const int64_t known_ns = std::max({attributes.access_time_ns(), attributes.modify_time_ns(),
                                     attributes.change_time_ns(), inode.close_time_ns});
  if (!inode.is_regular()) return {known_ns, known_ns};

  const int64_t now_ns = term_.runtime.get_wall_time_ns();
  const LocalTime now = term_.runtime.get_time();
  const std::optional<LocalTime> deferral_end = cache_leases_.get_deferral_end();
  const int64_t deferral_end_ns =
      deferral_end ? now_ns - (now - std::min(now, *deferral_end)).count() : 0;
  int64_t possible_ns = std::max(known_ns, term_.state.settings.access_time_start_ns());
  if (inode.has_had_soft_layout) {
    possible_ns = std::max(
        possible_ns, extend_use_time(inode.close_time_ns, kDeferredUsePeriod, deferral_end_ns));
  }
  if (inode.get_id() < first_file_id_) {
    // The closes of earlier terms are unknown, and so are those before a client has reclaimed.
    const int64_t grace_end_ns = grace_.get_unreclaimed_count() > 0
                                     ? now_ns
                                     : now_ns - (term_.get_age() - grace_.get_duration()).count();
    const int64_t unknown_end_ns =
        std::max(grace_end_ns, extend_use_time(grace_end_ns, kDeferredUsePeriod, deferral_end_ns));
    // A user can lower the access time of an open file, but only together with its change time.
    const int64_t journaled_ns = std::max(attributes.access_time_ns(), attributes.change_time_ns());
    possible_ns =
        std::max(possible_ns, extend_use_time(journaled_ns, kMaxAccessTimeLag, unknown_end_ns));
  }
  return {known_ns, possible_ns};
}

bool AccessTimes::is_open(const File& file) const {
  return !file.layout_ids.empty() || term_.soft_layouts.has_file_layout(file.id);
}

void AccessTimes::record_close(FileId file_id, LayoutId layout_id) {
  if (term_.soft_layouts.remove_unused_mark(layout_id)) return;
  const Inode* inode = term_.state.find_inode(file_id);
  if (inode == nullptr) return;
  inode->close_time_ns = std::max(inode->close_time_ns, term_.runtime.get_wall_time_ns());
  inode->has_had_soft_layout |= is_soft_layout_id(layout_id);
}

Task<> AccessTimes::refresh_open_files() {
  const State& state = term_.state;
  co_await sleep_for(term_.runtime, kFirstAccessRefreshDelay);
  while (true) {
    size_t step_count = 0;
    for (const ClientId client_id : state.get_sorted_client_ids()) {
      const Client* client = state.find_client(client_id);
      if (client == nullptr) continue;
      std::vector<FileId> file_ids;
      for (const Layout* layout : state.prefetch_layouts(client->layout_ids)) {
        if (layout->may_read && !term_.soft_layouts.is_unused(layout->id))
          file_ids.push_back(layout->file_id);
      }
      for (const Layout* layout : term_.soft_layouts.list_client_layouts(client_id)) {
        if (!term_.soft_layouts.is_unused(layout->id)) file_ids.push_back(layout->file_id);
      }
      for (const FileId file_id : file_ids) {
        record_access_time(term_, file_id);
        if (++step_count % kAccessRefreshesPerStep != 0) continue;
        co_await term_.wait_until_durable();
        co_await sleep_for(term_.runtime, kAccessRefreshPause);
      }
    }
    co_await sleep_for(term_.runtime, kAccessRefreshInterval);
  }
}

}  // namespace leasefs::metadata
