#include "protocol/erasure/batch_split.h"

#include "protocol/batch.h"
#include "protocol/erasure/row_codec.h"

namespace leasefs {
namespace {

// Cuts a payload into consecutive cells.
class CellCutter {
 public:
  explicit CellCutter(const BufferList& payload) : next_(payload.begin()) {}

  Buffer take_cell(size_t size) {
    Buffer head = take_slice(size);
    if (head.size() == size) return head;
    BufferList slices = {std::move(head)};
    while (get_total_size(slices) < size) {
      slices.push_back(take_slice(size - get_total_size(slices)));
    }
    return concatenate_buffers(slices);
  }

 private:
  Buffer take_slice(size_t max_size) {
    for (; offset_ == next_->size(); ++next_) offset_ = 0;
    const size_t size = std::min(max_size, next_->size() - offset_);
    return next_->get_slice(std::exchange(offset_, offset_ + size), size);
  }

  BufferList::const_iterator next_;
  size_t offset_ = 0;
};

class BatchSplitter {
 public:
  BatchSplitter(const EncodedBatch& batch, RedundancyScheme scheme)
      : batch_(batch),
        geometry_{scheme, static_cast<uint32_t>(get_total_size(batch.payload))},
        codec_(scheme),
        cutter_(batch.payload),
        message_(geometry_.encode(0)),
        fragments_(scheme.get_replica_count()),
        checksums_(fragments_.size()) {
    for (size_t index = 0; index < fragments_.size(); ++index) {
      if (index < scheme.data_shard_count) {
        fragments_[index].payload.reserve(geometry_.get_row_count());
      } else {
        fragments_[index].payload = {Buffer::allocate(geometry_.get_fragment_size(index))};
      }
    }
  }

  std::vector<EncodedBatch> create_fragments() {
    for (uint32_t row = 0; row < geometry_.get_row_count(); ++row) add_row(row);
    for (size_t index = 0; index < fragments_.size(); ++index) {
      EncodedBatch& fragment = fragments_[index];
      if (fragment.payload.empty()) {
        fragment.payload = {Buffer::copy_from(kEmptyFragmentPayload)};
        checksums_[index] = compute_chunk_checksums(fragment.payload);
      }
      message_.set_shard_index(index);
      fragment.descriptor = batch_.descriptor;
      assign_fragment(message_, checksums_[index], fragment.descriptor);
    }
    return std::move(fragments_);
  }

 private:
  void add_row(uint32_t row) {
    const auto [data_count, parity_count] = geometry_.scheme;
    const bool has_chunk_cells = geometry_.get_cell_stride(row) == kCellSize;
    std::array<uint32_t, kMaxDataShardCount> cell_checksums;
    RowCells cells;
    size_t count = 0;
    for (; count < data_count && geometry_.get_cell_size(count, row) > 0; ++count) {
      Buffer cell = cutter_.take_cell(geometry_.get_cell_size(count, row));
      cells[count] = fragments_[count].payload.emplace_back(std::move(cell)).get_view();
      cell_checksums[count] =
          has_chunk_cells ? batch_.descriptor.chunk_checksums(size_t{row} * data_count + count)
                          : compute_crc32c(cells[count]);
      checksums_[count].push_back(cell_checksums[count]);
    }
    message_.add_row_checksums(compute_row_checksum(std::span(cell_checksums).first(count)));
    std::array<char*, kMaxParityShardCount> parity_cells;
    for (size_t index = 0; index < parity_count; ++index) {
      parity_cells[index] =
          fragments_[data_count + index].payload.front().data() + size_t{row} * kCellSize;
    }
    codec_.encode_row(cells, std::span(parity_cells).first(parity_count));
    for (size_t index = 0; index < parity_count; ++index) {
      checksums_[data_count + index].push_back(
          compute_crc32c({parity_cells[index], cells[0].size()}));
    }
  }

  const EncodedBatch& batch_;
  FragmentGeometry geometry_;
  RowCodec codec_;
  CellCutter cutter_;
  pb::Fragment message_;
  std::vector<EncodedBatch> fragments_;
  std::vector<std::vector<uint32_t>> checksums_;
};

}  // namespace

std::vector<EncodedBatch> split_batch(EncodedBatch batch, RedundancyScheme scheme) {
  if (scheme.is_erasure_coded()) return BatchSplitter(batch, scheme).create_fragments();
  std::vector<EncodedBatch> batches;
  batches.push_back(std::move(batch));
  return batches;
}

}  // namespace leasefs
