#include "metadata/layout/open_pacer.h"

#include <utility>

namespace leasefs::metadata {
namespace {

// About one journal append of a busy server, so that the limit costs no throughput.
constexpr SizeLimit kRunningOpenCount{"running_opens", 256};
// Files with fewer writers and running OPENs than this fraction of the limit never wait.
constexpr size_t kRunningOpensPerSharedFileWriter = 4;
// An OPEN this soon after the client's previous one continues its series. So does any OPEN while
// others are waiting: on an overloaded network, a client would otherwise wait once for each file.
constexpr Duration kSeriesGap = 2s;
// Neither blocked OPENs nor an endless series of them can stop the queue.
constexpr Duration kMaxAdmissionInterval = 2ms;

}  // namespace

OpenPacer::Admission::~Admission() {
  if (file_id_ != 0) pacer_.finish_open(file_id_);
}

Task<bool> OpenPacer::Admission::try_admit(const File& file) {
  if (file_id_ != 0) co_return true;
  const FileId file_id = file.id;
  const bool must_wait = pacer_.must_wait(client_id_, file);
  if (must_wait) co_await pacer_.wait_for_turn();
  file_id_ = file_id;
  pacer_.start_open(client_id_, file_id);
  co_return !must_wait;
}

void OpenPacer::Admission::extend_until_durable() {
  if (file_id_ == 0) return;
  pacer_.term_.run_when_durable(
      [&pacer = pacer_, file_id = std::exchange(file_id_, 0)] { pacer.finish_open(file_id); });
}

bool OpenPacer::must_wait(ClientId client_id, const File& file) const {
  const size_t limit = term_.runtime.get_size_limit(kRunningOpenCount);
  if (running_count_ < limit || start_times_.contains(client_id)) return false;
  const auto running = running_counts_.find(file.id);
  return file.writer_ids.size() + (running != running_counts_.end() ? running->second : 0) >=
         limit / kRunningOpensPerSharedFileWriter;
}

Task<> OpenPacer::wait_for_turn() {
  ++waiting_count_;
  if (scope_.get_task_count() == 0) scope_.spawn(admit_at_minimum_rate());
  co_await turn_available_.wait();
  --waiting_count_;
}

void OpenPacer::start_open(ClientId client_id, FileId file_id) {
  ++running_count_;
  ++running_counts_[file_id];
  const LocalTime now = term_.runtime.get_time();
  start_times_[client_id] = now;
  if (now < next_pruning_time_ || waiting_count_ > 0) return;
  next_pruning_time_ = now + kSeriesGap;
  std::erase_if(start_times_, [&](const auto& entry) { return now - entry.second >= kSeriesGap; });
}

void OpenPacer::finish_open(FileId file_id) {
  if (--running_counts_.at(file_id) == 0) running_counts_.erase(file_id);
  if (--running_count_ < term_.runtime.get_size_limit(kRunningOpenCount)) {
    turn_available_.notify_one();
  }
}

Task<> OpenPacer::admit_at_minimum_rate() {
  while (waiting_count_ > 0) {
    co_await sleep_for(term_.runtime, kMaxAdmissionInterval);
    turn_available_.notify_one();
  }
}

}  // namespace leasefs::metadata
