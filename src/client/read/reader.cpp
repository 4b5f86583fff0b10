#include "client/read/reader.h"

#include <cstring>

#include "client/copy_limits.h"
#include "client/read/byte_scatterer.h"
#include "client/read/lost_bytes.h"
#include "client/read/replica_read.h"
#include "client/read/shard_read.h"
#include "common/checksum.h"
#include "common/task_group.h"
#include "protocol/compression/piece_map.h"

namespace leasefs::client {
namespace {

size_t count_chunks(size_t byte_count) {
  return round_up(byte_count, kChecksumChunkSize) / kChecksumChunkSize;
}

// Owns everything that verify_and_scatter() touches, apart from the destinations.
struct ReceivedPayload {
  rpc::Response<pb::Read> response;
  std::vector<std::span<char>> destinations;
  size_t original_size = 0;
  bool is_intact = false;

  // Copies no byte that it has not verified.
  void verify_and_scatter() {
    const std::string_view bytes = response.payload.front().get_view();
    const std::span checksums(response.reply.chunk_checksums().data(),
                              response.reply.chunk_checksums_size());
    if (response.reply.has_pieces()) {
      if (verify_chunk_checksums(bytes, checksums)) expand_and_scatter();
      return;
    }
    ByteScatterer scatterer(destinations);
    for (size_t offset = 0; offset < bytes.size(); offset += kCopyStepSize) {
      const std::string_view step = bytes.substr(offset, kCopyStepSize);
      is_intact = verify_chunk_checksums(
          step, checksums.subspan(offset / kChecksumChunkSize, count_chunks(step.size())));
      if (!is_intact) return;
      scatterer.write_bytes(step);
    }
  }

  void expand_and_scatter() {
    Buffer& bytes = response.payload.front();
    Result<Buffer> original =
        expand_pieces(response.reply.pieces(), bytes.get_view(), original_size);
    is_intact = original.has_value();
    if (!is_intact) return;
    bytes = std::move(*original);
    ByteScatterer(destinations).write_bytes(bytes.get_view());
  }
};

// Returns false if `response` is not a valid reply to `read`.
Task<bool> deliver_payload(Runtime& runtime, StripeRead& read, rpc::Response<pb::Read> response) {
  const size_t payload_size = get_total_size(response.payload);
  if (response.payload.size() != 1 ||
      (response.reply.has_pieces() ? payload_size > read.byte_count
                                   : payload_size != read.byte_count) ||
      std::cmp_not_equal(response.reply.chunk_checksums_size(), count_chunks(payload_size)) ||
      response.reply.version() < read.request.min_version()) {
    co_return false;
  }
  auto payload = std::make_shared<ReceivedPayload>(
      ReceivedPayload{std::move(response), read.destinations, read.byte_count});
  if (read.byte_count < kMinParallelBytes) {
    payload->verify_and_scatter();
  } else {
    co_await run_in_parallel(runtime, [payload] { payload->verify_and_scatter(); });
  }
  if (read.destinations.empty()) read.payload = payload->response.payload.front();
  co_return payload->is_intact;
}

Task<Status> read_stripe(Layout& layout, StripeRead& read) {
  const uint32_t stripe = read.request.stripe();
  CO_RETURN_IF_ERROR(layout.check_storage());
  const uint64_t min_version = layout.get_view().get_min_version(stripe);
  read.request.clear_loss();
  if (layout.get_view().is_incomplete())
    *read.request.mutable_loss() = layout.get_view().get_loss();
  if (min_version == 0) {
    read.first_lost_offset = find_first_lost_offset(read, nullptr);
    if (read.destinations.empty()) {
      read.payload = Buffer::allocate(read.byte_count);
      std::memset(read.payload.data(), 0, read.byte_count);
    }
    for (const std::span<char> destination : read.destinations) std::ranges::fill(destination, 0);
    co_return Status();
  }
  read.request.set_min_version(min_version);
  if (layout.get_placement()->scheme.is_erasure_coded()) {
    CO_ASSIGN_OR_RETURN(const uint64_t version, co_await read_from_shards(layout, read));
    CO_RETURN_IF_ERROR(layout.check_storage());
    layout.get_view().observe_version(stripe, version);
    co_return Status();
  }
  read.request.set_accepts_blocks(true);
  CorruptionHistory corruption;
  while (true) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await read_from_replicas(layout, read, corruption));
    const uint64_t version = reply.response.reply.version();
    const bool has_blocks = reply.response.reply.has_pieces() && read.request.accepts_blocks();
    read.first_lost_offset = find_first_lost_offset(read, &reply.response.reply);
    if (co_await deliver_payload(layout.get_runtime(), read, std::move(reply.response))) {
      CO_RETURN_IF_ERROR(layout.check_storage());
      layout.get_view().observe_version(stripe, version);
      co_return Status();
    }
    // A server finds an invalid block, and repairs it, only if it decompresses the block itself.
    read.request.set_accepts_blocks(false);
    if (!has_blocks) corruption.server_ids.insert(reply.server_id);
  }
}

// All files share the permits, so a READ that waits returns them. It counts in `waiting_count`
// from then on.
Task<Status> run_read(Layout& layout, StripeRead& read, Semaphore::Permit byte_permit,
                      Semaphore::Permit call_permit, size_t& waiting_count) {
  bool has_waited = false;
  read.on_wait = [&] {
    if (std::exchange(has_waited, true)) return;
    ++waiting_count;
    byte_permit = {};
    call_permit = {};
  };
  const absl::Cleanup on_exit = [&] {
    read.on_wait = nullptr;
    if (has_waited) --waiting_count;
  };
  const Status status = co_await read_stripe(layout, read);
  if (status) co_return status;
  co_return make_error(status.error().code, "cannot read bytes {} to {} of file {}: {}",
                       read.range.offset, read.range.end, layout.get_file_id(),
                       status.error().message);
}

}  // namespace

Task<Status> execute_plan(Layout& layout, Semaphore& window, ReadPlan& plan) {
  size_t waiting_count = 0;
  TaskGroup group(layout.get_runtime());
  for (auto read = plan.get_reads().begin(); read != plan.get_reads().end();) {
    // NOLINTNEXTLINE(bugprone-infinite-loop): the tasks of `group` lower the count.
    while (waiting_count > 0) co_await group.wait_for_task(kNoTimeout);
    auto byte_permit = co_await window.acquire(read->byte_count);
    auto call_permit = co_await layout.get_pool().get_read_permits().acquire();
    if (group.has_failed()) break;
    if (waiting_count > 0) continue;
    group.spawn_task(
        run_read(layout, *read++, std::move(byte_permit), std::move(call_permit), waiting_count));
  }
  co_return co_await group.finish();
}

Task<Result<uint64_t>> read_pieces(Layout& layout, Semaphore& window,
                                   std::span<const ReadPiece> pieces) {
  while (true) {
    const uint64_t epoch = layout.get_epoch();
    const uint64_t file_size = layout.get_view().get_size();
    ReadPlan plan(layout.get_placement()->get_striping(), file_size);
    for (const ReadPiece& piece : pieces) {
      plan.add_range(piece.offset, piece.destination.size(), piece.destination.data());
    }
    CO_RETURN_IF_ERROR(co_await execute_plan(layout, window, plan));
    // A truncate changes the epoch, and may have removed bytes that were then read as a hole.
    if (layout.get_epoch() == epoch || layout.get_view().get_size() == file_size) {
      co_return count_readable_bytes(layout, pieces, plan, file_size);
    }
  }
}

}  // namespace leasefs::client
