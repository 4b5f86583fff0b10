#include "bench/background_writers.h"

#include <random>
#include <thread>

namespace leasefs::bench {

Status BackgroundWriters::open_file(const std::string& path) {
  ASSIGN_OR_RETURN(auto handle, rank_.get_client().open_file(path, OpenMode::kReadWrite));
  files_.push_back(
      {{path, files_.size(), content_.get()}, std::move(handle), region_.offset, region_.offset});
  return {};
}

Status BackgroundWriters::write_record(bool should_commit) {
  File& file = files_[(rank_.get_index() + record_count_++) % files_.size()];
  const ByteRange record =
      region_.intersect({file.next_offset, file.next_offset + options_.record_size});
  const Stopwatch record_time;
  RETURN_IF_ERROR(write_range(*file.handle, file.expected, record));
  if (should_commit) RETURN_IF_ERROR(file.handle->sync());
  rank_.record_sample(kRecordSample, record_time.get_seconds());
  file.written_end = std::max(file.written_end, record.end);
  file.next_offset = record.end == region_.end ? region_.offset : record.end;
  return {};
}

Status BackgroundWriters::write_until_released(bool should_commit) {
  std::minstd_rand random(std::random_device{}());
  std::uniform_real_distribution<double> pause_factor(0, 2);
  while (true) {
    std::this_thread::sleep_for(options_.interval * pause_factor(random));
    if (rank_.are_barriers_released()) return {};
    RETURN_IF_ERROR(write_record(should_commit));
  }
}

Status BackgroundWriters::close_files() {
  for (File& file : files_) RETURN_IF_ERROR(std::exchange(file.handle, nullptr)->close());
  return {};
}

Status BackgroundWriters::verify_records() {
  RETURN_IF_ERROR(rank_.connect_new_client());
  Verifier verifier(rank_);
  for (const File& file : files_) {
    const ByteRange records{region_.offset, file.written_end};
    if (!records.is_empty())
      RETURN_IF_ERROR(verifier.verify_closed_file(file.expected, records, {}));
  }
  return {};
}

Status create_sparse_file(FileClient& client, const std::string& path, uint64_t size) {
  ASSIGN_OR_RETURN(const auto handle, client.open_file(path, OpenMode::kCreate));
  RETURN_IF_ERROR(handle->truncate(size));
  return handle->close();
}

}  // namespace leasefs::bench
