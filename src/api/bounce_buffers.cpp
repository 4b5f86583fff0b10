#include "api/bounce_buffers.h"

#include <algorithm>
#include <ranges>
#include <utility>

#include "common/mapping_query.h"

namespace leasefs::api {

WritableFiles::WritableFiles() : mapping_table_(std::fopen("/proc/self/maps", "re"), std::fclose) {}

void WritableFiles::add_file(FileId file_id) {
  const MutexLock lock(mutex_);
  file_ids_.insert(file_id);
}

void WritableFiles::remove_file(FileId file_id) {
  const MutexLock lock(mutex_);
  file_ids_.erase(file_ids_.find(file_id));
}

WritableFiles::Mapping WritableFiles::find_mapping(uint64_t address) {
  MappingQuery query{.address = address};
  if (!mapping_table_ || ioctl(fileno(mapping_table_.get()), kQueryMapping, &query) != 0)
    return {{address, UINT64_MAX}};
  const ByteRange addresses{query.start_address, query.end_address};
  // A mount has an anonymous device, and its inode numbers are file ids.
  if (query.inode_number == 0 || query.device_major != 0) return {addresses};
  const MutexLock lock(mutex_);
  return {addresses, file_ids_.contains(query.inode_number)};
}

char* BounceBuffers::allocate_replacement(std::span<const char> original) {
  if (original.size() > kMaxTotalSize - total_size_) return nullptr;
  const auto start = reinterpret_cast<uintptr_t>(original.data());
  for (uint64_t address = start; address < start + original.size();
       address = last_mapping_.addresses.end) {
    if (!last_mapping_.addresses.overlaps({address, address + 1})) {
      last_mapping_ = files_.find_mapping(address);
    }
    if (!last_mapping_.may_map_writable_file) continue;
    auto* buffer = static_cast<char*>(std::malloc(original.size()));
    if (buffer == nullptr) {
      failed_allocation_size_ = original.size();
      return nullptr;
    }
    replacements_.push_back({.buffer = {buffer, std::free}});
    total_size_ += original.size();
    return buffer;
  }
  return nullptr;
}

std::string_view BounceBuffers::replace_source(std::string_view source) {
  char* buffer =
      source.size() <= inline_buffer_.size() - inline_size_
          ? inline_buffer_.data() + std::exchange(inline_size_, inline_size_ + source.size())
          : allocate_replacement(source);
  if (buffer == nullptr) return source;
  std::ranges::copy(source, buffer);
  return {buffer, source.size()};
}

std::span<char> BounceBuffers::replace_destination(const client::ReadPiece& piece) {
  char* buffer = allocate_replacement(piece.destination);
  if (buffer == nullptr) return piece.destination;
  replacements_.back().original = piece;
  return {buffer, piece.destination.size()};
}

void BounceBuffers::copy_to_destinations(std::span<const client::ReadPiece> pieces,
                                         uint64_t byte_count) const {
  if (replacements_.empty()) return;
  // The read has filled each piece up to one file size, which may have changed since.
  const auto sizes = std::views::iota(uint64_t{0}, kMaxFileSize + 1);
  const uint64_t file_size = *std::ranges::partition_point(sizes, [&](uint64_t size) {
    uint64_t filled_size = 0;
    for (const client::ReadPiece& piece : pieces) filled_size += get_filled_size(piece, size);
    return filled_size < byte_count;
  });
  for (const auto& [original, buffer] : replacements_) {
    std::copy_n(buffer.get(), get_filled_size(original, file_size), original.destination.data());
  }
}

uint64_t get_filled_size(const client::ReadPiece& piece, uint64_t file_size) {
  return std::min<uint64_t>(piece.destination.size(),
                            file_size - std::min(file_size, piece.offset));
}

}  // namespace leasefs::api
