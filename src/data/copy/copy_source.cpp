#include "data/copy/copy_source.h"

#include "data/copy/batch_matching.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr Duration kSessionTimeout = 1min;
constexpr Duration kSessionPollInterval = 500ms;
constexpr Duration kSourceVersionTimeout = 200ms;
constexpr Duration kEpochPollInterval = 5ms;
// A server whose disk has stalled for this long leaves the copy to another source.
constexpr Duration kMaxDiskStall = 1s;
constexpr size_t kMaxSessionCount = 512;
constexpr size_t kPageSize = 65536;
constexpr SizeLimit kMaxPageFragmentBytes{"bytes of fragments per page of extents", 4 * kMiB, 64};

ReplicaKey get_source_key(const pb::OpenCopy::Request& request) {
  return {request.file_id(), request.stripe(), request.shard_index()};
}

// Describes the batches of a shard's `page`, and shortens it if they would exceed `max_bytes`.
void encode_page_fragments(StoredExtents& page, uint64_t max_bytes, pb::ListExtents::Reply& reply) {
  absl::btree_map<BatchId, uint32_t> indexes;
  uint64_t byte_count = 0;
  for (const StoredExtent& extent : page) {
    const FragmentPointer& fragment = extent.payload->fragment;
    if (!fragment) return;
    const auto [entry, is_new] = indexes.try_emplace(fragment->batch_id, indexes.size());
    if (is_new && byte_count >= max_bytes) return page.resize(reply.fragment_indexes_size());
    if (is_new) byte_count += (*reply.add_fragments() = encode_fragment(*fragment)).ByteSizeLong();
    reply.add_fragment_indexes(entry->second);
    reply.add_payload_offsets(extent.payload_offset);
  }
}

}  // namespace

CopySource::CopySource(SharedContext& server, DiskRouter& router, rpc::Dispatcher& dispatcher)
    : server_(server), router_(router) {
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_open_copy);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_list_batches);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_fetch_batches);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_list_extents);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_fetch_extents);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_fetch_fragments);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_decode_fragments);
  dispatcher.add_handler(rpc::Role::kServer, this, &CopySource::handle_close_copy);
}

Status CopySource::check_request(const pb::OpenCopy::Request& request) const {
  RETURN_IF_ERROR(router_.check_started());
  if (request.server_name() != server_.options.name) {
    return make_error(ErrorCode::kNotReady, "the address of {} now belongs to {}",
                      request.server_name(), server_.options.name);
  }
  const DiskPointer disk = router_.find_replica(get_source_key(request)).disk;
  if ((disk ? disk->get_storage().get_stall_duration() : router_.get_stall_duration()) >
      kMaxDiskStall) {
    return make_error(ErrorCode::kNotReady, "the disk of {} has stalled", server_.options.name);
  }
  if (sessions_.size() >= kMaxSessionCount) {
    return make_error(ErrorCode::kRetryLater, "{} copy sessions are open", sessions_.size());
  }
  return {};
}

CopySource::Outcome<pb::OpenCopy> CopySource::handle_open_copy(rpc::Call<pb::OpenCopy> call) {
  const pb::OpenCopy::Request& request = call.request;
  CO_RETURN_IF_ERROR(check_request(request));
  pb::Fence fence;
  fence.set_file_id(request.file_id());
  fence.set_epoch(request.epoch());
  fence.add_stripes(request.stripe());
  server_.admission.apply_fence(fence);
  co_await server_.admission.drain_writes(fence);

  pb::OpenCopy::Reply reply;
  reply.set_has_missing_disk(server_.has_missing_disk);
  const RoutedReplica source = router_.find_replica(get_source_key(request));
  const ReplicaPointer& replica = source.replica;
  if (!replica) co_return reply;
  // The target may have heard of the epoch first. After an incomplete reply it would wait for its
  // other peers, which may be unreachable.
  const LocalTime deadline = server_.runtime.get_time() + kSourceVersionTimeout;
  while (replica->get_assignment().epoch < request.epoch() &&
         server_.runtime.get_time() < deadline) {
    co_await sleep_for(server_.runtime, kEpochPollInterval);
  }
  CO_ASSIGN_OR_RETURN(
      const StorePointer store,
      co_await replica->wait_for_version(request.desired_version(), kSourceVersionTimeout));
  ReplicaImage image;
  if (request.needs_extents()) {
    image = co_await store->capture_image();
  } else {
    image = {store->get_state(), std::make_shared<ExtentIndex>()};
  }
  *reply.mutable_summary() = encode_summary(image.state.get_summary());
  // A replica that is retired, or has not heard of the epoch, may have missed batches.
  const Assignment& assignment = replica->get_assignment();
  reply.set_is_incomplete(replica->is_incomplete() || assignment.state == pb::REPLICA_RETIRED ||
                          assignment.epoch < request.epoch());
  Session session{.disk = source.disk,
                  .store = store,
                  .allowance = add_open_log_allowance(source.disk->get_replicas().get_context()),
                  .index = image.index,
                  .channel = call.channel};
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    // A shard's descriptor and its other rows are still of use.
    if (batch->payload->fragment || store->is_intact(*batch->payload)) {
      session.batches.push_back(batch);
    }
  }
  session.fragments = co_await list_stored_fragments(store->get_storage(), std::move(image));
  reply.set_session_id(add_session(std::move(session)));
  co_return reply;
}

uint64_t CopySource::add_session(Session session) {
  // Random, so that an id from before a restart names no session.
  const uint64_t session_id = server_.runtime.generate_random() | 1;
  sessions_[session_id] = std::move(session);
  std::ignore = use_session(session_id);
  if (scope_.get_task_count() == 0) scope_.spawn(remove_abandoned_sessions());
  return session_id;
}

Task<> CopySource::remove_abandoned_sessions() {
  while (!sessions_.empty()) {
    co_await sleep_for(server_.runtime, kSessionPollInterval);
    std::erase_if(sessions_, [](const auto& entry) {
      const rpc::ChannelPointer channel = entry.second.channel.lock();
      return !channel || !channel->is_open() || entry.second.store->get_log().is_closed();
    });
  }
}

Result<CopySource::Session*> CopySource::use_session(uint64_t session_id) {
  const auto found = sessions_.find(session_id);
  if (found == sessions_.end()) {
    return make_error(ErrorCode::kBadHandle, "copy session {} is unknown", session_id);
  }
  if (const Status status = found->second.disk->check_responsive(); !status) {
    sessions_.erase(found);
    return tl::unexpected(status.error());
  }
  found->second.expiry =
      Timer(server_.runtime, kSessionTimeout, [this, session_id] { sessions_.erase(session_id); });
  return &found->second;
}

Status CopySource::admit_transfer(uint64_t byte_count, bool is_background) {
  if (byte_count > kMaxTransferSize) {
    return make_error(ErrorCode::kInvalidArgument, "transfer of {} bytes exceeds the limit of {}",
                      byte_count, kMaxTransferSize);
  }
  if (!is_background || server_.write_load.try_admit_copy_read(byte_count)) return {};
  return make_error(ErrorCode::kRetryLater, "{} is at its limit for background copies",
                    server_.options.name);
}

CopySource::Outcome<pb::ListBatches> CopySource::handle_list_batches(
    rpc::Call<pb::ListBatches> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  pb::ListBatches::Reply reply;
  const size_t first_index = std::min(call.request.first_index(), session->batches.size());
  const size_t count = std::min(session->batches.size() - first_index, kPageSize);
  for (const BatchPointer& batch : std::span(session->batches).subspan(first_index, count)) {
    pb::ListBatches::Entry& entry = *reply.add_entries();
    entry.set_layout_id(batch->id.layout_id);
    entry.set_transaction(batch->id.transaction);
    entry.set_sequence(batch->id.sequence);
    entry.set_payload_size(batch->payload->get_described_size());
    entry.set_stored_size(batch->payload->size);
    entry.set_extent_count(batch->lost_writes ? batch->lost_writes->lengths_size()
                                              : batch->extents.size());
  }
  co_return reply;
}

CopySource::Outcome<pb::FetchBatches> CopySource::handle_fetch_batches(
    rpc::Call<pb::FetchBatches> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  pb::FetchBatches::Reply reply;
  DiskReadPlan plan;
  std::optional<uint64_t> previous_index;
  for (const uint64_t index : call.request.indexes()) {
    if (index >= session->batches.size() || std::exchange(previous_index, index) >= index ||
        plan.get_size() > kMaxTransferSize) {
      co_return make_error(ErrorCode::kInvalidArgument,
                           "cannot fetch batch {} of {} after {} bytes", index,
                           session->batches.size(), plan.get_size());
    }
    *reply.add_batches() = session->batches[index]->encode();
    plan.add_payload(session->batches[index]->payload);
  }
  if (call.request.omits_payloads()) co_return reply;
  CO_RETURN_IF_ERROR(admit_transfer(plan.get_size(), call.request.is_background()));
  const StorePointer store = session->store;
  CO_ASSIGN_OR_RETURN(ChecksummedData data,
                      co_await store->read(std::move(plan), OutputForm::kVerifiedBlocks));
  co_return rpc::Response<pb::FetchBatches>(std::move(reply), std::move(data.buffers));
}

CopySource::Outcome<pb::ListExtents> CopySource::handle_list_extents(
    rpc::Call<pb::ListExtents> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  pb::ListExtents::Reply reply;
  StoredExtents page =
      session->index->find_extents({call.request.start_offset(), kMaxFileSize}, kPageSize);
  encode_page_fragments(page, server_.runtime.get_size_limit(kMaxPageFragmentBytes), reply);
  *reply.mutable_extents() = encode_extents(page);
  co_return reply;
}

CopySource::Outcome<pb::FetchExtents> CopySource::handle_fetch_extents(
    rpc::Call<pb::FetchExtents> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  if (!session->fragments.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "a shard does not have whole extents");
  }
  CO_ASSIGN_OR_RETURN(const StoredExtents requested, decode_extents(call.request.extents()));
  StoredExtents present;
  StoredExtents missing;
  for (const StoredExtent& extent : requested)
    session->index->match_extent(extent, present, missing);
  const DiskPointer disk = session->disk;
  const StorePointer store = session->store;
  if (!missing.empty())
    co_await match_batches(disk->get_storage(), session->batches, present, missing);
  pb::FetchExtents::Reply reply;
  if (missing.empty()) {
    DiskReadPlan plan;
    plan.add_extents(present);
    CO_RETURN_IF_ERROR(admit_transfer(plan.get_size(), call.request.is_background()));
    Result<ChecksummedData> data =
        co_await store->read(std::move(plan), OutputForm::kVerifiedBlocks);
    if (data) {
      if (data->pieces) *reply.mutable_pieces() = std::move(*data->pieces);
      reply.mutable_chunk_checksums()->Add(data->chunk_checksums.begin(),
                                           data->chunk_checksums.end());
      co_return rpc::Response<pb::FetchExtents>(std::move(reply), std::move(data->buffers));
    }
    for (const StoredExtent& extent : present) store->find_corrupt_parts(extent, missing);
    if (missing.empty()) co_return tl::unexpected(std::move(data.error()));
  }
  *reply.mutable_unavailable() = encode_extents(missing);
  reply.set_is_loss_permanent(!store->has_unreadable_chunks());
  co_return reply;
}

CopySource::Outcome<pb::FetchFragments> CopySource::handle_fetch_fragments(
    rpc::Call<pb::FetchFragments> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  FragmentRowsList fragments;
  uint64_t byte_count = 0;
  for (const pb::FetchFragments::Rows& requested : call.request.batches()) {
    FragmentRows& fragment = fragments.emplace_back();
    const auto found = session->fragments.find(
        {requested.layout_id(), requested.transaction(), requested.sequence()});
    if (found == session->fragments.end()) continue;
    fragment = {found->second,
                RangeSet::decode_ranges(requested.rows())
                    .intersect({0, found->second->fragment->geometry.get_row_count()})};
    byte_count += fragment.get_size();
  }
  IntactCells cells;
  if (call.request.omits_payload()) {
    remove_damaged_rows({}, fragments);
  } else {
    CO_RETURN_IF_ERROR(admit_transfer(byte_count, call.request.is_background()));
    const StorePointer store = session->store;
    cells = co_await read_intact_cells(*store, fragments);
  }
  pb::FetchFragments::Reply reply;
  reply.mutable_chunk_checksums()->Add(cells.data.chunk_checksums.begin(),
                                       cells.data.chunk_checksums.end());
  for (const FragmentRows& fragment : fragments) {
    fragment.rows.encode_ranges(*reply.add_batches()->mutable_rows());
  }
  reply.set_is_loss_permanent(!cells.has_read_error);
  co_return rpc::Response<pb::FetchFragments>(std::move(reply), std::move(cells.data.buffers));
}

CopySource::Outcome<pb::DecodeFragments> CopySource::handle_decode_fragments(
    rpc::Call<pb::DecodeFragments> call) {
  CO_ASSIGN_OR_RETURN(const Session* session, use_session(call.request.session_id()));
  const DiskPointer disk = session->disk;
  co_return co_await decode_service_.decode_fragments(disk->get_storage(), call.request);
}

CopySource::Outcome<pb::CloseCopy> CopySource::handle_close_copy(rpc::Call<pb::CloseCopy> call) {
  sessions_.erase(call.request.session_id());
  co_return pb::CloseCopy::Reply();
}

}  // namespace leasefs::data
