#include "fuse/page_digests.h"

#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>

namespace leasefs::fuse {
namespace {

uint64_t compute_digest(std::span<const char> page) {
  return absl::HashOf(std::string_view(page.data(), page.size()));
}

}  // namespace

size_t get_page_size() {
  return static_cast<size_t>(getpagesize());
}

std::vector<client::WritePiece> find_differences(client::WritePiece pages,
                                                 std::span<const char> content) {
  std::vector<client::WritePiece> runs;
  for (size_t index = 0; index < pages.bytes.size(); ++index) {
    const size_t start = index;
    while (index < pages.bytes.size() && pages.bytes[index] != content[index]) ++index;
    if (index == start) continue;
    runs.push_back({pages.offset + start, pages.bytes.substr(start, index - start)});
  }
  return runs;
}

void PageDigests::begin_read(ByteRange range) {
  const MutexLock lock(mutex_);
  for (uint64_t offset = range.offset; offset < range.end; offset += get_page_size()) {
    pages_[offset] = {};
  }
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

void PageDigests::record_cropped_range(ByteRange range) {
  record_direct_write(range);
  const MutexLock lock(mutex_);
  pages_[range.offset - range.offset % get_page_size()].may_have_zeroed_writes = true;
}

Status PageDigests::check_unchanged(client::WritePiece pages, std::span<char> content) {
  for (size_t start = 0; start < pages.bytes.size(); start += get_page_size()) {
    const client::WritePiece cached{pages.offset + start,
                                    pages.bytes.substr(start, get_page_size())};
    const std::span<char> current = content.subspan(start, get_page_size());
    const MutexLock lock(mutex_);
    const Page page = pages_[cached.offset];
    if (compute_digest(current) != page.digest) {
      // Undo the direct writes, which then count as unchanged bytes and are not overwritten.
      for (size_t index = page.written_offset; index < page.written_end; ++index) {
        current[index] = index < cached.bytes.size() ? cached.bytes[index] : '\0';
      }
      if (compute_digest(current) != page.digest &&
          !std::ranges::equal(cached.bytes, current.first(cached.bytes.size()))) {
        return make_error(ErrorCode::kDataLost,
                          "the mapped page at offset {} has stores, but was changed by another "
                          "writer after it was read",
                          cached.offset);
      }
    }
    if (!page.may_have_zeroed_writes) continue;
    for (size_t index = page.written_offset; index < page.written_end; ++index) {
      if (index >= cached.bytes.size() || cached.bytes[index] == '\0') current[index] = '\0';
    }
  }
  return {};
}

bool PageDigests::has_page(uint64_t offset) {
  const MutexLock lock(mutex_);
  return pages_.contains(offset);
}

}  // namespace leasefs::fuse
