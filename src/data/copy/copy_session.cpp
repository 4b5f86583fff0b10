#include "data/copy/copy_session.h"

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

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

// Sets `is_found` if a byte of `page` is missing in `index`, or has a lower rank there.
Task<Status> find_later_extent(StoredExtents page, const ExtentIndex& index, bool& is_found) {
  for (const StoredExtent& extent : page) {
    StoredExtents parts = index.find_extents(extent.get_range());
    std::erase_if(parts, [&](const auto& part) { return part.get_rank() < extent.get_rank(); });
    is_found |= get_total_length(parts) < extent.length;
  }
  co_return Status();
}

}  // namespace

Task<Status> CopySession::copy_batches() {
  CO_ASSIGN_OR_RETURN(auto transfers, co_await peer_.plan_batch_transfers(
                                          target_.get_transfer_size(), [this](BatchId id) {
                                            return !target_.store.has_batch(id);
                                          }));
  TaskGroup pipeline(target_.server.runtime, CopyTarget::kPipelineDepth);
  for (const PeerSession::BatchTransfer& transfer : transfers) {
    const auto attempt = [this, &transfer] { return transfer_batches(transfer); };
    co_await pipeline.start_task(target_.run_transfer(transfer.byte_count, attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Status> CopySession::transfer_batches(const PeerSession::BatchTransfer& transfer) {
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
                      co_await peer_.fetch_from_source<pb::FetchBatches>(request, byte_count));
  CO_ASSIGN_OR_RETURN(const Buffer payload, get_payload(response, byte_count));
  auto& batches = *response.reply.mutable_batches();
  if (batches.size() != std::ssize(sizes)) {
    co_return make_error(ErrorCode::kCorrupt, "the peer sent {} batches; expected {}",
                         batches.size(), sizes.size());
  }
  std::vector<Task<Status>> tasks;
  uint64_t offset = 0;
  for (int i = 0; i < batches.size(); offset += sizes[i++]) {
    tasks.push_back(
        target_.store_batch(std::move(batches[i]), payload.get_slice(offset, sizes[i])));
  }
  co_return co_await wait_for_all(target_.server.runtime, std::move(tasks));
}

Task<Status> CopySession::copy_committed_state(RecordSummary summary, ExtentIndex& staged) {
  Storage& storage = target_.server.storage;
  // The computations own their indexes, so `staged` is moved out and back.
  auto kept = std::make_shared<ExtentIndex>(std::exchange(staged, {}));
  std::shared_ptr<const ExtentIndex> local = co_await collect_local_extents(kept);
  const auto index = std::make_shared<ExtentIndex>();
  Status status = co_await peer_.list_extents([&](StoredExtents page, const auto& /*reply*/) {
    return add_extents(std::move(page), *local, *index);
  });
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

Task<Status> CopySession::add_extents(StoredExtents page, const ExtentIndex& local,
                                      ExtentIndex& index) {
  StoredExtents present;
  StoredExtents missing;
  for (const StoredExtent& extent : page) local.match_extent(extent, present, missing);
  for (const StoredExtent& extent : present) index.insert(extent);
  co_return co_await fetch_extents(missing, index);
}

Task<Status> CopySession::fetch_extents(const StoredExtents& extents, ExtentIndex& fetched) {
  TaskGroup pipeline(target_.server.runtime, CopyTarget::kPipelineDepth);
  for (ExtentCursor cursor(extents); cursor.has_extents() && !pipeline.has_failed();) {
    const StoredExtents taken = cursor.take_extents(target_.get_transfer_size());
    const auto attempt = [this, taken, &fetched] { return transfer_extents(taken, fetched); };
    co_await pipeline.start_task(target_.run_transfer(get_total_length(taken), attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Result<rpc::Response<pb::FetchExtents>>> CopySession::fetch_available_extents(
    StoredExtents& extents, ExtentIndex& fetched) {
  while (true) {
    pb::FetchExtents::Request request;
    *request.mutable_extents() = encode_extents(extents);
    request.set_is_background(!target_.replica.is_copy_urgent());
    CO_ASSIGN_OR_RETURN(auto response, co_await peer_.fetch_from_source<pb::FetchExtents>(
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
  target_.count_copied_bytes(byte_count);
  co_return Status();
}

Task<Result<bool>> CopySession::has_later_content(const RecordSummary& summary) {
  const uint64_t own_epoch = target_.store.get_state().get_summary().min_epoch;
  if (summary.min_epoch != own_epoch) co_return summary.min_epoch > own_epoch;
  const ReplicaStore::View view = co_await target_.store.get_view();
  bool has_later_extent = false;
  CO_RETURN_IF_ERROR(co_await peer_.list_extents([&](StoredExtents page, const auto& /*reply*/) {
    return find_later_extent(std::move(page), *view.index, has_later_extent);
  }));
  co_return has_later_extent;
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
