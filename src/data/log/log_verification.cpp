#include "data/log/log_verification.h"

#include "data/log/log_scanner.h"

namespace leasefs::data {
namespace {

Task<Status> verify_header(Storage& storage, LogIdentity identity) {
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await storage.get_segment_pool().open_uncached({identity}));
  CO_ASSIGN_OR_RETURN(const Buffer block,
                      co_await storage.await_operation(opened.file->read(0, kBlockSize)));
  CO_ASSIGN_OR_RETURN(const LogHeader header, decode_log_header(block.get_view()));
  if (header.identity == identity) co_return Status();
  co_return make_error(ErrorCode::kCorrupt, "the header belongs to another log");
}

}  // namespace

Task<Status> verify_log(Storage& storage, LogFile log, uint64_t replay_position) {
  if (log.size == 0) co_return Status();
  // The first read may overlap a write of the header.
  if (!co_await verify_header(storage, log.header.identity)) {
    CO_RETURN_IF_ERROR(co_await verify_header(storage, log.header.identity));
  }
  for (uint64_t position = replay_position; position < log.size;) {
    const SegmentId id = find_segment(log.segments, position)->id;
    const uint64_t end = std::min(find_next_start(log.segments, position), log.size);
    CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                        co_await storage.get_segment_pool().open_uncached(id));
    const auto segment = std::make_shared<LogSegment>(id, opened.size, opened.size, 0, opened.file);
    const LogFile part{log.header, {{id.start, segment}}, end};
    CO_RETURN_IF_ERROR(co_await LogScanner(storage, part).verify_groups({position, end}));
    position = end;
  }
  co_return Status();
}

}  // namespace leasefs::data
