#include "data/copy/shard_copy.h"

#include "common/task_group.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

// A transfer from several sources may be this many times as large as that from one.
constexpr uint64_t kDecodedTransferFactor = 2;

// The order differs between the shards that are rebuilt at once, which spreads their reads.
std::vector<ShardSource*> rank_sources(ShardSources& sources, uint32_t own_index) {
  std::vector<ShardSource*> ranked;
  for (ShardSource& source : sources) ranked.push_back(&source);
  std::ranges::sort(ranked, {}, [own_index](const ShardSource* source) {
    return std::tuple(source->shard_index != own_index, source->reply.is_incomplete(),
                      source->shard_index - own_index, source->reply.session_id());
  });
  return ranked;
}

}  // namespace

ShardCopy::ShardCopy(CopyTarget target, ShardSources& sources)
    : target_(target),
      fetcher_({.storage = target.server.storage,
                .shard_index = target.replica.get_key().shard_index,
                .data_shard_count = target.replica.get_assignment().data_shard_count,
                .name = target.store.get_log().get_name(),
                .is_urgent = [this] { return target_.replica.is_copy_urgent(); }},
               rank_sources(sources, target.replica.get_key().shard_index)),
      delegator_(target.server.storage, sources) {}

Task<Status> ShardCopy::fetch_cells(FragmentDrafts& drafts) {
  if (!is_repairing_ && fetcher_.get_amplification() > 1) {
    co_await delegator_.add_decoded_cells(drafts);
  }
  co_return co_await fetcher_.fetch_cells(drafts, is_repairing_);
}

uint64_t ShardCopy::get_transfer_size() const {
  return target_.get_transfer_size() * kDecodedTransferFactor /
         std::max<uint64_t>(fetcher_.get_amplification(), kDecodedTransferFactor);
}

Task<Status> ShardCopy::copy_batches(ShardSource& source) {
  const auto is_needed = [this](BatchId id) {
    return !target_.store.has_batch(id) && !attempted_batches_.contains(id);
  };
  // The sizes in the list are those of whole batches.
  const uint64_t data_count = target_.replica.get_assignment().data_shard_count;
  CO_RETURN_IF_ERROR(source.status);
  const auto transfers =
      co_await source.session.plan_batch_transfers(get_transfer_size() * data_count, is_needed);
  if (!transfers) co_return source.status = tl::unexpected(transfers.error());
  TaskGroup pipeline(target_.server.runtime, CopyTarget::kPipelineDepth);
  for (const PeerSession::BatchTransfer& transfer : *transfers) {
    const auto attempt = [this, &source, &transfer] { return transfer_batches(source, transfer); };
    co_await pipeline.start_task(target_.run_transfer(
        transfer.byte_count / data_count * fetcher_.get_amplification(), attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Status> ShardCopy::transfer_batches(ShardSource& source,
                                         const PeerSession::BatchTransfer& transfer) {
  pb::FetchBatches::Request request;
  request.set_omits_payloads(true);
  std::vector<uint32_t> sizes;
  for (const auto& [index, entry] : transfer.batches) {
    if (target_.store.has_batch(get_entry_id(entry))) continue;  // Its client has sent it.
    request.add_indexes(index);
    sizes.push_back(entry.stored_size());
  }
  if (sizes.empty()) co_return Status();
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await source.session.call_source<pb::FetchBatches>(request));
  auto& batches = *response.reply.mutable_batches();
  FragmentRowsList fragments;
  for (int i = 0; i < batches.size() && i < std::ssize(sizes) && batches[i].has_fragment(); ++i) {
    CO_ASSIGN_OR_RETURN(const BatchPointer batch, StoredBatch::decode(batches[i], {}, sizes[i]));
    StoredFragment fragment = *batch->payload->fragment;
    fragment.shard_index = target_.replica.get_key().shard_index;
    fragments.push_back({make_lost_fragment(fragment), fragment.rows});
  }
  if (fragments.size() != sizes.size()) {
    co_return make_error(ErrorCode::kCorrupt, "the peer sent {} fragments; expected {}",
                         fragments.size(), sizes.size());
  }
  FragmentDrafts drafts = create_drafts(std::move(fragments));
  CO_RETURN_IF_ERROR(co_await fetch_cells(drafts));
  std::vector<Task<Status>> appends;
  for (size_t i = 0; i < drafts.size(); ++i) {
    attempted_batches_.insert(get_batch_id(batches[i]));
    if (!drafts[i].find_needed_rows().is_empty()) continue;
    Buffer payload = concatenate_buffers(drafts[i].get_payload());
    assign_fragment(drafts[i].get_fragment().encode(), compute_chunk_checksums({payload}),
                    batches[i]);
    appends.push_back(target_.store_batch(std::move(batches[i]), std::move(payload)));
  }
  co_return co_await wait_for_all(target_.server.runtime, std::move(appends));
}

Task<Status> ShardCopy::copy_committed_state(ShardSource& source, ExtentIndex& staged) {
  CO_ASSIGN_OR_RETURN(RecordSummary summary, decode_summary(source.reply.summary()));
  Storage& storage = target_.server.storage;
  const auto index = std::make_shared<ExtentIndex>();
  {
    FragmentPayloads payloads =
        co_await list_stored_fragments(storage, co_await target_.store.capture_image());
    for (const FragmentRows& fragment : staged.list_fragments()) {
      PayloadPointer& payload = payloads[fragment.payload->fragment->batch_id];
      if (!payload || FragmentRows{payload, fragment.rows}.lacks_cells())
        payload = fragment.payload;
    }
    CO_RETURN_IF_ERROR(co_await source.session.list_extents(
        [&](StoredExtents page, const pb::ListExtents::Reply& reply) {
          return add_extents(std::move(page), reply, payloads, index);
        }));
  }
  FragmentRowsList fragments =
      co_await select_fragments(storage, index, [](const FragmentRows& fragment) {
        return !fragment.payload->segment || fragment.lacks_cells();
      });
  PayloadReplacements replacements;
  Status status = co_await rebuild_fragments(std::move(fragments), replacements);
  co_await storage.process_extents(index->get_extent_count(),
                                   [index, replacements = std::move(replacements)]() mutable {
                                     for (const auto& replacement : std::exchange(replacements, {}))
                                       index->replace_payload(replacement);
                                   });
  target_.server.runtime.reach_fault_point("fragments_rebuilt");
  if (status && index->has_lost_extents()) target_.replica.require_copy_round();
  if (status) status = co_await target_.store.install_image(std::move(summary), index);
  const auto previous = std::make_shared<ExtentIndex>(std::exchange(staged, {}));
  storage.release_extents(previous->get_extent_count(), previous);
  if (!status) staged = std::move(*index);
  co_return status;
}

Task<Status> ShardCopy::add_extents(StoredExtents page, const pb::ListExtents::Reply& reply,
                                    FragmentPayloads& payloads,
                                    std::shared_ptr<ExtentIndex> index) {
  std::vector<PayloadPointer> listed;
  for (const pb::StoredFragment& message : reply.fragments()) {
    CO_ASSIGN_OR_RETURN(StoredFragment fragment, decode_fragment(message));
    fragment.shard_index = target_.replica.get_key().shard_index;
    PayloadPointer& payload = payloads[fragment.batch_id];
    if (!payload) payload = make_lost_fragment(std::move(fragment));
    listed.push_back(payload);
  }
  for (int i = 0; i < std::ssize(page); ++i) {
    if (i >= std::min(reply.fragment_indexes_size(), reply.payload_offsets_size()) ||
        reply.fragment_indexes(i) >= listed.size() ||
        uint64_t{reply.payload_offsets(i)} + page[i].length >
            listed[reply.fragment_indexes(i)]->get_described_size()) {
      co_return make_error(ErrorCode::kCorrupt,
                           "the peer listed no batch for the extent at offset {}", page[i].offset);
    }
    page[i].payload = listed[reply.fragment_indexes(i)];
    page[i].payload_offset = reply.payload_offsets(i);
  }
  const size_t extent_count = page.size();
  co_await target_.server.storage.process_extents(extent_count, [index, page = std::move(page)] {
    for (const StoredExtent& extent : page) index->insert(extent);
  });
  co_return Status();
}

Task<Status> ShardCopy::repair_fragments() {
  is_repairing_ = true;
  PayloadReplacements replacements;
  const Status status =
      co_await rebuild_fragments(co_await list_damaged_fragments(target_.store), replacements);
  if (replacements.empty()) co_return status;
  const size_t repaired_count = replacements.size();
  CO_RETURN_IF_ERROR(co_await target_.store.replace_payloads(std::move(replacements)));
  target_.server.metrics.repaired_extents.Increment(repaired_count);
  co_return status;
}

Task<Status> ShardCopy::rebuild_fragments(FragmentRowsList fragments,
                                          PayloadReplacements& replacements) {
  // The sources have the batches of one client close together.
  std::ranges::sort(fragments, {}, [](const FragmentRows& fragment) {
    return fragment.payload->fragment->batch_id;
  });
  TaskGroup pipeline(target_.server.runtime, CopyTarget::kPipelineDepth);
  for (FragmentRowsList& transfer : divide_fragments(std::move(fragments), get_transfer_size())) {
    uint64_t byte_count = 0;
    for (const FragmentRows& fragment : transfer) byte_count += fragment.get_size();
    const auto attempt = [this, transfer = std::move(transfer), &replacements] {
      return transfer_fragments(transfer, replacements);
    };
    co_await pipeline.start_task(
        target_.run_transfer(byte_count * fetcher_.get_amplification(), attempt));
  }
  co_return co_await pipeline.finish();
}

Task<Status> ShardCopy::transfer_fragments(FragmentRowsList fragments,
                                           PayloadReplacements& replacements) {
  FragmentDrafts drafts = create_drafts(std::move(fragments));
  co_await add_original_cells(target_.store, drafts);
  const Status status = co_await fetch_cells(drafts);
  if (has_error(status, ErrorCode::kRetryLater)) co_return status;
  const uint64_t byte_count = remove_useless_drafts(target_.store, drafts);
  CO_RETURN_IF_ERROR(target_.server.storage.check_copy_space(byte_count));
  CO_RETURN_IF_ERROR(co_await append_drafts(target_.store, std::move(drafts), replacements));
  if (byte_count > 0) target_.count_copied_bytes(byte_count);
  co_return status;
}

}  // namespace leasefs::data
