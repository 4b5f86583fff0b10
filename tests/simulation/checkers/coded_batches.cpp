#include "simulation/checkers/coded_batches.h"

#include "protocol/compression/batch_compression.h"
#include "protocol/erasure/batch_split.h"

namespace leasefs::simulation {

Result<std::optional<std::string>> CodedBatches::add_fragment(const pb::Batch& descriptor,
                                                              const Buffer& payload) {
  CodedBatch& batch = batches_[get_batch_id(descriptor)];
  const uint32_t shard_index = descriptor.fragment().shard_index();
  if (batch.fragments.try_emplace(shard_index, payload.get_view()).first->second !=
      payload.get_view()) {
    return make_error(ErrorCode::kCorrupt, "fragment {} does not fit the others", shard_index);
  }
  if (!batch.original && batch.fragments.size() == descriptor.fragment().data_shard_count()) {
    RETURN_IF_ERROR(join_batch(descriptor, batch));
  }
  return batch.original;
}

Status CodedBatches::join_batch(const pb::Batch& descriptor, CodedBatch& batch) {
  const auto geometry = FragmentGeometry::from_message(descriptor.fragment());
  const Buffer rows = Buffer::allocate(size_t{geometry.get_row_count()} * geometry.get_row_size());
  RowCodec codec(geometry.scheme);
  for (uint32_t row = 0; row < geometry.get_row_count(); ++row) {
    RowCells cells;
    for (const auto& [index, fragment] : batch.fragments) {
      const uint32_t size = geometry.get_cell_size(index, row);
      if (size > 0) cells[index] = std::string_view(fragment).substr(size_t{row} * kCellSize, size);
    }
    if (!codec.decode_row(geometry, row, cells, descriptor.fragment().row_checksums()[row],
                          rows.data() + size_t{row} * geometry.get_row_size())) {
      return make_error(ErrorCode::kCorrupt, "row {} cannot be decoded", row);
    }
  }
  const Buffer stored = rows.get_slice(0, geometry.batch_size);
  EncodedBatch whole{descriptor, {stored}};
  const std::vector<uint32_t> checksums = compute_chunk_checksums(whole.payload);
  whole.descriptor.mutable_chunk_checksums()->Assign(checksums.begin(), checksums.end());
  for (uint32_t index = 0; const EncodedBatch& fragment : split_batch(whole, geometry.scheme)) {
    batch.fragments.try_emplace(index++, make_contiguous(fragment.payload).get_view());
  }
  ASSIGN_OR_RETURN(const auto blocks, BlockTable::decode(descriptor.blocks(), stored.size()));
  ASSIGN_OR_RETURN(const Buffer original, blocks.is_empty()
                                              ? Result<Buffer>(stored)
                                              : decompress_payload(stored.get_view(), blocks));
  batch.original = original.get_view();
  return {};
}

Result<std::string> CodedBatches::resolve_reply(RedundancyScheme scheme,
                                                const pb::Read::Request& request,
                                                const pb::Read::Reply& reply,
                                                std::string_view payload) const {
  pb::FragmentMap map;
  LEASEFS_CHECK(map.ParseFromString(reply.fragment_map()));
  std::vector<const CodedBatch*> batches;
  for (int index = 0; index < map.layout_ids_size(); ++index) {
    const auto found =
        batches_.find({map.layout_ids(index), map.transactions(index), map.sequences(index)});
    if (found == batches_.end() || !found->second.original) {
      return make_error(ErrorCode::kCorrupt, "no client has sent batch {} of the map", index + 1);
    }
    batches.push_back(&found->second);
  }
  const auto build_payload = [&](uint32_t shard_index, ShardMask missing_shards) {
    std::string bytes;
    visit_shard_payload(map, scheme, list_degraded_rows(map, scheme, missing_shards), shard_index,
                        [&](uint32_t batch_index, const CellPart& part) {
                          bytes.append(batches[batch_index]->fragments.at(shard_index),
                                       part.row * kCellSize + part.offset, part.length);
                        });
    return bytes;
  };
  if (payload != build_payload(request.shard_index(), request.missing_shard_mask())) {
    return make_error(ErrorCode::kCorrupt, "shard {} sent wrong bytes", request.shard_index());
  }
  std::vector<std::string> data_payloads(scheme.data_shard_count);
  RowCells payloads;
  for (uint32_t index = 0; index < scheme.data_shard_count; ++index) {
    payloads[index] = data_payloads[index] = build_payload(index, 0);
  }
  std::string original;
  RETURN_IF_ERROR(join_shard_payloads(map, scheme, get_shard_bit(scheme.data_shard_count) - 1,
                                      payloads,
                                      [&](std::string_view bytes) { original += bytes; }));
  return original;
}

}  // namespace leasefs::simulation
