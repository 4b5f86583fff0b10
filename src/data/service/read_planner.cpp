#include "data/service/read_planner.h"

#include "protocol/erasure/fragment_map.h"

namespace leasefs::data {
namespace {

// What all shards together may send for one READ. Tiny extents in compressed blocks or in degraded
// rows need many times the requested bytes, so the map then ends early.
constexpr SizeLimit kMaxShardReplyBytes{"bytes of the replies to a shard read", 7 * kMiB, 4 * kKiB};
constexpr uint64_t kMapBytesPerRun = 128;

// The map depends only on the batch and the offset in it of each byte, not on how this shard's
// index divides the extents, or on where it stores them.
class FragmentMapBuilder {
 public:
  FragmentMapBuilder(RedundancyScheme scheme, ShardMask missing_shards, uint64_t max_cost)
      : scheme_(scheme), missing_shards_(missing_shards), max_cost_(max_cost) {}

  // Returns false if an extent is not in a fragment of the scheme.
  bool add_range(const ExtentIndex& index, ByteRange range) {
    for (ExtentIndex::Iterator extent(index, range.offset);
         extent != ExtentIndex::end() && extent->offset < range.end && !is_full(); ++extent) {
      const FragmentPointer& fragment = extent->payload->fragment;
      if (!fragment || fragment->geometry.scheme != scheme_) return false;
      const ByteRange part = extent->get_range().intersect(range);
      add_bytes(nullptr, 0, part.offset - range.offset);
      add_bytes(extent->payload, extent->payload_offset + (part.offset - extent->offset),
                part.end - part.offset);
      range.offset = part.end;
    }
    add_bytes(nullptr, 0, range.end - range.offset);
    return true;
  }

  DiskReadPlan finish(uint32_t shard_index, std::string& serialized_map) {
    finish_run();
    if (map_.pieces().stored_sizes().empty()) map_.clear_pieces();
    const std::vector<BatchRow> degraded_rows = list_degraded_rows(map_, scheme_, missing_shards_);
    for (const auto [batch_index, row] : degraded_rows) {
      map_.add_row_checksums(payloads_[batch_index]->fragment->row_checksums[row]);
    }
    serialized_map = map_.SerializeAsString();
    DiskReadPlan plan;
    visit_shard_payload(
        map_, scheme_, degraded_rows, shard_index, [&](uint32_t batch_index, const CellPart& part) {
          plan.add_cell_part(payloads_[batch_index], part.row, part.offset, part.length);
        });
    return plan;
  }

 private:
  // Consecutive requested bytes that are also consecutive in the original bytes of one batch.
  struct Run {
    PayloadPointer payload;  // Null for a hole.
    uint32_t offset = 0;
    uint32_t length = 0;
  };

  [[nodiscard]] bool is_full() const { return cost_ >= max_cost_; }

  void add_bytes(const PayloadPointer& payload, uint32_t offset, uint32_t length) {
    if (length == 0) return;
    const bool is_continuation =
        payload && run_.payload ? payload->fragment->batch_id == run_.payload->fragment->batch_id &&
                                      offset == run_.offset + run_.length
                                : payload == run_.payload;
    if (!is_continuation) {
      finish_run();
      run_ = {payload, offset};
    }
    run_.length += length;
  }

  void finish_run() {
    if (run_.length == 0 || is_full()) return;
    cost_ += kMapBytesPerRun;
    map_.set_original_size(map_.original_size() + run_.length);
    if (!run_.payload) return add_plain_bytes(0, 0, run_.length);
    const uint32_t number = find_or_add_batch(run_.payload);
    const BlockTable& blocks = run_.payload->fragment->blocks;
    if (blocks.is_empty()) return add_plain_bytes(number, run_.offset, run_.length);
    const ByteRange range{run_.offset, run_.offset + run_.length};
    for (size_t index = blocks.find_block(range.offset); index < blocks.get_block_count();
         ++index) {
      const PayloadBlock block = blocks.get_block(index);
      const ByteRange part = range.intersect({block.original_offset, block.get_original_end()});
      if (part.is_empty()) break;
      const uint32_t offset = part.offset - block.original_offset;
      if (block.is_compressed()) {
        add_piece(find_or_add_block(number, block), offset, part.end - part.offset);
      } else {
        add_plain_bytes(number, block.stored_offset + offset, part.end - part.offset);
      }
    }
  }

  uint32_t find_or_add_batch(const PayloadPointer& payload) {
    const StoredFragment& fragment = *payload->fragment;
    const auto [entry, is_new] =
        batch_numbers_.try_emplace(fragment.batch_id, payloads_.size() + 1);
    if (is_new) {
      payloads_.push_back(payload);
      map_.add_layout_ids(fragment.batch_id.layout_id);
      map_.add_transactions(fragment.batch_id.transaction);
      map_.add_sequences(fragment.batch_id.sequence);
      map_.add_batch_sizes(fragment.geometry.batch_size);
    }
    return entry->second;
  }

  uint32_t find_or_add_block(uint32_t batch_number, const PayloadBlock& block) {
    const auto [entry, is_new] =
        block_numbers_.try_emplace({batch_number, block.stored_offset}, block_numbers_.size() + 1);
    if (is_new) {
      map_.mutable_pieces()->add_stored_sizes(block.stored_size);
      add_span(batch_number, block.stored_offset, block.stored_size);
    }
    return entry->second;
  }

  void add_plain_bytes(uint32_t batch_number, uint32_t offset, uint32_t length) {
    add_piece(0, 0, length);
    add_span(batch_number, offset, length);
  }

  void add_piece(uint32_t block_number, uint32_t offset, uint32_t length) {
    pb::PieceMap& pieces = *map_.mutable_pieces();
    pieces.add_lengths(length);
    pieces.add_block_numbers(block_number);
    pieces.add_offsets(offset);
  }

  void add_span(uint32_t batch_number, uint32_t offset, uint32_t length) {
    if (batch_number > 0)
      cost_ +=
          estimate_cost(payloads_[batch_number - 1]->fragment->geometry, {offset, offset + length});
    const int last = map_.span_lengths_size() - 1;
    if (last >= 0 && map_.span_batch_numbers(last) == batch_number &&
        map_.span_offsets(last) + map_.span_lengths(last) == offset) {
      return map_.set_span_lengths(last, map_.span_lengths(last) + length);
    }
    map_.add_span_batch_numbers(batch_number);
    map_.add_span_offsets(offset);
    map_.add_span_lengths(length);
  }

  [[nodiscard]] uint64_t estimate_cost(const FragmentGeometry& geometry, ByteRange stored) const {
    bool is_degraded = false;
    if (missing_shards_ != 0) {
      visit_cell_parts(geometry, stored, [&](const CellPart& part) {
        is_degraded |= (missing_shards_ & get_shard_bit(part.shard_index)) != 0;
      });
    }
    if (!is_degraded) return stored.end - stored.offset;
    const ByteRange rows = geometry.find_rows(stored);
    return (rows.end - rows.offset) * geometry.get_row_size();
  }

  RedundancyScheme scheme_;
  ShardMask missing_shards_;
  uint64_t max_cost_;
  uint64_t cost_ = 0;
  Run run_;
  pb::FragmentMap map_;
  std::vector<PayloadPointer> payloads_;  // By batch index.
  absl::btree_map<BatchId, uint32_t> batch_numbers_;
  absl::flat_hash_map<std::pair<uint32_t, uint32_t>, uint32_t> block_numbers_;
};

ByteRange get_requested_range(const pb::Read::Request& request, int index) {
  return {request.offsets(index), request.offsets(index) + request.lengths(index)};
}

std::optional<DiskReadPlan> plan_shard_read(FragmentMapBuilder builder, const ExtentIndex& index,
                                            const pb::Read::Request& request,
                                            pb::Read::Reply& reply) {
  for (int i = 0; i < request.offsets_size(); ++i) {
    if (!builder.add_range(index, get_requested_range(request, i))) return std::nullopt;
  }
  return builder.finish(request.shard_index(), *reply.mutable_fragment_map());
}

std::optional<DiskReadPlan> plan_mirror_read(const ExtentIndex& index,
                                             const pb::Read::Request& request) {
  DiskReadPlan plan;
  for (int i = 0; i < request.offsets_size(); ++i) {
    plan.add_range(index, get_requested_range(request, i));
  }
  for (const DiskReadPlan::Part& part : plan.get_parts()) {
    if (part.payload->fragment) return std::nullopt;
  }
  return plan;
}

}  // namespace

Result<DiskReadPlan> plan_read(Runtime& runtime, const ExtentIndex& index, RedundancyScheme scheme,
                               const pb::Read::Request& request, pb::Read::Reply& reply) {
  std::optional<DiskReadPlan> plan =
      scheme.is_erasure_coded() ? plan_shard_read({scheme, request.missing_shard_mask(),
                                                   runtime.get_size_limit(kMaxShardReplyBytes)},
                                                  index, request, reply)
                                : plan_mirror_read(index, request);
  if (plan) return std::move(*plan);
  return make_error(ErrorCode::kCorrupt, "stripe {} is not stored as {}", request.stripe(),
                    scheme.is_erasure_coded() ? describe_scheme(scheme) : "mirrors");
}

}  // namespace leasefs::data
