#include "fuse/mapping/page_digests.h"

#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>

namespace leasefs::fuse {
namespace {

uint64_t compute_digest(std::span<const char> page) {
  return absl::HashOf(std::string_view(page.data(), page.size()));
}

}  // namespace

bool has_nonzero_byte(std::string_view bytes) {
  // A comparison with the shifted bytes uses memcmp(), which is vectorized.
  return !bytes.empty() && (bytes.front() != '\0' || !bytes.starts_with(bytes.substr(1)));
}

size_t get_page_size() {
  return static_cast<size_t>(getpagesize());
}

std::vector<client::WritePiece> find_differences(client::WritePiece pages,
                                                 std::span<const char> content, size_t unit_size) {
  std::vector<client::WritePiece> runs;
  for (size_t index = 0; index < pages.bytes.size();) {
    if (pages.bytes[index] == content[index]) {
      ++index;
      continue;
    }
    size_t start = index - index % unit_size;
    index = start + unit_size;
    if (!runs.empty() && runs.back().offset + runs.back().bytes.size() == pages.offset + start) {
      start = runs.back().offset - pages.offset;
      runs.pop_back();
    }
    runs.push_back({pages.offset + start, pages.bytes.substr(start, index - start)});
  }
  return runs;
}

void PageDigests::begin_read(ByteRange range) {
  const MutexLock lock(mutex_);
  for (uint64_t offset = range.offset; offset < range.end; offset += get_page_size()) {
    pages_[offset] = {};
  }
  unprotected_offsets_.erase(unprotected_offsets_.lower_bound(range.offset),
                             unprotected_offsets_.lower_bound(range.end));
}

void PageDigests::store_digests(uint64_t offset, std::string_view content) {
  for (size_t start = 0; start < content.size(); start += get_page_size()) {
    const uint64_t digest = compute_digest(content.substr(start, get_page_size()));
    const MutexLock lock(mutex_);
    pages_[offset + start].digest = digest;
  }
}

void PageDigests::record_direct_write(ByteRange range) {
  const MutexLock lock(mutex_);
  for (auto position = pages_.lower_bound(range.offset - range.offset % get_page_size());
       position != pages_.end() && position->first < range.end; ++position) {
    auto& [offset, page] = *position;
    const ByteRange part = range.intersect({offset, offset + get_page_size()});
    const ByteRange hull = ByteRange{page.written_offset, page.written_end}.get_hull(
        {part.offset - offset, part.end - offset});
    page.written_offset = static_cast<uint32_t>(hull.offset);
    page.written_end = static_cast<uint32_t>(hull.end);
  }
}

void PageDigests::record_truncate(uint64_t size, std::string content) {
  const size_t length = size % get_page_size();
  const MutexLock lock(mutex_);
  Page& page = pages_[size - length];
  if (page.digest != compute_digest(content)) return;
  content.resize(length);
  content.resize(get_page_size());
  page.digest = compute_digest(content);
}

void PageDigests::record_unprotected_tails(ByteRange offsets) {
  const MutexLock lock(mutex_);
  for (auto page = pages_.lower_bound(offsets.offset - offsets.offset % get_page_size());
       page != pages_.end() && page->first + 1 < offsets.end; ++page) {
    unprotected_offsets_.insert(std::max(offsets.offset, page->first + 1));
  }
}

size_t PageDigests::get_protected_length(uint64_t offset) {
  const MutexLock lock(mutex_);
  const auto tail = unprotected_offsets_.lower_bound(offset);
  return tail == unprotected_offsets_.end() ? get_page_size()
                                            : std::min<uint64_t>(*tail - offset, get_page_size());
}

bool PageDigests::check_unchanged(client::WritePiece page, std::span<char> content) {
  MutexLock lock(mutex_);
  const Page recorded = pages_[page.offset];
  lock.unlock();
  if (compute_digest(content) == recorded.digest) return true;
  // Undo the direct writes, which then count as unchanged bytes and are not overwritten.
  bool has_direct_writes = true;
  for (size_t index = recorded.written_offset; index < recorded.written_end; ++index) {
    const char cached = index < page.bytes.size() ? page.bytes[index] : '\0';
    has_direct_writes = std::exchange(content[index], cached) == cached && has_direct_writes;
  }
  if (compute_digest(content) == recorded.digest ||
      std::ranges::equal(page.bytes, content.first(page.bytes.size()))) {
    return true;
  }
  // The digest has zeros past the end of a write-back, but kernels without iomap keep those bytes.
  std::string zeroed(content.data(), content.size());
  std::fill(zeroed.begin() + recorded.written_offset, zeroed.begin() + recorded.written_end, '\0');
  return has_direct_writes && compute_digest(zeroed) == recorded.digest;
}

bool PageDigests::has_direct_write(ByteRange range) {
  const MutexLock lock(mutex_);
  return std::any_of(pages_.lower_bound(range.offset), pages_.lower_bound(range.end),
                     [](const auto& entry) { return entry.second.written_end > 0; });
}

std::vector<client::WritePiece> PageDigests::find_sparse_file_changes(
    client::WritePiece page, std::span<const char> content) {
  // Each run takes an extent in the indexes of the data servers.
  constexpr size_t kMaxUpdateRunCount = 16;
  const std::string_view previous_page(content.data(), page.bytes.size());
  if (page.bytes == previous_page) return {};
  const bool has_data = has_nonzero_byte(previous_page);
  const MutexLock lock(mutex_);
  if (!has_data && !cleared_page_offsets_.contains(page.offset)) return {page};
  auto runs = find_differences(page, previous_page, /*unit_size=*/1);
  size_t changed_count = 0;
  for (const client::WritePiece& run : runs) changed_count += run.bytes.size();
  if (runs.size() > kMaxUpdateRunCount || 2 * changed_count > page.bytes.size()) return {page};
  if (!has_nonzero_byte(page.bytes)) cleared_page_offsets_.insert(page.offset);
  return runs;
}

bool PageDigests::has_page(uint64_t offset) {
  const MutexLock lock(mutex_);
  return pages_.contains(offset);
}

}  // namespace leasefs::fuse
