#include "client/write/batch_builder.h"

#include <cstring>

#include "common/memory_reserve.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxSmallPayloadSize = kBlockSize / 2;
constexpr size_t kMaxExtentsPerBatch = 16384;
static_assert(kMaxExtentsPerBatch <= kMaxExtentCount);
static_assert(kMaxCodedBatchSize + kBatchSize <= kMaxTransferSize);
static_assert(kBlockSize % kChecksumChunkSize == 0, "no checksum chunk may span two blocks");

// Replaces each 0 in `checksums` with the checksum of that chunk of `payload`.
void complete_checksums(const BufferList& payload, std::vector<uint32_t>& checksums) {
  auto checksum = checksums.begin();
  for (const Buffer& block : payload) {
    for (size_t offset = 0; offset < block.size(); offset += kChecksumChunkSize, ++checksum) {
      if (*checksum != 0) continue;
      *checksum = compute_crc32c(block.get_view().substr(offset, kChecksumChunkSize));
    }
  }
}

}  // namespace

void run_payload_copies(std::span<const PayloadCopy> copies) {
  const char* end = nullptr;    // Of the previous copy.
  const char* chunk = nullptr;  // The first without a checksum that these copies may fill.
  uint32_t* checksum = nullptr;
  for (const PayloadCopy& copy : copies) {
    // A copy at a chunk boundary may be in another block, even if that follows in memory.
    if (copy.destination != end || copy.head_size == 0) {
      chunk = copy.destination + copy.head_size;
      checksum = copy.checksums;
    }
    for (size_t offset = 0; offset < copy.source.size();) {
      const size_t length = std::min(kCopyStepSize, copy.source.size() - offset);
      if (copy.destination != copy.source.data()) {
        std::memcpy(copy.destination + offset, copy.source.data() + offset, length);
      }
      offset += length;
      end = copy.destination + offset;
      for (; end - chunk >= static_cast<ptrdiff_t>(kChecksumChunkSize);
           chunk += kChecksumChunkSize) {
        *checksum++ = compute_crc32c({chunk, kChecksumChunkSize});
      }
    }
  }
}

bool BatchBuilder::is_full() const {
  return size_ >= full_size_ || extents_.size() >= kMaxExtentsPerBatch;
}

void BatchBuilder::add_extent(uint64_t offset, std::string_view bytes, ClusterTime stamp,
                              ClusterTime merge_floor, PayloadCopies& copies, const Buffer* owner) {
  Extent* previous = extents_.empty() ? nullptr : &extents_.back();
  if (previous != nullptr && previous->offset + previous->length == offset &&
      previous->stamp >= merge_floor && previous->stamp <= stamp) {
    previous->length += bytes.size();
    previous->stamp = stamp;
  } else {
    extents_.push_back({offset, static_cast<uint32_t>(bytes.size()), stamp});
    reservation_.add_bytes(sizeof(Extent));
  }
  if (owner != nullptr && bytes.size() >= std::max(owner->get_capacity() / 2, 2 * kBlockSize)) {
    // Every block but the last stays a multiple of kBlockSize.
    const size_t head_size = round_up(size_, kBlockSize) - size_;
    const size_t length = (bytes.size() - head_size) / kBlockSize * kBlockSize;
    append_copy(bytes.substr(0, head_size), copies);
    append_reference(owner->get_slice(bytes.data() + head_size - owner->data(), length), copies);
    bytes.remove_prefix(head_size + length);
  }
  append_copy(bytes, copies);
}

void BatchBuilder::append_reference(Buffer bytes, PayloadCopies& copies) {
  if (!blocks_.empty()) {
    blocks_.back().checksums.resize(blocks_.back().data.size() / kChecksumChunkSize);
  }
  const size_t size = bytes.size();
  Block& block = blocks_.emplace_back(
      Block{std::move(bytes), std::vector<uint32_t>(size / kChecksumChunkSize)});
  copies.push_back({block.data.get_view(), block.data.data(), 0, block.checksums.data()});
  reservation_.add_bytes(size);
  size_ += size;
}

void BatchBuilder::append_copy(std::string_view bytes, PayloadCopies& copies) {
  if (bytes.empty()) return;
  if (size_ + bytes.size() <= kMaxSmallPayloadSize) return append_to_small_payload(bytes);
  while (!bytes.empty()) {
    if (blocks_.empty() || blocks_.back().data.size() == blocks_.back().data.get_capacity()) {
      add_block(bytes.size());
    }
    Block& block = blocks_.back();
    const size_t start = block.data.size();
    const size_t length = std::min(bytes.size(), block.data.get_capacity() - start);
    const size_t boundary = round_up(start, kChecksumChunkSize);
    copies.push_back({bytes.substr(0, length), block.data.data() + start, boundary - start,
                      block.checksums.data() + boundary / kChecksumChunkSize});
    block.data.resize(start + length);
    size_ += length;
    bytes.remove_prefix(length);
  }
}

void BatchBuilder::append_to_small_payload(std::string_view bytes) {
  if (!small_payload_) {
    small_payload_ = std::make_shared<std::string>();
    reservation_.add_bytes(sizeof(*this));
  }
  small_payload_->append(bytes);
  reservation_.add_bytes(bytes.size());
  size_ += bytes.size();
}

void BatchBuilder::add_block(size_t min_size) {
  const std::string_view prefix = small_payload_ ? *small_payload_ : std::string_view();
  const size_t missing_size =
      is_memory_scarce() ? 0 : std::min(kBatchSize, full_size_ - std::min(size_, full_size_));
  Buffer data = Buffer::allocate(std::max(prefix.size() + min_size, std::min(size_, missing_size)));
  data.resize(prefix.size());
  std::ranges::copy(prefix, data.data());
  const size_t capacity = data.get_capacity();
  reservation_.add_bytes(capacity - prefix.size());
  small_payload_.reset();
  blocks_.push_back({std::move(data), std::vector<uint32_t>(capacity / kChecksumChunkSize)});
}

Task<pb::Batch> BatchBuilder::encode_descriptor(Runtime& runtime, BatchId id) {
  auto checksums = std::make_shared<std::vector<uint32_t>>();
  for (const Block& block : blocks_) {
    checksums->insert(checksums->end(), block.checksums.begin(), block.checksums.end());
  }
  checksums->resize(round_up(size_, kChecksumChunkSize) / kChecksumChunkSize);
  if (std::ranges::count(*checksums, 0U) * kChecksumChunkSize < kMinParallelBytes) {
    complete_checksums(get_payload(), *checksums);
  } else {
    co_await run_in_parallel(
        runtime, [payload = get_payload(), checksums] { complete_checksums(payload, *checksums); });
  }
  co_return encode_batch(id, extents_, *checksums);
}

BufferList BatchBuilder::take_payload() {
  BufferList payload = get_payload();
  blocks_.clear();
  return payload;
}

BufferList BatchBuilder::get_payload() const {
  if (small_payload_) return {Buffer({small_payload_, small_payload_->data()}, size_, size_)};
  BufferList payload;
  for (const Block& block : blocks_) payload.push_back(block.data);
  return payload;
}

}  // namespace leasefs::client
