#include "data/log/payload_reader.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "common/checksum.h"
#include "data/log/stored_parts.h"
#include "protocol/compression/block_codec.h"

namespace leasefs::data {
namespace {

// Reading across a gap of this size costs less than another disk operation.
constexpr uint64_t kMaxCoalescedGap = 8 * kKiB;
constexpr uint64_t kMaxCoalescedSize = 2 * kMiB;
// Bounds on the disk reads of one plan that run at a time.
constexpr size_t kMaxRunningReadCount = 256;
constexpr uint64_t kMaxRunningReadBytes = 16 * kMiB;
// Disk reads of at most this many bytes together do not queue behind larger ones for memory.
constexpr uint64_t kMaxUnbudgetedReadBytes = 256 * kKiB;
// Parts of this mean length or more are returned without a copy.
constexpr uint64_t kMinUncopiedPartLength = 16 * kKiB;
// Decompressing a byte takes about as long as verifying and copying this many.
constexpr uint64_t kWorkBytesPerDecompressedByte = 4;
// After this many consecutive unreadable blocks, the rest of a failed read counts as unreadable.
constexpr size_t kMaxSalvageErrors = 16;

// Returns the log range of the whole chunks that contain `part`.
ByteRange get_chunk_range(const StoredPart& part) {
  const StoredPayload& payload = *part.payload;
  const uint64_t start = part.stored_offset / kChecksumChunkSize * kChecksumChunkSize;
  const uint64_t end = round_up(part.stored_offset + part.stored_length, kChecksumChunkSize);
  return {payload.position + start, payload.position + std::min<uint64_t>(end, payload.size)};
}

// One disk read, which covers the parts from `first_part` to before `end_part`.
struct DiskRead {
  SegmentPointer segment;  // Null for lost bytes.
  ByteRange range;
  size_t first_part = 0;
  size_t end_part = 0;
  Buffer bytes;  // Shorter than `range` at the end of the file.
  bool has_error = false;
};

// The state of one plan. Parallel work shares its ownership.
class PlanExecution {
 public:
  explicit PlanExecution(StoredParts stored)
      : size_(stored.output_size), parts_(std::move(stored.parts)) {
    outcome_.data.pieces = std::move(stored.pieces);
    std::ranges::sort(parts_, {}, [](const StoredPart& part) { return part.get_position(); });
    uint64_t filled_size = 0;
    bool has_blocks = false;
    for (const StoredPart& part : parts_) {
      filled_size += part.get_output_length();
      has_blocks |= part.block_size > 0;
    }
    has_holes_ = filled_size < size_;
    if (has_holes_ || has_blocks || size_ < parts_.size() * kMinUncopiedPartLength) {
      output_ = Buffer::allocate(size_);
    }
  }

  [[nodiscard]] bool has_unread_parts() const { return next_part_ < parts_.size(); }

  // Replaces the reads with the next ones.
  std::vector<DiskRead>& plan_reads() {
    reads_.clear();
    buffer_bytes_ = decompressed_bytes_ = 0;
    while (has_unread_parts() && reads_.size() < kMaxRunningReadCount &&
           buffer_bytes_ < kMaxRunningReadBytes) {
      const DiskRead& read = reads_.emplace_back(plan_read());
      buffer_bytes_ += round_up(read.range.end - read.range.offset, kBlockSize);
    }
    return reads_;
  }
  // The memory that the planned reads need.
  [[nodiscard]] uint64_t get_buffer_bytes() const { return buffer_bytes_; }
  [[nodiscard]] uint64_t get_decompressed_bytes() const { return decompressed_bytes_; }

  // Verifies and collects the bytes of the reads; after the last ones, completes the outcome.
  void process_reads() {
    if (std::exchange(has_holes_, false)) std::memset(output_.data(), 0, size_);
    for (const DiskRead& read : reads_) {
      outcome_.has_read_error |= read.has_error;
      for (size_t i = read.first_part; i < read.end_part; ++i) {
        verify_chunks(parts_[i], read);
        if (get_chunk_range(parts_[i]).offset >= corrupt_end_) collect_part(parts_[i], read);
      }
    }
    if (!has_unread_parts() && outcome_.corrupt_chunks.empty()) complete_outcome();
  }

  ReadOutcome take_outcome() { return std::move(outcome_); }

 private:
  [[nodiscard]] bool starts_block(size_t index) const {
    return index == 0 || parts_[index].get_position() != parts_[index - 1].get_position();
  }

  DiskRead plan_read() {
    DiskRead read{.segment = parts_[next_part_].payload->segment,
                  .range = get_chunk_range(parts_[next_part_]),
                  .first_part = next_part_};
    for (++next_part_; has_unread_parts(); ++next_part_) {
      const ByteRange range = get_chunk_range(parts_[next_part_]);
      if (parts_[next_part_].payload->segment != read.segment ||
          range.offset > read.range.end + kMaxCoalescedGap ||
          range.end > read.range.offset + kMaxCoalescedSize) {
        break;
      }
      read.range = read.range.get_hull(range);
    }
    read.end_part = next_part_;
    for (size_t i = read.first_part; i < read.end_part; ++i) {
      if (starts_block(i)) decompressed_bytes_ += parts_[i].block_size;
    }
    return read;
  }

  void verify_chunks(const StoredPart& part, const DiskRead& read) {
    const ByteRange range = get_chunk_range(part);
    const std::string_view bytes = read.bytes.get_view();
    // A chunk that an earlier part shares is verified once per disk read.
    if (&part == &parts_[read.first_part]) verified_end_ = 0;
    for (uint64_t position = std::max(range.offset, verified_end_); position < range.end;
         position += kChecksumChunkSize) {
      const size_t offset = position - read.range.offset;
      const size_t length = std::min(kChecksumChunkSize, range.end - position);
      const size_t chunk_index = (position - part.payload->position) / kChecksumChunkSize;
      if (position == StoredPayload::kLostPosition || offset + length > bytes.size() ||
          compute_crc32c(bytes.substr(offset, length)) !=
              part.payload->chunk_checksums[chunk_index]) {
        outcome_.corrupt_chunks.push_back(position);
        corrupt_end_ = std::max(corrupt_end_, position + length);
      }
    }
    verified_end_ = std::max(verified_end_, range.end);
  }

  void collect_part(const StoredPart& part, const DiskRead& read) {
    const size_t offset = part.get_position() - read.range.offset;
    std::string_view bytes = read.bytes.get_view().substr(offset, part.stored_length);
    if (part.block_size > 0 && !load_block(part, bytes)) return;
    if (part.slice_length > 0) bytes = {block_.data() + part.slice_offset, part.slice_length};
    if (output_.empty()) {
      slices_.emplace_back(part.output_offset, read.bytes.get_slice(offset, bytes.size()));
    } else {
      bytes.copy(output_.data() + part.output_offset, bytes.size());
    }
  }

  // Returns true if block_ holds the original bytes of the block of `part`.
  bool load_block(const StoredPart& part, std::string_view stored) {
    if (std::exchange(block_position_, part.get_position()) != part.get_position()) {
      block_.resize(part.block_size);
      is_block_valid_ = decompress_block(stored, block_).has_value();
      if (!is_block_valid_) outcome_.corrupt_chunks.push_back(get_invalid_block_position(part));
    }
    return is_block_valid_;
  }

  void complete_outcome() {
    ChecksummedData& data = outcome_.data;
    if (!output_.empty()) data.buffers.push_back(output_);
    std::ranges::sort(slices_, {}, &std::pair<uint64_t, Buffer>::first);
    for (auto& [output_offset, slice] : slices_) data.buffers.push_back(std::move(slice));
    if (!reuse_stored_checksums()) data.chunk_checksums = compute_chunk_checksums(data.buffers);
  }

  // Succeeds if the output is a run of whole chunks of one payload.
  bool reuse_stored_checksums() {
    if (parts_.size() != 1) return false;
    const StoredPart& part = parts_.front();
    if (part.slice_length > 0 || part.stored_length != size_ ||
        get_chunk_range(part) != ByteRange{part.get_position(), part.get_position() + size_}) {
      return false;
    }
    const auto first =
        part.payload->chunk_checksums.begin() + part.stored_offset / kChecksumChunkSize;
    outcome_.data.chunk_checksums.assign(
        first, first + round_up(size_, kChecksumChunkSize) / kChecksumChunkSize);
    return true;
  }

  uint64_t size_;
  std::vector<StoredPart> parts_;  // In log order.
  bool has_holes_ = false;
  size_t next_part_ = 0;
  uint64_t verified_end_ = 0;
  uint64_t corrupt_end_ = 0;  // Of the last chunk that failed its checksum.
  std::vector<DiskRead> reads_;
  uint64_t buffer_bytes_ = 0;
  uint64_t decompressed_bytes_ = 0;
  std::optional<uint64_t> block_position_;
  std::vector<char> block_;
  bool is_block_valid_ = false;
  Buffer output_;                                    // Empty if the parts are not copied.
  std::vector<std::pair<uint64_t, Buffer>> slices_;  // The uncopied parts, with output offsets.
  ReadOutcome outcome_;
};

// Reads the file offsets `range` block by block after a read error, so that a bad sector affects
// only its own chunks. An unreadable block is left as zeros, which the checksums detect.
Task<Buffer> salvage_range(Storage& storage, DiskFile& file, ByteRange range, bool& has_error) {
  Buffer bytes = Buffer::allocate(range.end - range.offset);
  std::memset(bytes.data(), 0, bytes.size());
  size_t error_count = 0;
  for (uint64_t position = range.offset; position < range.end && error_count < kMaxSalvageErrors;) {
    const uint64_t end = std::min(round_up(position + 1, kBlockSize), range.end);
    const Result<Buffer> block =
        co_await storage.await_operation(file.read(position, end - position));
    if (block) block->get_view().copy(bytes.data() + (position - range.offset), block->size());
    error_count = block ? 0 : error_count + 1;
    has_error |= !block;
    position = end;
  }
  co_return bytes;
}

Task<Result<std::shared_ptr<DiskFile>>> open_segment(Storage& storage, SegmentPointer segment,
                                                     ReadSource source) {
  SegmentPool& pool = storage.get_segment_pool();
  if (source == ReadSource::kCache) co_return co_await pool.open_segment(std::move(segment));
  CO_ASSIGN_OR_RETURN(OpenedFile opened, co_await pool.open_uncached(segment->id));
  co_return std::move(opened.file);
}

// Returns the number of bytes read. The bytes of a segment that cannot be opened stay empty.
Task<uint64_t> run_reads(Storage& storage, std::vector<DiskRead>& reads, ReadSource source) {
  struct RunningRead {
    DiskRead& read;
    std::shared_ptr<DiskFile> file;
    ByteRange file_range;
    Future<Result<Buffer>> bytes;
  };
  std::vector<RunningRead> running_reads;
  running_reads.reserve(reads.size());
  const LogSegment* last_segment = nullptr;
  Result<std::shared_ptr<DiskFile>> last_file;
  for (DiskRead& read : reads) {
    if (!read.segment) continue;
    if (std::exchange(last_segment, read.segment.get()) != read.segment.get()) {
      last_file = source == ReadSource::kCache ? read.segment->file : nullptr;
      if (!*last_file) last_file = co_await open_segment(storage, read.segment, source);
      if (!last_file) {
        spdlog::error("cannot read log position {}: {}", read.range.offset,
                      last_file.error().message);
        read.has_error = !has_error(last_file, ErrorCode::kNotFound);
      }
    }
    if (!last_file) continue;
    const uint64_t start = read.segment->id.start;
    const ByteRange range{read.range.offset - start, read.range.end - start};
    running_reads.push_back(
        {read, *last_file, range, (*last_file)->read(range.offset, range.end - range.offset)});
  }
  uint64_t byte_count = 0;
  for (auto& [read, file, file_range, future] : running_reads) {
    Result<Buffer> bytes = co_await storage.await_operation(std::move(future));
    if (bytes) {
      read.bytes = std::move(*bytes);
      byte_count += read.bytes.size();
    } else {
      spdlog::error("cannot read log position {}: {}", read.range.offset, bytes.error().message);
      read.bytes = co_await salvage_range(storage, *file, file_range, read.has_error);
    }
  }
  co_return byte_count;
}

}  // namespace

ByteRange DiskReadPlan::Part::estimate_log_range() const {
  const auto get_position = [this](uint64_t offset) {
    return payload->position + offset * payload->size / payload->get_original_size();
  };
  return {get_position(payload_offset), get_position(payload_offset + length - 1) + 1};
}

void DiskReadPlan::add_part(const PayloadPointer& payload, uint32_t payload_offset,
                            uint32_t length) {
  parts_.push_back({payload, payload_offset, length, size_});
  size_ += length;
}

void DiskReadPlan::add_extents(const StoredExtents& extents) {
  absl::btree_map<BatchId, FragmentRows> fragments;
  for (const StoredExtent& extent : extents) {
    const FragmentPointer& fragment = extent.payload->fragment;
    if (!fragment) {
      add_part(extent.payload, extent.payload_offset, extent.length);
      continue;
    }
    FragmentRows& entry = fragments.try_emplace(fragment->batch_id, extent.payload).first->second;
    if (entry.payload != extent.payload) add_rows(std::exchange(entry, {extent.payload}));
    entry.rows.add_range(
        fragment->find_rows({extent.payload_offset, extent.payload_offset + extent.length}));
  }
  for (const auto& [batch_id, fragment] : fragments) add_rows(fragment);
}

void DiskReadPlan::add_rows(const FragmentRows& fragment) {
  visit_rows(fragment.rows, [&](uint32_t row) {
    add_cell_part(fragment.payload, row, 0, fragment.payload->fragment->get_cell_size(row));
  });
}

void DiskReadPlan::add_cell_part(const PayloadPointer& payload, uint32_t row, uint32_t offset,
                                 uint32_t length) {
  if (length == 0) return;
  const std::optional<uint32_t> cell_offset = payload->fragment->find_cell(row);
  if (!cell_offset) {
    static const auto lost_cell = std::make_shared<const StoredPayload>(
        StoredPayload::kLostPosition, kCellSize, std::vector<uint32_t>(1));
    if (!std::exchange(has_lost_cell_, true)) add_part(lost_cell, 0, length);
  } else if (!parts_.empty() && parts_.back().payload == payload &&
             parts_.back().payload_offset + parts_.back().length == *cell_offset + offset) {
    parts_.back().length += length;
    size_ += length;
  } else {
    add_part(payload, *cell_offset + offset, length);
  }
}

void DiskReadPlan::add_range(const ExtentIndex& index, ByteRange range) {
  for (StoredExtent& extent : index.find_extents(range)) {
    parts_.push_back({std::move(extent.payload), extent.payload_offset, extent.length,
                      size_ + (extent.offset - range.offset)});
  }
  size_ += range.end - range.offset;
}

Task<ReadOutcome> execute_read_plan(Storage& storage, DiskReadPlan plan, OutputForm form,
                                    ReadSource source) {
  const auto execution =
      std::make_shared<PlanExecution>(resolve_stored_parts(std::exchange(plan, {}), form));
  do {
    std::vector<DiskRead>& reads = execution->plan_reads();
    Semaphore::Permit permit;
    if (execution->get_buffer_bytes() > kMaxUnbudgetedReadBytes) {
      permit = co_await storage.get_read_buffer_budget().acquire(execution->get_buffer_bytes());
    }
    uint64_t byte_count = 0;
    if (!reads.empty()) byte_count = co_await run_reads(storage, reads, source);
    byte_count += execution->get_decompressed_bytes() * kWorkBytesPerDecompressedByte;
    co_await storage.run_computation(byte_count, [execution] { execution->process_reads(); });
  } while (execution->has_unread_parts());
  co_return execution->take_outcome();
}

Task<Status> verify_blocks(Storage& storage, Buffer payload, const pb::BlockTable& message) {
  CO_ASSIGN_OR_RETURN(BlockTable blocks, BlockTable::decode(message, payload.size()));
  const uint64_t work_bytes =
      blocks.get_original_size(payload.size()) * kWorkBytesPerDecompressedByte;
  const auto status = std::make_shared<Status>();
  co_await storage.run_computation(work_bytes, [status, payload, blocks = std::move(blocks)] {
    std::vector<char> original;
    for (size_t index = 0; index < blocks.get_block_count() && *status; ++index) {
      const PayloadBlock block = blocks.get_block(index);
      if (!block.is_compressed()) continue;
      original.resize(block.original_size);
      *status = decompress_block(payload.get_view().substr(block.stored_offset, block.stored_size),
                                 original);
    }
  });
  co_return *status;
}

Task<Status> verify_payload(Storage& storage, Buffer payload,
                            absl::Span<const uint32_t> checksums) {
  const auto is_valid = std::make_shared<bool>();
  co_await storage.run_computation(
      payload.size(),
      [is_valid, payload, expected = std::vector(checksums.begin(), checksums.end())] {
        *is_valid = verify_chunk_checksums(payload.get_view(), expected);
      });
  if (*is_valid) co_return Status();
  co_return make_error(ErrorCode::kCorrupt, "checksum mismatch in a received payload of {} bytes",
                       payload.size());
}

}  // namespace leasefs::data
