#include "data/copy/decode_service.h"

#include "common/task_group.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

Result<FragmentDrafts> parse_drafts(const pb::DecodeFragments::Request& request) {
  FragmentRowsList fragments;
  uint64_t byte_count = 0;
  for (const pb::StoredFragment& message : request.fragments()) {
    ASSIGN_OR_RETURN(const StoredFragment fragment, decode_fragment(message));
    byte_count += fragments.emplace_back(make_lost_fragment(fragment), fragment.rows).get_size();
    const StoredFragment& first = *fragments.front().payload->fragment;
    if (fragment.shard_index != first.shard_index ||
        fragment.geometry.scheme != first.geometry.scheme) {
      return make_error(ErrorCode::kInvalidArgument, "the fragments belong to different shards");
    }
  }
  const auto has_valid_index = [](const pb::DecodeFragments::Source& source) {
    return source.shard_index() < kMaxShardCount;
  };
  if (fragments.empty() || byte_count > kMaxTransferSize ||
      std::cmp_greater(request.sources_size(), kMaxShardCount) ||
      !std::ranges::all_of(request.sources(), has_valid_index)) {
    return make_error(
        ErrorCode::kInvalidArgument,
        "cannot decode {} fragments of {} bytes (limit {}) from {} sources (limit {})",
        fragments.size(), byte_count, kMaxTransferSize, request.sources_size(), kMaxShardCount);
  }
  return create_drafts(std::move(fragments));
}

}  // namespace

Task<Result<rpc::Response<pb::DecodeFragments>>> DecodeService::decode_fragments(
    Storage& storage, const pb::DecodeFragments::Request& request) {
  CO_ASSIGN_OR_RETURN(FragmentDrafts drafts, parse_drafts(request));
  TaskGroup group(runtime_);
  group.spawn_task(fetch_cells(storage, request, drafts));
  if (group.is_running() && !co_await group.wait_for_task(kDecodeTimeout)) {
    // A connection to a machine that lost power never closes by itself.
    for (const auto& source : request.sources()) channels_.erase(source.address());
    // kTimeout would end the caller's use of this server as a source.
    co_return make_error(ErrorCode::kNotReady, "the sources have not sent their cells within {} s",
                         convert_to_seconds(kDecodeTimeout));
  }
  if (group.has_failed()) {
    co_return make_error(ErrorCode::kNotReady, "a source has failed: {}",
                         group.get_status().error().message);
  }

  rpc::Response<pb::DecodeFragments> response;
  BufferList cells;
  for (const FragmentDraft& draft : drafts) {
    RangeSet rows;
    for (const auto& [row, cell] : draft.cells) {
      rows.add_range({row, row + 1});
      cells.push_back(cell);
    }
    rows.encode_ranges(*response.reply.mutable_cells()->add_batches()->mutable_rows());
  }
  if (cells.empty()) co_return response;
  response.payload = {concatenate_buffers(cells)};
  const std::vector<uint32_t> checksums = compute_chunk_checksums(response.payload);
  response.reply.mutable_cells()->mutable_chunk_checksums()->Add(checksums.begin(),
                                                                 checksums.end());
  co_return response;
}

Task<Status> DecodeService::fetch_cells(Storage& storage,
                                        const pb::DecodeFragments::Request& request,
                                        FragmentDrafts& drafts) {
  const StoredFragment& first = drafts.front().get_fragment();
  FragmentFetcher::Target target{.storage = storage,
                                 .shard_index = first.shard_index,
                                 .data_shard_count = first.geometry.scheme.data_shard_count,
                                 .name = fmt::format("shard {} of a peer", first.shard_index)};
  uint64_t byte_count = 0;
  for (const FragmentDraft& draft : drafts) {
    byte_count += uint64_t{draft.original.get_size()} * target.data_shard_count;
  }
  const Semaphore::Permit permit = co_await window_.admit_fetch(byte_count);
  ShardSources sources;
  std::vector<ShardSource*> ranked_sources;
  for (const pb::DecodeFragments::Source& source : request.sources()) {
    rpc::ChannelPointer& channel = channels_[source.address()];
    if (!channel || !channel->is_open()) {
      channel = rpc::Channel::create(runtime_, network_.connect(source.address()), nullptr);
    }
    pb::OpenCopy::Reply session;
    session.set_session_id(source.session_id());
    sources.emplace_back(runtime_, channel, source.address(), source.shard_index(), session)
        .session.mark_borrowed();
    ranked_sources.push_back(&sources.back());
  }
  FragmentFetcher fetcher(std::move(target), std::move(ranked_sources));
  CO_RETURN_IF_ERROR(co_await fetcher.fetch_cells(drafts));
  window_.record_reply(byte_count);
  co_return Status();
}

}  // namespace leasefs::data
