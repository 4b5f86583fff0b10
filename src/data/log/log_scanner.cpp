#include "data/log/log_scanner.h"

#include "data/log/payload_reader.h"

namespace leasefs::data {
namespace {

// After a small group the next ones are read with it; after a large one only a descriptor is.
constexpr uint64_t kMaxSmallGroupSize = 32 * kKiB;
constexpr size_t kSmallGroupReadahead = 256 * kKiB;
constexpr size_t kLargeGroupReadahead = 8 * kKiB;
constexpr size_t kSearchReadahead = 2 * kMiB;

size_t get_readahead_size(const Group& previous) {
  return previous.header.size <= kMaxSmallGroupSize ? kSmallGroupReadahead : kLargeGroupReadahead;
}

}  // namespace

size_t ScannedLog::count_corrupt_regions(uint64_t start_position) const {
  size_t gap_count = 0;
  uint64_t position = start_position;
  for (const Group& group : groups) {
    if (group.header.position < start_position) continue;
    if (group.header.position != position) ++gap_count;
    position = group.header.position + group.header.size;
  }
  return gap_count + (position < end_position ? 1 : 0);
}

Task<Result<Buffer>> LogScanner::read_bytes(uint64_t position, size_t length,
                                            size_t readahead_size) {
  if (position < window_position_ || position + length > window_position_ + window_.size()) {
    const SegmentPointer& segment = find_segment(log_.segments, position);
    if (position >= segment->get_end()) co_return Buffer();
    const uint64_t offset = position - segment->id.start;
    const uint64_t max_length = segment->size - offset;
    CO_ASSIGN_OR_RETURN(const auto file,
                        co_await storage_.get_segment_pool().open_segment(segment));
    Result<Buffer> bytes = co_await storage_.await_operation(
        file->read(offset, std::min(std::max(length, readahead_size), max_length)));
    // The bad sector may be in bytes that are not needed.
    if (!bytes && readahead_size > length) {
      bytes = co_await storage_.await_operation(file->read(offset, std::min(length, max_length)));
    }
    CO_ASSIGN_OR_RETURN(window_, std::move(bytes));
    window_position_ = position;
  }
  const size_t offset = position - window_position_;
  co_return window_.get_slice(offset, std::min(length, window_.size() - offset));
}

Task<Result<Group>> LogScanner::read_group(LogIdentity identity, uint64_t position,
                                           size_t readahead_size) {
  CO_ASSIGN_OR_RETURN(Buffer bytes,
                      co_await read_bytes(position, GroupHeader::kEncodedSize, readahead_size));
  const auto header = decode_group_header(bytes.get_view(), position);
  if (!header || header->identity != identity ||
      header->size > find_segment(log_.segments, position)->get_end() - position) {
    co_return make_error(ErrorCode::kCorrupt, "no group at position {}", position);
  }
  CO_ASSIGN_OR_RETURN(bytes, co_await read_bytes(position + GroupHeader::kEncodedSize,
                                                 header->descriptor_size, readahead_size));
  co_return decode_group(*header, bytes.get_view());
}

Task<Result<uint64_t>> LogScanner::find_group(LogIdentity identity, uint64_t position) {
  while (position < log_.size) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_bytes(position, kSearchReadahead, 0));
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
      const auto header = decode_group_header(bytes.get_view().substr(offset), position + offset);
      if (header && header->identity == identity) co_return position + offset;
    }
    position = bytes.size() == kSearchReadahead ? position + kSearchReadahead
                                                : find_next_start(log_.segments, position);
  }
  co_return log_.size;
}

Task<Result<ScannedLog>> LogScanner::scan_groups(LogHeader header) {
  ScannedLog log;
  uint64_t durable_size = std::max(header.sealed_size, header.replay_position);
  size_t readahead_size = kLargeGroupReadahead;
  for (uint64_t position = header.replay_position; position < log_.size;) {
    Result<Group> group = co_await read_group(header.identity, position, readahead_size);
    if (has_error(group, ErrorCode::kCorrupt)) {
      CO_ASSIGN_OR_RETURN(position, co_await find_group(header.identity, position + kBlockSize));
      continue;
    }
    if (!group) co_return tl::unexpected(group.error());
    durable_size = std::max(durable_size, group->header.durable_size);
    position += group->header.size;
    readahead_size = get_readahead_size(*group);
    log.groups.push_back(std::move(*group));
  }
  CO_RETURN_IF_ERROR(co_await remove_torn_tail(log, durable_size));
  co_return log;
}

Task<Status> LogScanner::verify_groups(ByteRange range) {
  for (size_t readahead_size = kLargeGroupReadahead; !range.is_empty();) {
    CO_ASSIGN_OR_RETURN(const Group group,
                        co_await read_group(log_.header.identity, range.offset, readahead_size));
    for (int i = 0; i < group.descriptor.entries_size(); ++i) {
      if (group.descriptor.entries(i).has_manifest())
        CO_RETURN_IF_ERROR(co_await read_payload(group, i));
    }
    range.offset += group.header.size;
    readahead_size = get_readahead_size(group);
  }
  co_return Status();
}

Task<Status> LogScanner::remove_torn_tail(ScannedLog& log, uint64_t durable_size) {
  log.end_position = durable_size;
  std::vector<std::shared_ptr<DiskFile>> rewritten_files;
  auto group = log.groups.begin();
  for (; group != log.groups.end(); ++group) {
    const uint64_t group_end = group->header.position + group->header.size;
    if (group_end <= durable_size) continue;
    if (group->header.position != log.end_position) break;
    const Result<Buffer> blocks = co_await read_verified_group(*group);
    if (has_error(blocks, ErrorCode::kCorrupt)) break;
    if (!blocks) co_return tl::unexpected(blocks.error());
    // A failed sync marks pages as clean, so no later sync would write them to the medium.
    const auto aligned_blocks = std::make_shared<Buffer>();
    co_await storage_.run_computation(blocks->size(), [aligned_blocks, source = *blocks] {
      *aligned_blocks = Buffer::copy_from(source.get_view());
    });
    const SegmentPointer& segment = find_segment(log_.segments, group->header.position);
    if (group->header.position == segment->id.start || rewritten_files.empty()) {
      CO_ASSIGN_OR_RETURN(rewritten_files.emplace_back(),
                          co_await storage_.get_segment_pool().open_segment(segment));
    }
    CO_RETURN_IF_ERROR(co_await storage_.await_operation(rewritten_files.back()->write(
        group->header.position - segment->id.start, {*aligned_blocks})));
    log.end_position = group_end;
  }
  for (const auto& file : rewritten_files) {
    CO_RETURN_IF_ERROR(co_await storage_.await_operation(file->sync()));
  }
  log.has_torn_groups = group != log.groups.end();
  log.groups.erase(group, log.groups.end());
  co_return Status();
}

Task<Result<Buffer>> LogScanner::read_verified_group(const Group& group) {
  CO_ASSIGN_OR_RETURN(Buffer blocks,
                      co_await read_bytes(group.header.position, group.header.size, 0));
  for (int i = 0; i < group.descriptor.entries_size(); ++i) {
    CO_RETURN_IF_ERROR(co_await read_payload(group, i));
  }
  co_return blocks;
}

Task<Result<Buffer>> LogScanner::read_payload(const Group& group, int entry_index) {
  const pb::LogEntry& entry = group.descriptor.entries(entry_index);
  const uint64_t position = group.payload_positions[entry_index];
  CO_ASSIGN_OR_RETURN(Buffer payload, co_await read_bytes(position, entry.payload_size(), 0));
  if (payload.size() != entry.payload_size() ||
      !co_await verify_payload(storage_, payload, get_chunk_checksums(entry))) {
    co_return make_error(ErrorCode::kCorrupt, "checksum mismatch in the payload at position {}",
                         position);
  }
  co_return payload;
}

}  // namespace leasefs::data
