#include "data/log/log_scanner.h"

#include "data/log/payload_reader.h"

namespace leasefs::data {
namespace {

// After a small group the next ones are read with it; after a large one only a descriptor is.
constexpr uint64_t kMaxSmallGroupSize = 32 * kKiB;
constexpr size_t kSmallGroupReadahead = 256 * kKiB;
constexpr size_t kLargeGroupReadahead = 8 * kKiB;
constexpr size_t kSearchReadahead = 2 * kMiB;
// A group of another log marks the part of a recycled file that was never overwritten. Closer than
// this to a damaged group header, it could instead be a client's payload in that group.
constexpr uint64_t kMinStaleGroupDistance = 32 * kMiB;

size_t count_gaps(const ScannedLog& log, uint64_t start_position) {
  size_t gap_count = 0;
  uint64_t position = start_position;
  for (const Group& group : log.groups) {
    if (group.header.position != position) ++gap_count;
    position = group.header.position + group.header.size;
  }
  return gap_count + (position < log.end_position ? 1 : 0);
}

}  // namespace

Task<Result<Buffer>> LogScanner::read_bytes(uint64_t position, size_t length,
                                            size_t readahead_size) {
  if (position < window_position_ || position + length > window_position_ + window_.size()) {
    Result<Buffer> bytes = co_await storage_.await_operation(
        file_.file->read(position, std::max(length, readahead_size)));
    // The bad sector may be in bytes that are not needed.
    if (!bytes && readahead_size > length) {
      bytes = co_await storage_.await_operation(file_.file->read(position, length));
    }
    CO_ASSIGN_OR_RETURN(window_, std::move(bytes));
    window_position_ = position;
  }
  const size_t offset = position - window_position_;
  co_return window_.get_slice(offset, std::min(length, window_.size() - offset));
}

Task<Result<std::optional<LogHeader>>> LogScanner::read_header(ReplicaKey key) {
  const Result<Buffer> block = co_await read_bytes(0, kBlockSize, 2 * kBlockSize);
  const Result<LogHeader> header =
      block.and_then([](const Buffer& bytes) { return decode_log_header(bytes.get_view()); });
  if (has_error(header, ErrorCode::kNotSupported)) co_return tl::unexpected(header.error());
  if (header && header->identity.key == key) {
    is_header_intact_ = header->sealed_size <= file_.size;
    co_return is_header_intact_ ? *header : LogHeader{.identity = header->identity};
  }
  CO_ASSIGN_OR_RETURN(const Buffer bytes,
                      co_await read_bytes(kFirstGroupPosition, GroupHeader::kEncodedSize, 0));
  const auto first_group = decode_group_header(bytes.get_view(), kFirstGroupPosition);
  if (first_group && first_group->identity.key == key) {
    co_return LogHeader{.identity = first_group->identity};
  }
  CO_RETURN_IF_ERROR(block);
  co_return std::nullopt;
}

Task<Result<Group>> LogScanner::read_group(LogIdentity identity, uint64_t position,
                                           size_t readahead_size) {
  CO_ASSIGN_OR_RETURN(Buffer bytes,
                      co_await read_bytes(position, GroupHeader::kEncodedSize, readahead_size));
  const auto header = decode_group_header(bytes.get_view(), position);
  if (!header || header->identity != identity || header->size > file_.size - position) {
    co_return make_error(ErrorCode::kCorrupt, "no group at position {}", position);
  }
  CO_ASSIGN_OR_RETURN(bytes, co_await read_bytes(position + GroupHeader::kEncodedSize,
                                                 header->descriptor_size, readahead_size));
  co_return decode_group(*header, bytes.get_view());
}

Task<Result<uint64_t>> LogScanner::find_group(LogIdentity identity, uint64_t position,
                                              uint64_t durable_size) {
  const uint64_t min_stale_position = std::max(position + kMinStaleGroupDistance, durable_size);
  while (position < file_.size) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await read_bytes(position, kSearchReadahead, 0));
    for (size_t offset = 0; offset < bytes.size(); offset += kBlockSize) {
      const auto header = decode_group_header(bytes.get_view().substr(offset), position + offset);
      if (header && header->identity == identity) co_return position + offset;
      if (header && position + offset >= min_stale_position) co_return file_.size;
    }
    position += kSearchReadahead;
  }
  co_return file_.size;
}

Task<Result<ScannedLog>> LogScanner::scan_groups(LogHeader header) {
  ScannedLog log;
  uint64_t durable_size = std::max(header.sealed_size, header.replay_position);
  size_t readahead_size = kLargeGroupReadahead;
  for (uint64_t position = header.replay_position; position < file_.size;) {
    Result<Group> group = co_await read_group(header.identity, position, readahead_size);
    if (has_error(group, ErrorCode::kCorrupt)) {
      CO_ASSIGN_OR_RETURN(
          position, co_await find_group(header.identity, position + kBlockSize, durable_size));
      continue;
    }
    if (!group) co_return tl::unexpected(group.error());
    durable_size = std::max(durable_size, group->header.durable_size);
    position += group->header.size;
    readahead_size =
        group->header.size <= kMaxSmallGroupSize ? kSmallGroupReadahead : kLargeGroupReadahead;
    log.groups.push_back(std::move(*group));
  }
  CO_RETURN_IF_ERROR(co_await remove_torn_tail(log, durable_size));
  log.corrupt_region_count = count_gaps(log, header.replay_position);
  co_return log;
}

Task<Status> LogScanner::remove_torn_tail(ScannedLog& log, uint64_t durable_size) {
  log.end_position = durable_size;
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
    CO_RETURN_IF_ERROR(co_await storage_.await_operation(
        file_.file->write(group->header.position, {*aligned_blocks})));
    log.end_position = group_end;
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
