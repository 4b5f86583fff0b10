#include "data/log/log_file.h"

namespace leasefs::data {
namespace {

// Returns the stored header, or else one with only the identity, from the first group or from the
// name of a segment.
Task<Result<std::optional<LogHeader>>> read_log_header(Storage& storage, DiskFile& file,
                                                       ReplicaKey key, bool& is_intact) {
  const Result<Buffer> block = co_await storage.await_operation(file.read(0, kBlockSize));
  const Result<LogHeader> header =
      block.and_then([](const Buffer& bytes) { return decode_log_header(bytes.get_view()); });
  if (has_error(header, ErrorCode::kNotSupported)) co_return tl::unexpected(header.error());
  is_intact = header && header->identity.key == key;
  if (is_intact) co_return *header;
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await storage.await_operation(file.read(
                                              kFirstGroupPosition, GroupHeader::kEncodedSize)));
  const auto first_group = decode_group_header(bytes.get_view(), kFirstGroupPosition);
  if (first_group && first_group->identity.key == key) {
    co_return LogHeader{.identity = first_group->identity};
  }
  const std::vector<SegmentPointer> segments = storage.get_segment_pool().list_segments(key);
  if (!segments.empty() && segments.front()->id.identity == segments.back()->id.identity) {
    co_return LogHeader{.identity = segments.front()->id.identity};
  }
  CO_RETURN_IF_ERROR(block);
  co_return std::nullopt;
}

}  // namespace

LogFile LogFile::make_empty(Runtime& runtime, ReplicaKey key) {
  const LogIdentity identity{key, runtime.generate_random()};
  return {.header = {.identity = identity},
          .segments = {{0, std::make_shared<LogSegment>(SegmentId{identity})}}};
}

uint64_t LogFile::sum_segment_sizes() const {
  uint64_t byte_count = 0;
  for (const auto& [start, segment] : segments) byte_count += segment->size;
  return byte_count;
}

Task<Result<OpenedLog>> open_log(Storage& storage, ReplicaKey key) {
  CO_ASSIGN_OR_RETURN(
      const OpenedFile first,
      co_await storage.open_file(key.get_log_name(), Disk::OpenMode::kCreateIfMissing));
  OpenedLog opened{.log = LogFile::make_empty(storage.get_runtime(), key)};
  CO_ASSIGN_OR_RETURN(const auto header,
                      co_await read_log_header(storage, *first.file, key, opened.is_header_intact));
  LogFile& log = opened.log;
  opened.has_identity = header.has_value();
  if (header) log.header = *header;
  log.segments[0] = std::make_shared<LogSegment>(SegmentId{log.header.identity}, first.size,
                                                 first.size, 0, first.file);
  std::vector<SegmentPointer> stale_segments;
  for (SegmentPointer& segment : storage.get_segment_pool().list_segments(key)) {
    if (segment->id.identity != log.header.identity) {
      stale_segments.push_back(std::move(segment));
      continue;
    }
    LogSegment& previous = *log.get_last();
    previous.size = std::min(previous.size, segment->id.start - previous.id.start);
    log.segments.emplace(segment->id.start, segment);
  }
  std::ignore = storage.get_segment_pool().release_segments(std::move(stale_segments));
  log.size = log.get_last()->get_end();
  if (log.header.sealed_size > log.size) {
    opened.is_header_intact = false;
    log.header = {.identity = log.header.identity, .has_damage = log.header.has_damage};
  }
  co_return opened;
}

Task<Status> truncate_log(Storage& storage, LogFile& log) {
  SegmentPool& pool = storage.get_segment_pool();
  const uint64_t min_start = std::max<uint64_t>(log.size, 1);
  std::vector<SegmentPointer> deleted;
  for (auto next = log.segments.lower_bound(min_start); next != log.segments.end(); ++next) {
    deleted.push_back(next->second);
  }
  CO_RETURN_IF_ERROR(co_await pool.delete_segments(std::move(deleted)));
  log.segments.erase(log.segments.lower_bound(min_start), log.segments.end());
  const SegmentPointer last = log.get_last();
  last->size = std::min(last->size, log.size - last->id.start);
  if (last->id.is_first() && !last->file) co_return Status();
  CO_RETURN_IF_ERROR(co_await pool.trim_segment(last));
  CO_ASSIGN_OR_RETURN(const auto file, co_await pool.open_segment(last));
  co_return co_await storage.await_operation(file->sync());
}

}  // namespace leasefs::data
