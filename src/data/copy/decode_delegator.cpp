#include "data/copy/decode_delegator.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "common/task_group.h"
#include "data/copy/decode_service.h"
#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

// A smaller transfer is not worth the further round trip.
constexpr SizeLimit kMinDelegatedBytes{"bytes of a delegated decoding", 32 * kKiB, 1};
constexpr Duration kConnectionPollInterval = 100ms;

uint64_t sum_sizes(const FragmentRowsList& fragments) {
  uint64_t byte_count = 0;
  for (const FragmentRows& fragment : fragments) byte_count += fragment.get_size();
  return byte_count;
}

}  // namespace

DecodeDelegator::DecodeDelegator(Storage& storage, ShardSources& sources) : storage_(storage) {
  ShardMask shards = 0;
  for (ShardSource& source : sources) {
    if (source.reply.is_incomplete() || (shards & get_shard_bit(source.shard_index)) != 0) continue;
    shards |= get_shard_bit(source.shard_index);
    decoders_.push_back({&source, storage.get_runtime().generate_random()});
  }
}

std::vector<DecodeDelegator::Decoder*> DecodeDelegator::rank_decoders() {
  std::vector<Decoder*> ranked;
  for (Decoder& decoder : decoders_) {
    if (decoder.source->status && decoder.source->session.is_connected()) {
      ranked.push_back(&decoder);
    }
  }
  std::ranges::sort(ranked, {}, [](const Decoder* decoder) {
    return std::tuple(decoder->has_failed, decoder->pending_bytes, decoder->total_bytes,
                      decoder->random_rank);
  });
  return ranked;
}

Task<> DecodeDelegator::add_decoded_cells(FragmentDrafts& drafts) {
  FragmentRowsList requested;
  requested.reserve(drafts.size());
  for (const FragmentDraft& draft : drafts) {
    requested.emplace_back(draft.original.payload, draft.find_needed_rows());
  }
  const uint64_t byte_count = sum_sizes(requested);
  const std::vector<Decoder*> ranked = rank_decoders();
  if (byte_count < storage_.get_runtime().get_size_limit(kMinDelegatedBytes) ||
      ranked.size() < drafts.front().get_fragment().geometry.scheme.data_shard_count ||
      ranked.front()->has_failed) {
    co_return;
  }
  pb::DecodeFragments::Request request;
  for (const Decoder* decoder : ranked) {
    pb::DecodeFragments::Source& message = *request.add_sources();
    message.set_address(decoder->source->address);
    message.set_session_id(decoder->source->reply.session_id());
    message.set_shard_index(decoder->source->shard_index);
  }
  for (const FragmentRows& fragment : requested) {
    pb::StoredFragment& message = *request.add_fragments() =
        encode_fragment(*fragment.payload->fragment);
    message.clear_rows();
    fragment.rows.encode_ranges(*message.mutable_rows());
  }

  Decoder& decoder = *ranked.front();
  decoder.pending_bytes += byte_count;
  decoder.total_bytes += byte_count;
  const absl::Cleanup on_exit = [&] { decoder.pending_bytes -= byte_count; };
  TaskGroup call(storage_.get_runtime());
  call.spawn_task(call_decoder(decoder, std::move(request), requested, drafts));
  // Only this server learns that a source is down, and the decoder may be waiting for that one.
  while (call.is_running() && !decoder.has_failed && rank_decoders().size() == ranked.size()) {
    co_await call.wait_for_task(kConnectionPollInterval);
  }
  if (call.has_failed() && !std::exchange(decoder.has_failed, true)) {
    spdlog::debug("{} decodes no further rows: {}", decoder.source->address,
                  call.get_status().error().message);
  }
}

Task<Status> DecodeDelegator::call_decoder(Decoder& decoder, pb::DecodeFragments::Request request,
                                           const FragmentRowsList& requested,
                                           FragmentDrafts& drafts) {
  CO_ASSIGN_OR_RETURN(auto response,
                      co_await decoder.source->session.fetch_from_source<pb::DecodeFragments>(
                          std::move(request), sum_sizes(requested)));
  storage_.get_runtime().reach_fault_point("rows_decoded_by_peer");
  co_return co_await take_fetched_cells(
      storage_, requested, drafts.front().get_fragment().shard_index, response.reply.cells(),
      std::move(response.payload), [&](size_t index) -> CellMap& { return drafts[index].cells; });
}

}  // namespace leasefs::data
