#include "bench/checkpoint_files.h"

#include <algorithm>
#include <random>
#include <thread>

#include "admin/stored_size.h"
#include "bench/call_times.h"

namespace leasefs::bench {
namespace {

constexpr const char* kTemporarySuffix = ".tmp";
constexpr ByteRange kHeader{0, CheckpointFiles::kHeaderSize};
// The read buffers of all ranks of a process.
constexpr uint64_t kProcessReadBufferSize = 64 * kMiB;
constexpr size_t kAnalysisRegionCount = 1024;
constexpr double kAnalysisSkew = 0.99;

// Visits the ranges of `rank` in groups of `ranges_per_call`.
Status visit_calls(const AccessPattern& pattern, uint32_t rank, uint32_t ranges_per_call,
                   absl::FunctionRef<Status(std::span<const ByteRange>)> visit) {
  std::vector<ByteRange> ranges;
  RETURN_IF_ERROR(pattern.visit_ranges(rank, [&](ByteRange range) -> Status {
    ranges.push_back(range);
    if (ranges.size() < ranges_per_call) return {};
    RETURN_IF_ERROR(visit(ranges));
    ranges.clear();
    return {};
  }));
  return ranges.empty() ? Status() : visit(ranges);
}

}  // namespace

CheckpointFiles::CheckpointFiles(const Job& job, uint32_t writer_count,
                                 const CheckpointOptions& options)
    : options_(options),
      directory_(job.get_directory()),
      seed_(job.get_seed()),
      writer_count_(writer_count),
      first_local_rank_(job.get_first_local_rank()) {
  const uint64_t read_size =
      options.read_pattern == PatternKind::kStrided
          ? options.record_size
          : std::clamp(kProcessReadBufferSize / job.get_clients_per_process(), kMiB, 4 * kMiB);
  for (uint32_t index = 0; index < options.file_count; ++index) {
    const uint64_t size = (options.size + index) / options.file_count;
    const ByteRange body{kHeaderSize, size};
    files_.push_back(
        {size,
         create_access_pattern(
             {options.pattern, body, writer_count, options.record_size, options.skew, seed_}),
         create_access_pattern({options.read_pattern, body, writer_count, read_size})});
  }
}

Result<CheckpointFiles::OwnedHandles> CheckpointFiles::create_files(const View& view) const {
  OwnedHandles handles;
  for (uint32_t index = view.rank.get_index(); index < files_.size(); index += writer_count_) {
    ExpectedFile provisional = get_expected_file(view, index);
    provisional.file_index += files_.size();
    ASSIGN_OR_RETURN(auto handle, view.rank.get_client().open_file(
                                      provisional.path + kTemporarySuffix, OpenMode::kCreate));
    if (options_.pattern == PatternKind::kGrid || options_.pattern == PatternKind::kMesh) {
      RETURN_IF_ERROR(handle->truncate(files_[index].size));
    }
    RETURN_IF_ERROR(write_range(*handle, provisional, kHeader));
    handles[index] = std::move(handle);
  }
  return handles;
}

Status CheckpointFiles::write_bodies(const View& view, const OwnedHandles& owned_handles) const {
  Rank& rank = view.rank;
  const Stopwatch total_time;
  Stopwatch step_time;
  OwnedHandles handles;
  for (uint32_t index = 0; index < files_.size(); ++index) {
    if (owned_handles.contains(index)) continue;
    const std::string path = get_path(view.generation, index) + kTemporarySuffix;
    const Stopwatch call_time;
    ASSIGN_OR_RETURN(handles[index], rank.get_client().open_file(path, OpenMode::kWrite));
    rank.record_sample(kOpenCallSample, call_time.get_seconds());
  }
  rank.record_sample(kOpenSample, step_time.take_seconds());

  uint64_t total_byte_count = kHeaderSize * owned_handles.size();
  for (uint32_t index = 0; index < files_.size(); ++index) {
    FileHandle& handle = *(handles.contains(index) ? handles : owned_handles).at(index);
    ASSIGN_OR_RETURN(const uint64_t byte_count, write_body(view, index, handle));
    total_byte_count += byte_count;
  }
  rank.record_sample(kWriteSample, step_time.take_seconds());

  for (const auto& [index, handle] : handles) {
    const Stopwatch call_time;
    RETURN_IF_ERROR(handle->close());
    rank.record_sample(kCloseCallSample, call_time.get_seconds());
  }
  for (const auto& [index, handle] : owned_handles) RETURN_IF_ERROR(handle->sync());
  rank.record_sample(kCloseSample, step_time.take_seconds());
  rank.record_sample(kClientSample, total_time.get_seconds());
  rank.record_sample(kBytesSample, total_byte_count);
  rank.record_sample(kMachineSample, first_local_rank_);
  return {};
}

Status CheckpointFiles::publish_files(const View& view, const OwnedHandles& owned_handles) const {
  for (const auto& [index, handle] : owned_handles) {
    const ExpectedFile file = get_expected_file(view, index);
    RETURN_IF_ERROR(write_range(*handle, file, kHeader));
    RETURN_IF_ERROR(handle->close());
    RETURN_IF_ERROR(view.rank.get_client().rename_file(file.path + kTemporarySuffix, file.path));
  }
  return {};
}

Status CheckpointFiles::verify_files(const View& view) const {
  Verifier verifier(view.rank);
  for (uint32_t index = 0; index < files_.size(); ++index) {
    RETURN_IF_ERROR(verify_file(view, index, verifier));
  }
  return {};
}

Status CheckpointFiles::run_analysis_reads(const View& view) const {
  Rank& rank = view.rank;
  const uint32_t handle_count = options_.reopens_for_analysis ? 0 : files_.size();
  std::vector<std::unique_ptr<FileHandle>> handles(handle_count);
  for (uint32_t index = 0; index < handle_count; ++index) {
    ASSIGN_OR_RETURN(handles[index], rank.get_client().open_file(get_path(view.generation, index),
                                                                 OpenMode::kRead));
  }
  const auto weights = compute_zipf_weights(kAnalysisRegionCount, kAnalysisSkew, seed_);
  std::piecewise_constant_distribution<double> position(
      weights.size(), 0, 1, [&](double middle) { return weights[middle * weights.size()]; });
  std::mt19937_64 random(std::random_device{}());
  Verifier verifier(rank);
  do {
    const double file_position = position(random) * files_.size();
    const auto index = std::min<uint32_t>(file_position, files_.size() - 1);
    const uint64_t length = std::min(options_.analysis_read_size, files_[index].size);
    const auto offset =
        static_cast<uint64_t>((file_position - index) * (files_[index].size - length));
    const Stopwatch read_time;
    const ExpectedFile file = get_expected_file(view, index);
    const ByteRange range{offset, offset + length};
    RETURN_IF_ERROR(handles.empty() ? verifier.verify_closed_file(file, range, {})
                                    : verifier.verify_range(*handles[index], file, range));
    rank.record_sample(kAnalysisReadSample, read_time.get_seconds());
    std::this_thread::sleep_for(options_.analysis_read_interval);
  } while (!rank.are_barriers_released());
  for (const auto& handle : handles) RETURN_IF_ERROR(handle->close());
  return {};
}

Result<uint64_t> CheckpointFiles::read_stored_bytes(Rank& rank, uint32_t generation) const {
  RETURN_IF_ERROR(rank.get_target().load_configuration());
  ASSIGN_OR_RETURN(auto reader,
                   admin::StoredSizeReader::create(rank.get_target().get_admin_client()));
  uint64_t total_bytes = 0;
  for (uint32_t index = 0; index < files_.size(); ++index) {
    ASSIGN_OR_RETURN(const FileStatus status,
                     rank.get_client().get_file_status(get_path(generation, index)));
    ASSIGN_OR_RETURN(const uint64_t byte_count, reader.read_stored_bytes(status.file_id));
    total_bytes += byte_count;
  }
  return total_bytes;
}

Status CheckpointFiles::remove_files(FileClient& client, uint32_t generation) const {
  for (uint32_t index = 0; index < files_.size(); ++index) {
    RETURN_IF_ERROR(client.remove_file(get_path(generation, index)));
  }
  return {};
}

std::string CheckpointFiles::get_path(uint32_t generation, uint32_t file_index) const {
  return admin::join_path(directory_, fmt::format("checkpoint-{}.{}", generation, file_index));
}

ExpectedFile CheckpointFiles::get_expected_file(const View& view, uint32_t file_index) const {
  return {get_path(view.generation, file_index), file_index, view.content.get(),
          files_[file_index].write_pattern.get()};
}

Result<uint64_t> CheckpointFiles::write_body(const View& view, uint32_t file_index,
                                             FileHandle& handle) const {
  uint64_t total_byte_count = 0;
  std::vector<client::WritePiece> pieces;
  CallSampler sampler(seed_ + view.rank.get_index() * files_.size() + file_index);
  const auto write_call = [&](std::span<const ByteRange> ranges) -> Status {
    uint64_t byte_count = 0;
    pieces.clear();
    for (const ByteRange range : ranges) {
      pieces.push_back({range.offset, view.content->get_bytes(file_index, range)});
      byte_count += range.end - range.offset;
    }
    RETURN_IF_ERROR(sampler.run_call([&] { return handle.write(pieces); }));
    view.rank.add_progress(byte_count);
    total_byte_count += byte_count;
    return {};
  };
  RETURN_IF_ERROR(visit_calls(*files_[file_index].write_pattern, view.rank.get_index(),
                              options_.records_per_call, write_call));
  for (const double seconds : sampler.get_durations()) {
    view.rank.record_sample(kWriteCallSample, seconds);
  }
  return total_byte_count;
}

Status CheckpointFiles::verify_file(const View& view, uint32_t file_index,
                                    Verifier& verifier) const {
  const ExpectedFile file = get_expected_file(view, file_index);
  ASSIGN_OR_RETURN(const auto handle, view.rank.get_client().open_file(file.path, OpenMode::kRead));
  ASSIGN_OR_RETURN(const uint64_t size, handle->get_size());
  verifier.verify_size(file.path, size, files_[file_index].size);
  RETURN_IF_ERROR(verifier.verify_range(*handle, file, kHeader));
  const bool is_strided = options_.read_pattern == PatternKind::kStrided;
  RETURN_IF_ERROR(visit_calls(*files_[file_index].read_pattern, view.rank.get_index(),
                              is_strided ? options_.records_per_call : 1,
                              [&](std::span<const ByteRange> ranges) {
                                return verifier.verify_ranges(*handle, file, ranges);
                              }));
  return handle->close();
}

}  // namespace leasefs::bench
