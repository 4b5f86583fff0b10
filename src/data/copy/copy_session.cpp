#include "data/copy/copy_session.h"

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr Duration kCopyCallTimeout = 20s;
constexpr Duration kDeferralDelay = 200ms;
constexpr size_t kPipelineDepth = 24;
constexpr uint64_t kMaxFetchSize = kMiB;
constexpr uint64_t kMinTransferSize = 16 * kKiB;
// Under a rate limit transfers shrink, so that sessions take turns long before they expire.
constexpr uint64_t kMinTransfersPerSecond = 8;

BatchId get_entry_id(const pb::ListBatches::Entry& entry) {
  return {entry.layout_id(), entry.transaction(), entry.sequence()};
}

template <typename M>
Result<Buffer> get_payload(const rpc::Response<M>& response, uint64_t expected_size) {
  const uint64_t size = get_total_size(response.payload);
  if (size > 0 && size == expected_size) return response.payload.front();
  return make_error(ErrorCode::kCorrupt, "the peer sent {} bytes; expected {}", size,
                    expected_size);
}

// Points the lost extents of `index` at any bytes that `local` has for them. The merged local
// extents do not suffice, because a batch with a higher stamp hides others there.
void replace_lost_extents(const ReplicaImage& local, ExtentIndex& index) {
  ExtentIndex lost;
  for (const StoredExtent& extent : index) {
    if (extent.is_lost()) lost.insert(extent);
  }
  StoredExtents matches;
  for (const StoredExtent& extent : *local.index) lost.find_matching_parts(extent, matches);
  for (const auto& [id, batch] : local.state.get_uncommitted_batches()) {
    for (const auto& extent : batch->get_stored_extents())
      lost.find_matching_parts(extent, matches);
  }
  for (const StoredExtent& extent : matches) index.relocate(extent);
}

}  // namespace

CopySession::~CopySession() {
  close_session(*channel_, session_id_);
}

void CopySession::close_session(rpc::Channel& channel, uint64_t session_id) {
  pb::CloseCopy::Request request;
  request.set_session_id(session_id);
  std::ignore = channel.call<pb::CloseCopy>(request, kCopyCallTimeout);
}

template <typename M>
Future<Result<rpc::Response<M>>> CopySession::call_source(typename M::Request request) {
  request.set_session_id(session_id_);
  return channel_->call<M>(request, kCopyCallTimeout);
}

template <typename M>
Task<Result<rpc::Response<M>>> CopySession::fetch_from_source(typename M::Request request,
                                                              uint64_t byte_count) {
  const Semaphore::Permit permit = co_await fetch_window_.admit_fetch(byte_count);
  // Otherwise each waiting fetch would take its own timeout after a source has stopped answering.
  CO_RETURN_IF_ERROR(fetch_status_);
  auto response = co_await call_source<M>(std::move(request));
  if (response) fetch_window_.record_reply(byte_count);
  if (has_error(response, ErrorCode::kTimeout)) fetch_status_ = tl::unexpected(response.error());
  co_return response;
}

uint64_t CopySession::get_transfer_size() const {
  const uint64_t limit = target_.server.write_load.get_copy_limit();
  if (limit == 0 || target_.replica.is_copy_urgent()) return kMaxFetchSize;
  return std::clamp(limit / kMinTransfersPerSecond, kMinTransferSize, kMaxFetchSize);
}

Task<Status> CopySession::run_transfer(uint64_t byte_count, std::function<Task<Status>()> attempt) {
  co_await target_.server.write_load.pace_copy(byte_count, [this] {
    return target_.replica.is_copy_urgent() || target_.store.get_log().is_closed();
  });
  while (true) {
    CO_RETURN_IF_ERROR(target_.store.get_log().get_status());
    Semaphore::Permit permit = co_await target_.transfer_budget.acquire(byte_count);
    Status status = co_await attempt();
    if (!has_error(status, ErrorCode::kRetryLater)) co_return status;
    permit = {};
    co_await sleep_for(target_.server.runtime, kDeferralDelay);
  }
}

void CopySession::count_copied_bytes(uint64_t byte_count) const {
  target_.server.metrics.copied_bytes.Increment(byte_count);
  if (target_.replica.is_copy_urgent()) ++target_.server.replicas.get_context().urgent_copy_count;
}

Task<Status> CopySession::copy_batches() {
  CO_ASSIGN_OR_RETURN(auto transfers, co_await plan_batch_transfers());
  TaskGroup pipeline(target_.server.runtime, kPipelineDepth);
  for (const BatchTransfer& transfer : transfers) {
    const auto attempt = [this, &transfer] { return transfer_batches(transfer); };
    co_await pipeline.start_task(run_transfer(transfer.byte_count, attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Result<std::vector<CopySession::BatchTransfer>>> CopySession::plan_batch_transfers() {
  std::vector<BatchTransfer> transfers;
  pb::ListBatches::Request request;
  for (uint64_t index = 0;; request.set_first_index(index)) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_source<pb::ListBatches>(request));
    if (response.reply.entries().empty()) co_return transfers;
    for (const pb::ListBatches::Entry& entry : response.reply.entries()) {
      const uint64_t entry_index = index++;
      if (target_.store.has_batch(get_entry_id(entry))) continue;
      if (transfers.empty() ||
          transfers.back().byte_count + entry.payload_size() > get_transfer_size() ||
          transfers.back().extent_count + entry.extent_count() > kMaxExtentCount) {
        transfers.emplace_back();
      }
      transfers.back().batches.emplace_back(entry_index, entry);
      transfers.back().byte_count += entry.payload_size();
      transfers.back().extent_count += entry.extent_count();
    }
  }
}

Task<Status> CopySession::transfer_batches(const BatchTransfer& transfer) {
  pb::FetchBatches::Request request;
  request.set_is_background(!target_.replica.is_copy_urgent());
  std::vector<uint32_t> sizes;
  uint64_t byte_count = 0;
  for (const auto& [index, entry] : transfer.batches) {
    if (target_.store.has_batch(get_entry_id(entry))) continue;  // Its client has sent it.
    request.add_indexes(index);
    byte_count += sizes.emplace_back(entry.stored_size());
  }
  if (sizes.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await fetch_from_source<pb::FetchBatches>(request, byte_count));
  CO_ASSIGN_OR_RETURN(const Buffer payload, get_payload(response, byte_count));
  auto& batches = *response.reply.mutable_batches();
  if (batches.size() != std::ssize(sizes)) {
    co_return make_error(ErrorCode::kCorrupt, "the peer sent {} batches; expected {}",
                         batches.size(), sizes.size());
  }
  std::vector<Task<Status>> tasks;
  uint64_t offset = 0;
  for (int i = 0; i < batches.size(); offset += sizes[i++]) {
    tasks.push_back(store_batch(std::move(batches[i]), payload.get_slice(offset, sizes[i])));
  }
  co_return co_await wait_for_all(target_.server.runtime, std::move(tasks));
}

Task<Status> CopySession::store_batch(pb::Batch batch, Buffer payload) {
  CO_ASSIGN_OR_RETURN(std::vector<Extent> extents, decode_batch(batch, payload.size()));
  CO_RETURN_IF_ERROR(
      co_await verify_payload(target_.server.storage, payload, batch.chunk_checksums()));
  if (target_.store.has_batch(get_batch_id(batch))) co_return Status();
  CO_RETURN_IF_ERROR(target_.server.storage.check_copy_space(payload.size()));
  CO_RETURN_IF_ERROR(
      co_await target_.store.append_batch(std::move(batch), std::move(extents), payload));
  count_copied_bytes(payload.size());
  co_return Status();
}

Task<Status> CopySession::copy_committed_state(RecordSummary summary, ExtentIndex& staged) {
  Storage& storage = target_.server.storage;
  // The computations own their indexes, so `staged` is moved out and back.
  auto kept = std::make_shared<ExtentIndex>(std::exchange(staged, {}));
  std::shared_ptr<const ExtentIndex> local = co_await collect_local_extents(kept);
  const auto index = std::make_shared<ExtentIndex>();
  Status status = co_await assemble_index(*local, *index);
  const uint64_t local_extent_count = local->get_extent_count();
  storage.release_extents(local_extent_count, std::move(local));
  if (status && index->has_lost_extents()) {
    target_.replica.require_copy_round();
    const ReplicaImage image = co_await target_.store.capture_image();
    co_await storage.process_extents(index->get_extent_count() + image.count_extents(),
                                     [image, index] { replace_lost_extents(image, *index); });
  }
  if (status) status = co_await target_.store.install_image(std::move(summary), index);
  if (status) {
    storage.release_extents(local_extent_count, std::move(kept));
    co_return status;
  }
  co_await storage.process_extents(index->get_extent_count(), [index, kept] {
    for (const StoredExtent& extent : *index) {
      if (!extent.is_lost()) kept->insert(extent);
    }
  });
  staged = std::move(*kept);
  co_return status;
}

Task<std::shared_ptr<const ExtentIndex>> CopySession::collect_local_extents(
    std::shared_ptr<const ExtentIndex> staged) {
  const auto local = std::make_shared<ExtentIndex>();
  ReplicaImage image = co_await target_.store.capture_image();
  const uint64_t extent_count = staged->get_extent_count() + image.count_extents();
  co_await target_.server.storage.process_extents(
      extent_count, [local, staged, image = std::move(image)] {
        *local = *staged;
        for (const StoredExtent& extent : *image.index) local->insert(extent);
        for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
          for (const StoredExtent& extent : batch->get_stored_extents()) local->insert(extent);
        }
      });
  co_return local;
}

Task<Status> CopySession::assemble_index(const ExtentIndex& local, ExtentIndex& index) {
  pb::ListExtents::Request request;
  while (true) {
    CO_ASSIGN_OR_RETURN(const auto response, co_await call_source<pb::ListExtents>(request));
    CO_ASSIGN_OR_RETURN(const StoredExtents page, decode_extents(response.reply.extents()));
    if (page.empty()) co_return Status();
    if (page.front().offset < request.start_offset()) {
      co_return make_error(ErrorCode::kCorrupt, "the peer listed offset {} after offset {}",
                           page.front().offset, request.start_offset());
    }
    request.set_start_offset(page.back().get_range().end);
    StoredExtents present;
    StoredExtents missing;
    for (const StoredExtent& extent : page) local.match_extent(extent, present, missing);
    for (const StoredExtent& extent : present) index.insert(extent);
    CO_RETURN_IF_ERROR(co_await fetch_extents(missing, index));
  }
}

Task<Status> CopySession::fetch_extents(const StoredExtents& extents, ExtentIndex& fetched) {
  TaskGroup pipeline(target_.server.runtime, kPipelineDepth);
  for (ExtentCursor cursor(extents); cursor.has_extents() && !pipeline.has_failed();) {
    const StoredExtents taken = cursor.take_extents(get_transfer_size());
    const auto attempt = [this, taken, &fetched] { return transfer_extents(taken, fetched); };
    co_await pipeline.start_task(run_transfer(get_total_length(taken), attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Result<rpc::Response<pb::FetchExtents>>> CopySession::fetch_available_extents(
    StoredExtents& extents, ExtentIndex& fetched) {
  while (true) {
    pb::FetchExtents::Request request;
    *request.mutable_extents() = encode_extents(extents);
    request.set_is_background(!target_.replica.is_copy_urgent());
    CO_ASSIGN_OR_RETURN(auto response, co_await fetch_from_source<pb::FetchExtents>(
                                           request, get_total_length(extents)));
    CO_ASSIGN_OR_RETURN(const StoredExtents parts, decode_extents(response.reply.unavailable()));
    if (parts.empty()) co_return response;
    may_have_missed_bytes_ |= !response.reply.is_loss_permanent();
    ExtentIndex unavailable;
    for (const StoredExtent& part : parts) unavailable.insert(part);
    StoredExtents lost;
    for (const StoredExtent& extent : std::exchange(extents, {})) {
      unavailable.match_extent(extent, lost, extents);
    }
    if (lost.empty()) {
      co_return make_error(ErrorCode::kCorrupt, "the peer refused offset {}; it was not requested",
                           parts.front().offset);
    }
    for (const StoredExtent& extent : lost) fetched.insert_lost(extent);
    if (extents.empty()) co_return response;
  }
}

Task<Status> CopySession::transfer_extents(StoredExtents extents, ExtentIndex& fetched) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await fetch_available_extents(extents, fetched));
  if (extents.empty()) co_return Status();
  const bool has_pieces = response.reply.has_pieces();
  const uint64_t byte_count =
      has_pieces ? get_total_size(response.payload) : get_total_length(extents);
  CO_ASSIGN_OR_RETURN(const Buffer payload, get_payload(response, byte_count));
  const auto& checksums = response.reply.chunk_checksums();
  CO_RETURN_IF_ERROR(co_await verify_payload(target_.server.storage, payload, checksums));
  CO_RETURN_IF_ERROR(target_.server.storage.check_copy_space(byte_count));
  ChecksummedData data{{payload}, {checksums.begin(), checksums.end()}};
  if (has_pieces) data.pieces = response.reply.pieces();
  CO_ASSIGN_OR_RETURN(extents,
                      co_await target_.store.append_extents(std::move(extents), std::move(data)));
  for (const StoredExtent& extent : extents) fetched.insert(extent);
  count_copied_bytes(byte_count);
  co_return Status();
}

Task<Status> CopySession::repair_extents(StoredExtents extents) {
  ExtentIndex fetched;
  const Status status = co_await fetch_extents(extents, fetched);
  StoredExtents repaired = fetched.find_extents(kWholeFile);
  std::erase_if(repaired, std::mem_fn(&StoredExtent::is_lost));
  if (!repaired.empty()) {
    CO_RETURN_IF_ERROR(co_await target_.store.relocate_extents(repaired));
    target_.server.metrics.repaired_extents.Increment(repaired.size());
  }
  co_return status;
}

}  // namespace leasefs::data
