#include "data/copy/fragment_fetcher.h"

#include <spdlog/spdlog.h>

#include "protocol/erasure/row_codec.h"

namespace leasefs::data {
namespace {

// By shard index, the cells that the peers have sent of one batch.
using PeerCells = std::vector<CellMap>;

// Returns the cells of further shards that the decoding of `row` needs.
size_t count_lacking_cells(const FragmentGeometry& geometry, uint32_t row, const PeerCells& cells) {
  size_t known_count = 0;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (geometry.get_cell_size(index, row) == 0 || cells[index].contains(row)) ++known_count;
  }
  return subtract_saturating(geometry.scheme.data_shard_count, known_count);
}

// Returns the cell of `fragment` in `row`, or nullopt if the row fails its checksum.
std::optional<Buffer> decode_cell(RowCodec& codec, const StoredFragment& fragment, uint32_t row,
                                  const PeerCells& peer_cells, const Buffer& scratch) {
  const FragmentGeometry& geometry = fragment.geometry;
  RowCells cells;
  for (size_t index = 0; index < peer_cells.size(); ++index) {
    const auto found = peer_cells[index].find(row);
    if (found != peer_cells[index].end()) cells[index] = found->second.get_view();
  }
  if (!codec.decode_row(geometry, row, cells, fragment.row_checksums[row], scratch.data())) {
    return std::nullopt;
  }
  std::array<char*, kMaxShardCount> slots;
  for (size_t index = 0; index < peer_cells.size(); ++index) {
    slots[index] = scratch.data() + index * geometry.get_cell_size(0, row);
    cells[index] = {slots[index], geometry.get_cell_size(index, row)};
  }
  const auto [data_count, parity_count] = geometry.scheme;
  if (fragment.shard_index >= data_count) {
    codec.encode_row(cells, std::span(slots).subspan(data_count, parity_count));
  }
  return Buffer::copy_from(cells[fragment.shard_index]);
}

pb::FetchFragments::Request encode_fetch_request(const FragmentRowsList& fragments) {
  pb::FetchFragments::Request request;
  for (const FragmentRows& fragment : fragments) {
    const BatchId id = fragment.payload->fragment->batch_id;
    pb::FetchFragments::Rows& message = *request.add_batches();
    message.set_layout_id(id.layout_id);
    message.set_transaction(id.transaction);
    message.set_sequence(id.sequence);
    fragment.rows.encode_ranges(*message.mutable_rows());
  }
  return request;
}

// Returns the `rows` that the cells of `holders`, by row, determine on the shard of `fragment`.
RangeSet select_obtainable_rows(const StoredFragment& fragment, const RangeSet& rows,
                                std::span<const ShardMask> holders) {
  const RedundancyScheme scheme = fragment.geometry.scheme;
  RangeSet obtainable;
  visit_rows(rows, [&](uint32_t row) {
    ShardMask known_shards = holders[row];
    for (uint32_t index = 0; index < scheme.data_shard_count; ++index) {
      if (fragment.geometry.get_cell_size(index, row) == 0) known_shards |= get_shard_bit(index);
    }
    if (can_restore_shard(known_shards, fragment.shard_index, scheme.data_shard_count)) {
      obtainable.add_range({row, row + 1});
    }
  });
  return obtainable;
}

}  // namespace

struct FragmentFetcher::Transfer {
  FragmentDrafts drafts;
  // These have one element per draft.
  std::vector<PeerCells> peer_cells;
  FragmentRowsList needed;  // The rows to fetch.

  // Invokes `visit` with the draft's index, the row and count_lacking_cells() of each needed cell.
  template <typename Visitor>
  void visit_needed_cells(Visitor visit) const {
    for (size_t index = 0; index < drafts.size(); ++index) {
      visit_rows(needed[index].rows, [&](uint32_t row) {
        if (!drafts[index].needs_cell(row)) return;
        visit(index, row,
              count_lacking_cells(drafts[index].get_fragment().geometry, row, peer_cells[index]));
      });
    }
  }

  // The least number of further sources, unless one has the target's shard index.
  [[nodiscard]] size_t count_needed_sources() const {
    size_t source_count = 0;
    visit_needed_cells([&](size_t /*index*/, uint32_t /*row*/, size_t lacking_count) {
      source_count = std::max(source_count, lacking_count);
    });
    return source_count;
  }

  // Returns one element per draft.
  [[nodiscard]] FragmentRowsList select_rows(uint32_t shard_index) const {
    FragmentRowsList selected;
    for (const FragmentDraft& draft : drafts) selected.push_back({draft.original.payload});
    visit_needed_cells([&](size_t index, uint32_t row, size_t lacking_count) {
      if (lacking_count > 0 && shard_index < peer_cells[index].size() &&
          drafts[index].get_fragment().geometry.get_cell_size(shard_index, row) > 0 &&
          !peer_cells[index][shard_index].contains(row)) {
        selected[index].rows.add_range({row, row + 1});
      }
    });
    return selected;
  }

  // Returns the number of rows that fail their checksum.
  size_t decode_cells() {
    const RedundancyScheme scheme = drafts.front().get_fragment().geometry.scheme;
    RowCodec codec(scheme);
    const Buffer scratch = Buffer::allocate(size_t{scheme.get_replica_count()} * kCellSize);
    size_t failure_count = 0;
    visit_needed_cells([&](size_t index, uint32_t row, size_t lacking_count) {
      const StoredFragment& fragment = drafts[index].get_fragment();
      if (lacking_count > 0 || fragment.geometry.scheme != scheme) return;
      if (auto cell = decode_cell(codec, fragment, row, peer_cells[index], scratch)) {
        drafts[index].cells[row] = std::move(*cell);
      } else {
        ++failure_count;
      }
    });
    return failure_count;
  }
};

uint32_t FragmentFetcher::get_amplification() const {
  const bool has_twin = !sources_.empty() && !sources_.front()->reply.is_incomplete() &&
                        sources_.front()->shard_index == target_.shard_index;
  return has_twin ? 1 : target_.data_shard_count;
}

Task<Status> FragmentFetcher::fetch_cells(FragmentDrafts& drafts, bool is_repair) {
  if (drafts.empty()) co_return Status();
  const auto transfer = std::make_shared<Transfer>(std::move(drafts));
  uint64_t byte_count = 0;
  for (const FragmentDraft& draft : transfer->drafts) {
    transfer->peer_cells.emplace_back(draft.get_fragment().geometry.scheme.get_replica_count());
    byte_count +=
        transfer->needed.emplace_back(draft.original.payload, draft.find_needed_rows()).get_size() *
        get_amplification();
  }
  if (is_repair || !has_enough_complete_sources()) {
    co_await remove_unobtainable_rows(transfer->needed);
  }
  const uint32_t own_index = target_.shard_index;
  Status status;
  for (auto next = sources_.begin(); next != sources_.end() && status;) {
    size_t source_count = transfer->count_needed_sources();
    if (source_count == 0) break;
    if ((*next)->shard_index == own_index) source_count = 1;
    std::vector<Task<Status>> fetches;
    for (; next != sources_.end() && fetches.size() < source_count; ++next) {
      if ((*next)->status) fetches.push_back(fetch_from_source(**next, *transfer));
    }
    status = co_await wait_for_all(target_.storage.get_runtime(), std::move(fetches));
  }
  const auto failure_count = std::make_shared<size_t>();
  co_await target_.storage.run_computation(
      byte_count, [transfer, failure_count] { *failure_count = transfer->decode_cells(); });
  if (*failure_count > 0) {
    spdlog::error("{} rows that were decoded for {} fail their checksums", *failure_count,
                  target_.name);
  }
  drafts = std::move(transfer->drafts);
  const bool is_complete = std::ranges::all_of(
      drafts, [](const FragmentDraft& draft) { return draft.find_needed_rows().is_empty(); });
  for (const ShardSource* source : sources_) {
    if (status && !is_complete) status = source->status;
  }
  co_return status;
}

bool FragmentFetcher::has_enough_complete_sources() const {
  ShardMask shards = 0;
  for (const ShardSource* source : sources_) {
    if (source->status && !source->reply.is_incomplete())
      shards |= get_shard_bit(source->shard_index);
  }
  return can_restore_shard(shards, target_.shard_index, target_.data_shard_count);
}

Task<> FragmentFetcher::remove_unobtainable_rows(FragmentRowsList& fragments) {
  pb::FetchFragments::Request request = encode_fetch_request(fragments);
  request.set_omits_payload(true);
  std::vector<std::pair<ShardSource*, Future<Result<rpc::Response<pb::FetchFragments>>>>> calls;
  for (ShardSource* source : sources_) {
    if (source->status)
      calls.emplace_back(source, source->session.call_source<pb::FetchFragments>(request));
  }
  std::vector<std::vector<ShardMask>> holders;  // By fragment and row.
  for (const FragmentRows& fragment : fragments) {
    holders.emplace_back(fragment.payload->fragment->geometry.get_row_count());
  }
  for (auto& call : calls) {
    ShardSource& source = *call.first;
    const auto response = co_await call.second;
    if (!response) source.status = tl::unexpected(response.error());
    if (!response || response->reply.batches_size() != std::ssize(holders)) continue;
    for (size_t index = 0; index < holders.size(); ++index) {
      const RangeSet rows = RangeSet::decode_ranges(response->reply.batches(index).rows());
      visit_rows(rows.intersect({0, holders[index].size()}),
                 [&](uint32_t row) { holders[index][row] |= get_shard_bit(source.shard_index); });
    }
  }
  for (size_t index = 0; index < fragments.size(); ++index) {
    FragmentRows& fragment = fragments[index];
    fragment.rows =
        select_obtainable_rows(*fragment.payload->fragment, fragment.rows, holders[index]);
  }
}

// Fails only with kRetryLater. Any other error ends the use of the source.
Task<Status> FragmentFetcher::fetch_from_source(ShardSource& source, Transfer& transfer) {
  const FragmentRowsList requested = transfer.select_rows(source.shard_index);
  pb::FetchFragments::Request request = encode_fetch_request(requested);
  // Only the source of a move serves many targets. Deferring one of k would waste the other
  // replies.
  request.set_is_background(!target_.is_urgent() && source.shard_index == target_.shard_index);
  uint64_t byte_count = 0;
  for (const FragmentRows& fragment : requested) {
    for (const ByteRange rows : fragment.rows.get_ranges()) {
      byte_count += fragment.payload->fragment->geometry.sum_cell_sizes(source.shard_index, rows);
    }
  }
  if (byte_count == 0) co_return Status();
  auto response =
      co_await source.session.fetch_from_source<pb::FetchFragments>(std::move(request), byte_count);
  if (has_error(response, ErrorCode::kRetryLater)) co_return tl::unexpected(response.error());
  Status status = response.map([](const auto&) {});
  const auto get_cells = [&](size_t index) -> CellMap& {
    return source.shard_index == target_.shard_index
               ? transfer.drafts[index].cells
               : transfer.peer_cells[index][source.shard_index];
  };
  if (status) {
    may_have_missed_bytes_ |= !response->reply.is_loss_permanent();
    status = co_await take_fetched_cells(target_.storage, requested, source.shard_index,
                                         response->reply, std::move(response->payload), get_cells);
  }
  if (!status) source.status = std::move(status);
  co_return Status();
}

Task<Status> take_fetched_cells(Storage& storage, const FragmentRowsList& requested,
                                uint32_t shard_index, const pb::FetchFragments::Reply& reply,
                                BufferList payload, std::function<CellMap&(size_t)> get_cells) {
  Buffer bytes = make_contiguous(payload);
  CO_RETURN_IF_ERROR(co_await verify_payload(storage, bytes, reply.chunk_checksums()));
  bool is_valid = std::ssize(requested) == reply.batches_size();
  for (size_t index = 0; index < requested.size() && is_valid; ++index) {
    const RangeSet rows = RangeSet::decode_ranges(reply.batches(index).rows());
    if (rows.is_empty()) continue;
    RangeSet unrequested = rows;
    for (const ByteRange range : requested[index].rows.get_ranges())
      unrequested.remove_range(range);
    is_valid = unrequested.is_empty() && take_cells(requested[index].payload->fragment->geometry,
                                                    shard_index, rows, bytes, get_cells(index));
  }
  if (is_valid && bytes.empty()) co_return Status();
  co_return make_error(ErrorCode::kCorrupt, "shard {} sent rows that were not requested",
                       shard_index);
}

}  // namespace leasefs::data
