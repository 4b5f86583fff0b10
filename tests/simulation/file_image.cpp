#include "simulation/file_image.h"

#include <cstring>

namespace leasefs::simulation {

Buffer FileImage::read_range(uint64_t offset, size_t length) const {
  if (offset >= current_.size || length == 0) return {};
  const uint64_t end = offset + std::min(length, current_.size - offset);
  Buffer buffer = Buffer::allocate(end - offset);
  std::memset(buffer.data(), 0, buffer.size());
  for (auto position = current_.blocks.lower_bound(offset - offset % kBlockSize);
       position != current_.blocks.end() && position->first < end; ++position) {
    const uint64_t start = std::max(offset, position->first);
    position->second->copy(buffer.data() + (start - offset), end - start, start - position->first);
  }
  return buffer;
}

std::vector<uint64_t> FileImage::list_block_offsets() const {
  std::vector<uint64_t> offsets;
  offsets.reserve(current_.blocks.size());
  for (const auto& [offset, block] : current_.blocks) offsets.push_back(offset);
  return offsets;
}

void FileImage::write_block(uint64_t offset, std::string_view bytes) {
  // The size and the data reach the medium independently.
  if (offset + kBlockSize > current_.size) set_size(offset + kBlockSize);
  add_change({Change::Kind::kWrite, offset, std::make_shared<std::string>(bytes)});
}

void FileImage::set_size(uint64_t size) {
  add_change({size < current_.size ? Change::Kind::kShrink : Change::Kind::kGrow, size});
}

void FileImage::flip_bit(uint64_t offset, int bit_index) {
  const uint64_t block_offset = offset - offset % kBlockSize;
  const Block original = current_.blocks.at(block_offset);
  auto flipped = std::make_shared<std::string>(*original);
  (*flipped)[offset % kBlockSize] ^= static_cast<char>(1 << bit_index);
  current_.blocks[block_offset] = flipped;
  auto durable = durable_.blocks.find(block_offset);
  if (durable != durable_.blocks.end() && durable->second == original) durable->second = flipped;
  for (Change& change : unsynced_) {
    if (change.block == original) change.block = flipped;
  }
}

void FileImage::sync_changes(uint64_t change_count, Random& random, double probability) {
  for (; synced_count_ < change_count; ++synced_count_) {
    if (probability >= 1 || random.draw_boolean(probability)) {
      durable_.apply_change(unsynced_.front());
    }
    unsynced_.pop_front();
  }
}

void FileImage::lose_power(Random& random, double probability) {
  sync_changes(get_change_count(), random, probability);
  current_ = durable_;
}

void FileImage::add_change(Change change) {
  current_.apply_change(change);
  unsynced_.push_back(std::move(change));
}

void FileImage::Content::apply_change(const Change& change) {
  switch (change.kind) {
    case Change::Kind::kWrite:
      blocks[change.offset] = change.block;
      size = std::max(size, change.offset + kBlockSize);
      break;
    case Change::Kind::kGrow:
      size = std::max(size, change.offset);
      break;
    case Change::Kind::kShrink:
      size = change.offset;
      blocks.erase(blocks.lower_bound(size), blocks.end());
      if (auto last = blocks.find(size - size % kBlockSize); last != blocks.end()) {
        auto block = std::make_shared<std::string>(*last->second, 0, size % kBlockSize);
        block->resize(kBlockSize);
        last->second = block;
      }
      break;
  }
}

}  // namespace leasefs::simulation
