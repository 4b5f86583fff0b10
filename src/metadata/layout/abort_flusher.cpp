#include "metadata/layout/abort_flusher.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kFlushInterval = 100ms;
// A file is flushed after this long without another abort, or after half a lease.
constexpr Duration kQuietPeriod = 200ms;
constexpr size_t kMaxRecordsPerInterval = 100'000;

}  // namespace

AbortFlusher::AbortFlusher(Term& term) : term_(term) {
  term.state.file_ids_with_aborts.visit_ids([this](FileId file_id) { add_file(file_id); });
  term.add_observer([this](const Effects& effects) {
    for (FileId file_id : effects.files_with_new_aborts) add_file(file_id);
  });
  scope_.spawn(run_flushes());
}

void AbortFlusher::add_file(FileId file_id) {
  const LocalTime now = term_.runtime.get_time();
  files_.try_emplace(file_id, PendingFile{.first_abort_time = now}).first->second.last_abort_time =
      now;
}

void AbortFlusher::flush_due_files() {
  const LocalTime now = term_.runtime.get_time();
  size_t record_count = 0;
  for (auto position = files_.begin();
       position != files_.end() && record_count < kMaxRecordsPerInterval;) {
    const auto [file_id, pending] = *position;
    if (now - pending.last_abort_time < kQuietPeriod &&
        now - pending.first_abort_time < term_.options.lease / 2) {
      ++position;
      continue;
    }
    position = files_.erase(position);
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr) continue;
    const uint64_t previous_version = file->stripes[0].version;
    stored::Record record;
    record.add_mutations()->set_flush_aborts(file_id);
    term_.write_record(std::move(record));
    record_count += (file->stripes[0].version - previous_version) * file->stripes.size();
  }
}

Task<> AbortFlusher::run_flushes() {
  while (true) {
    co_await sleep_for(term_.runtime, kFlushInterval);
    flush_due_files();
  }
}

}  // namespace leasefs::metadata
