#include "fuse/mapping/page_digests.h"

#include <absl/hash/hash.h>
#include <unistd.h>

#include <algorithm>

namespace leasefs::fuse {
namespace {

uint64_t compute_digest(std::span<const char> page) {
  return absl::HashOf(std::string_view(page.data(), page.size()));
}

void insert_nonzero_offsets(client::WritePiece piece, absl::btree_set<uint64_t>& offsets) {
  for (size_t index = 0; index < piece.bytes.size(); ++index) {
    if (piece.bytes[index] != '\0') offsets.insert(piece.offset + index);
  }
}

}  // namespace

bool has_nonzero_byte(std::string_view bytes) {
  return bytes.find_first_not_of('\0') != std::string_view::npos;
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
  for (auto* offsets : {&zeroed_offsets_, &erasable_offsets_, &erased_tail_offsets_}) {
    offsets->erase(offsets->lower_bound(range.offset), offsets->lower_bound(range.end));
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

bool PageDigests::record_cropped_tail(client::WritePiece tail) {
  const MutexLock lock(mutex_);
  insert_nonzero_offsets(tail, zeroed_offsets_);
  return has_nonzero_byte(tail.bytes);
}

void PageDigests::record_erasable_tail(client::WritePiece tail) {
  const MutexLock lock(mutex_);
  insert_nonzero_offsets(tail, erasable_offsets_);
}

void PageDigests::record_erased_tail(uint64_t offset) {
  const MutexLock lock(mutex_);
  if (offset % get_page_size() != 0) erased_tail_offsets_.insert(offset);
}

std::optional<uint64_t> PageDigests::find_erased_tail(client::WritePiece pages) {
  const uint64_t end = pages.offset + pages.bytes.size();
  const MutexLock lock(mutex_);
  const auto tail = erased_tail_offsets_.lower_bound(pages.offset);
  const uint64_t tail_offset = tail == erased_tail_offsets_.end() ? end : std::min(*tail, end);
  for (auto position = erasable_offsets_.lower_bound(pages.offset);
       position != erasable_offsets_.end() && *position < tail_offset; ++position) {
    if (pages.bytes[*position - pages.offset] == '\0') return *position;
  }
  return tail_offset < end ? std::optional(tail_offset) : std::nullopt;
}

std::optional<std::string> PageDigests::restore_zeroed_bytes(client::WritePiece pages,
                                                             std::span<const char> content) {
  const MutexLock lock(mutex_);
  std::optional<std::string> restored;
  auto position = zeroed_offsets_.lower_bound(pages.offset);
  while (position != zeroed_offsets_.end() && *position < pages.offset + pages.bytes.size()) {
    const size_t index = *position - pages.offset;
    if (pages.bytes[index] != '\0') {
      position = zeroed_offsets_.erase(position);
      continue;
    }
    if (!restored) restored.emplace(pages.bytes);
    (*restored)[index] = content[index];
    ++position;
  }
  return restored;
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
  }
  return {};
}

bool PageDigests::has_direct_write(ByteRange range) {
  const MutexLock lock(mutex_);
  return std::any_of(pages_.lower_bound(range.offset), pages_.lower_bound(range.end),
                     [](const auto& entry) { return entry.second.written_end > 0; });
}

std::vector<client::WritePiece> PageDigests::find_sparse_file_changes(
    client::WritePiece pages, std::span<const char> content) {
  // Each run takes an extent in the indexes of the data servers.
  constexpr size_t kMaxUpdateRunCount = 16;
  std::vector<client::WritePiece> changes;
  for (size_t start = 0; start < pages.bytes.size(); start += get_page_size()) {
    const client::WritePiece page{pages.offset + start, pages.bytes.substr(start, get_page_size())};
    const std::string_view previous_page(content.data() + start, page.bytes.size());
    if (page.bytes == previous_page) continue;
    const MutexLock lock(mutex_);
    if (has_nonzero_byte(previous_page) || cleared_page_offsets_.contains(page.offset)) {
      const auto runs = find_differences(page, previous_page, /*unit_size=*/1);
      size_t changed_count = 0;
      for (const client::WritePiece& run : runs) changed_count += run.bytes.size();
      if (runs.size() <= kMaxUpdateRunCount && 2 * changed_count <= page.bytes.size()) {
        changes.insert(changes.end(), runs.begin(), runs.end());
        if (!has_nonzero_byte(page.bytes)) cleared_page_offsets_.insert(page.offset);
        continue;
      }
    }
    if (!changes.empty() && changes.back().offset + changes.back().bytes.size() == page.offset) {
      client::WritePiece& run = changes.back();
      run.bytes = {run.bytes.data(), run.bytes.size() + page.bytes.size()};
    } else {
      changes.push_back(page);
    }
  }
  return changes;
}

bool PageDigests::has_page(uint64_t offset) {
  const MutexLock lock(mutex_);
  return pages_.contains(offset);
}

}  // namespace leasefs::fuse
