#include "data/replica/fragment_io.h"

#include "data/log/stored_parts.h"

namespace leasefs::data {
namespace {

// Bounds the descriptions of a transfer, whose fragments may have no bytes.
constexpr uint64_t kMinBytesPerFragment = 256;

// The bytes of one log entry, and the payloads in it, with positions relative to its start.
struct PackedDrafts {
  Buffer bytes;
  std::vector<uint32_t> chunk_checksums;
  std::vector<std::shared_ptr<StoredPayload>> payloads;
};

PackedDrafts pack_drafts(const FragmentDrafts& drafts) {
  PackedDrafts packed;
  BufferList cells;
  uint64_t position = 0;
  for (const FragmentDraft& draft : drafts) {
    auto fragment = std::make_shared<StoredFragment>(draft.get_fragment());
    fragment->rows = {};
    for (const auto& [row, cell] : draft.cells) fragment->rows.add_range({row, row + 1});
    const BufferList payload = draft.get_payload();
    cells.insert(cells.end(), payload.begin(), payload.end());
    const uint32_t size = fragment->get_payload_size();
    packed.payloads.push_back(std::make_shared<StoredPayload>(
        StoredPayload{.position = std::exchange(position, position + size),
                      .size = size,
                      .chunk_checksums = compute_chunk_checksums(payload),
                      .fragment = std::move(fragment)}));
  }
  packed.bytes = concatenate_buffers(cells);
  packed.chunk_checksums = compute_chunk_checksums({packed.bytes});
  return packed;
}

}  // namespace

Task<FragmentPayloads> list_stored_fragments(Storage& storage, ReplicaImage image) {
  const auto payloads = std::make_shared<FragmentPayloads>();
  if (image.index->has_fragments()) {
    co_await storage.process_extents(
        image.index->get_extent_count(), [payloads, index = image.index] {
          for (const FragmentRows& fragment : index->list_fragments()) {
            const PayloadPointer& payload = fragment.payload;
            if (payload->segment) (*payloads)[payload->fragment->batch_id] = payload;
          }
        });
  }
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    if (batch->payload->fragment) (*payloads)[id] = batch->payload;
  }
  co_return std::move(*payloads);
}

Task<FragmentRowsList> select_fragments(Storage& storage, std::shared_ptr<const ExtentIndex> index,
                                        std::function<bool(const FragmentRows&)> is_selected) {
  const auto fragments = std::make_shared<FragmentRowsList>();
  const uint64_t extent_count = index->get_extent_count();
  co_await storage.process_extents(extent_count, [fragments, index = std::move(index),
                                                  is_selected = std::move(is_selected)]() mutable {
    *fragments = std::exchange(index, nullptr)->list_fragments();
    std::erase_if(*fragments, std::not_fn(is_selected));
  });
  co_return std::move(*fragments);
}

std::vector<FragmentRowsList> divide_fragments(FragmentRowsList fragments, uint64_t max_bytes) {
  std::vector<FragmentRowsList> transfers;
  uint64_t byte_count = 0;
  for (FragmentRows& fragment : fragments) {
    // The first shard has the longest cells, and a rebuild may have to fetch those.
    uint64_t size = kMinBytesPerFragment;
    for (const ByteRange rows : fragment.rows.get_ranges()) {
      size += fragment.payload->fragment->geometry.sum_cell_sizes(0, rows);
    }
    if (transfers.empty() || byte_count + size > max_bytes) {
      transfers.emplace_back();
      byte_count = 0;
    }
    byte_count += size;
    transfers.back().push_back(std::move(fragment));
  }
  return transfers;
}

void remove_damaged_rows(const std::vector<uint64_t>& corrupt_chunks, FragmentRowsList& fragments) {
  const absl::btree_set<uint64_t> positions(corrupt_chunks.begin(), corrupt_chunks.end());
  for (FragmentRows& fragment : fragments) {
    visit_rows(std::exchange(fragment.rows, {}), [&](uint32_t row) {
      if (!is_cell_damaged(positions, *fragment.payload, row)) {
        fragment.rows.add_range({row, row + 1});
      }
    });
  }
}

Task<IntactCells> read_intact_cells(ReplicaStore& store, FragmentRowsList& fragments) {
  bool has_read_error = false;
  for (ReadOutcome outcome;;) {
    remove_damaged_rows(outcome.corrupt_chunks, fragments);
    DiskReadPlan plan;
    for (const FragmentRows& fragment : fragments) plan.add_rows(fragment);
    outcome = co_await execute_read_plan(store.get_storage(), std::move(plan));
    has_read_error |= outcome.has_read_error;
    if (store.record_damage(outcome))
      co_return IntactCells{std::move(outcome.data), has_read_error};
  }
}

bool take_cells(const FragmentGeometry& geometry, uint32_t shard_index, const RangeSet& rows,
                Buffer& bytes, CellMap& cells) {
  size_t offset = 0;
  visit_rows(rows, [&](uint32_t row) {
    const size_t size = geometry.get_cell_size(shard_index, row);
    offset += size;
    if (size > 0 && offset <= bytes.size()) cells[row] = bytes.get_slice(offset - size, size);
  });
  if (offset > bytes.size()) return false;
  bytes = bytes.get_slice(offset, bytes.size() - offset);
  return true;
}

RangeSet FragmentDraft::find_needed_rows() const {
  RangeSet rows;
  visit_rows(original.rows, [&](uint32_t row) {
    if (needs_cell(row)) rows.add_range({row, row + 1});
  });
  return rows;
}

bool FragmentDraft::has_all_original_cells() const {
  bool result = true;
  visit_rows(find_needed_rows(), [&](uint32_t row) { result &= get_fragment().lacks_cell(row); });
  return result;
}

BufferList FragmentDraft::get_payload() const {
  if (cells.empty()) return {Buffer::copy_from(kEmptyFragmentPayload)};
  BufferList payload;
  for (const auto& [row, cell] : cells) payload.push_back(cell);
  return payload;
}

FragmentDrafts create_drafts(FragmentRowsList fragments) {
  FragmentDrafts drafts;
  drafts.reserve(fragments.size());
  for (FragmentRows& fragment : fragments) drafts.push_back({std::move(fragment)});
  return drafts;
}

Task<bool> add_stored_cells(ReplicaStore& store, std::vector<PayloadPointer> payloads,
                            FragmentDrafts& drafts) {
  FragmentRowsList fragments;
  for (size_t index = 0; index < drafts.size(); ++index) {
    fragments.push_back(
        {payloads[index], payloads[index] ? drafts[index].find_needed_rows() : RangeSet()});
  }
  const IntactCells intact = co_await read_intact_cells(store, fragments);
  Buffer bytes = make_contiguous(intact.data.buffers);
  for (size_t index = 0; index < drafts.size(); ++index) {
    const StoredFragment& fragment = drafts[index].get_fragment();
    LEASEFS_CHECK(take_cells(fragment.geometry, fragment.shard_index, fragments[index].rows, bytes,
                             drafts[index].cells));
  }
  co_return !intact.has_read_error;
}

Task<bool> add_original_cells(ReplicaStore& store, FragmentDrafts& drafts) {
  std::vector<PayloadPointer> payloads;
  payloads.reserve(drafts.size());
  for (const FragmentDraft& draft : drafts) payloads.push_back(draft.original.payload);
  return add_stored_cells(store, std::move(payloads), drafts);
}

Task<FragmentRowsList> list_damaged_fragments(ReplicaStore& store) {
  ReplicaStore::View view = co_await store.get_view();
  FragmentRowsList fragments = co_await select_fragments(store.get_storage(), std::move(view.index),
                                                         [](const FragmentRows&) { return true; });
  std::erase_if(fragments, [&store](const FragmentRows& fragment) {
    bool is_damaged = false;
    visit_rows(fragment.rows,
               [&](uint32_t row) { is_damaged |= store.is_cell_damaged(*fragment.payload, row); });
    return !is_damaged;
  });
  co_return fragments;
}

uint64_t remove_useless_drafts(const ReplicaStore& store, FragmentDrafts& drafts) {
  uint64_t byte_count = 0;
  std::erase_if(drafts, [&](const FragmentDraft& draft) {
    const StoredPayload& original = *draft.original.payload;
    bool has_gain = !original.segment && draft.find_needed_rows().is_empty();
    for (const auto& [row, cell] : draft.cells) has_gain |= store.is_cell_damaged(original, row);
    if (!has_gain || !draft.has_all_original_cells()) return true;
    byte_count += get_total_size(draft.get_payload());
    return false;
  });
  return byte_count;
}

Task<Status> append_drafts(ReplicaStore& store, FragmentDrafts drafts,
                           PayloadReplacements& replacements) {
  if (drafts.empty()) co_return Status();
  uint64_t byte_count = 0;
  for (const FragmentDraft& draft : drafts) byte_count += draft.original.get_size();
  const auto input = std::make_shared<const FragmentDrafts>(std::move(drafts));
  const auto packed = std::make_shared<PackedDrafts>();
  co_await store.get_storage().run_computation(byte_count,
                                               [input, packed] { *packed = pack_drafts(*input); });
  CO_ASSIGN_OR_RETURN(
      const PayloadPointer entry,
      co_await store.append_data(std::move(packed->bytes), std::move(packed->chunk_checksums)));
  for (size_t index = 0; index < input->size(); ++index) {
    const std::shared_ptr<StoredPayload>& payload = packed->payloads[index];
    payload->position += entry->position;
    payload->segment = entry->segment;
    replacements.push_back({(*input)[index].original.payload, payload});
  }
  co_return Status();
}

}  // namespace leasefs::data
