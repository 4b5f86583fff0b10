#include "data/index/extent_index.h"

#include <array>

#include "common/checksum.h"

namespace leasefs::data {

StoredExtent StoredExtent::get_slice(ByteRange range) const {
  const ByteRange overlap = get_range().intersect(range);
  StoredExtent slice = *this;
  slice.offset = overlap.offset;
  slice.length = overlap.end - overlap.offset;
  slice.payload_offset += overlap.offset - offset;
  return slice;
}

uint64_t get_total_length(const StoredExtents& extents) {
  uint64_t total_length = 0;
  for (const StoredExtent& extent : extents) total_length += extent.length;
  return total_length;
}

void assign_payload(const PayloadPointer& payload, StoredExtents& extents) {
  uint32_t payload_offset = 0;
  for (StoredExtent& extent : extents) {
    extent.payload = payload;
    extent.payload_offset = payload_offset;
    payload_offset += extent.length;
  }
}

ExtentIndex::Iterator::Iterator(const ExtentIndex& index, uint64_t offset)
    : index_(&index), next_page_(index.find_page(offset)) {
  advance_beyond(offset);
}

void ExtentIndex::Iterator::advance_beyond(uint64_t offset) {
  do {
    while (!reader_.read_entry()) {
      reader_ = {};
      if (next_page_ == index_->pages_.end()) return;
      reader_ = ExtentPage::Reader((next_page_++)->second);
    }
  } while (reader_.get_entry().get_range().end <= offset);
  extent_ = index_->get_extent(reader_.get_entry());
}

void ExtentIndex::insert(const StoredExtent& extent) {
  const ByteRange range = extent.get_range();
  uint64_t offset = range.offset;
  for (const StoredExtent& existing : find_extents(range)) {
    if (existing.get_rank() < extent.get_rank()) continue;
    overwrite(extent, {offset, existing.offset});
    offset = existing.get_range().end;
  }
  overwrite(extent, {offset, range.end});
  payloads_.revise_segment(extent.payload, range.end);
}

void ExtentIndex::insert_lost(const StoredExtent& extent) {
  const auto payload = std::make_shared<StoredPayload>(
      StoredPayload::kLostPosition, kChecksumChunkSize, std::vector<uint32_t>(1));
  for (uint64_t offset = extent.offset; offset < extent.get_range().end; offset += payload->size) {
    StoredExtent part = extent.get_slice({offset, offset + payload->size});
    part.payload = payload;
    part.payload_offset = 0;
    insert(part);
  }
}

void ExtentIndex::relocate(const StoredExtent& extent) {
  for (const StoredExtent& existing : find_extents(extent.get_range())) {
    if (existing.get_rank() != extent.get_rank()) continue;
    payloads_.revise_segment(existing.payload, existing.get_range().end);
    overwrite(extent, existing.get_range());
    payloads_.revise_segment(extent.payload, existing.get_range().end);
  }
}

void ExtentIndex::truncate(uint64_t size) {
  rewrite_pages(find_page(size), pages_.end(), {size, kMaxFileSize}, nullptr);
  payloads_.revise_segments_beyond(size);
}

StoredExtents ExtentIndex::find_extents(ByteRange range, size_t max_count) const {
  StoredExtents found;
  if (range.is_empty()) return found;
  for (Iterator next(*this, range.offset);
       next != end() && next->offset < range.end && found.size() < max_count; ++next) {
    found.push_back(next->get_slice(range));
  }
  return found;
}

void ExtentIndex::match_extent(const StoredExtent& extent, StoredExtents& present,
                               StoredExtents& missing) const {
  ByteRange remainder = extent.get_range();
  for (StoredExtent& existing : find_extents(remainder)) {
    if (existing.get_rank() != extent.get_rank()) continue;
    if (existing.offset > remainder.offset) {
      missing.push_back(extent.get_slice({remainder.offset, existing.offset}));
    }
    remainder.offset = existing.get_range().end;
    present.push_back(std::move(existing));
  }
  if (!remainder.is_empty()) missing.push_back(extent.get_slice(remainder));
}

void ExtentIndex::find_matching_parts(const StoredExtent& candidate, StoredExtents& matches) const {
  for (const StoredExtent& existing : find_extents(candidate.get_range())) {
    if (existing.get_rank() == candidate.get_rank()) {
      matches.push_back(candidate.get_slice(existing.get_range()));
    }
  }
}

void ExtentIndex::visit_segments(const SegmentStarts& starts,
                                 absl::FunctionRef<void(const StoredExtent&)> visit) const {
  for (const ByteRange range : payloads_.list_file_ranges(starts)) {
    for (Iterator next(*this, range.offset); next != end() && next->offset < range.end; ++next) {
      if (starts.contains(get_segment_start(next->payload))) visit(*next);
    }
  }
}

uint64_t ExtentIndex::get_end_offset() const {
  return pages_.empty() ? 0 : pages_.rbegin()->second.get_end_offset();
}

uint32_t ExtentIndex::compute_digest() const {
  uint32_t digest = 0;
  for (auto next = begin(); next != end();) {
    const auto rank = next->get_rank();
    ByteRange run = {next->offset, next->offset};
    for (; next != end() && next->offset == run.end && next->get_rank() == rank; ++next) {
      run.end += next->length;
    }
    const std::array fields = {run.offset, run.end, static_cast<uint64_t>(rank.first), rank.second};
    digest = compute_crc32c({reinterpret_cast<const char*>(fields.data()), sizeof(fields)}, digest);
  }
  return digest;
}

ExtentIndex::PageMap::const_iterator ExtentIndex::find_page(uint64_t offset) const {
  if (offset >= get_end_offset()) return pages_.end();
  auto page = pages_.upper_bound(offset);
  if (page != pages_.begin() && std::prev(page)->second.get_end_offset() > offset) --page;
  return page;
}

StoredExtent ExtentIndex::get_extent(const Entry& entry) const {
  return {.offset = entry.offset,
          .length = entry.length,
          .payload_offset = entry.payload_offset,
          .stamp = static_cast<ClusterTime>(entry.stamp),
          .layout_id = entry.layout_id,
          .payload = payloads_.get_payload(entry.payload_number)};
}

ExtentIndex::Entry ExtentIndex::add_entry(const StoredExtent& extent) {
  ++extent_count_;
  visible_bytes_ += extent.length;
  return {.offset = extent.offset,
          .stamp = static_cast<uint64_t>(extent.stamp),
          .layout_id = extent.layout_id,
          .length = extent.length,
          .payload_offset = extent.payload_offset,
          .payload_number =
              payloads_.add_reference(extent.payload, extent.get_range(), extent.payload_offset)};
}

void ExtentIndex::remove_entry(const Entry& entry) {
  --extent_count_;
  visible_bytes_ -= entry.length;
  payloads_.remove_reference(entry.payload_number, entry.payload_offset, entry.length);
}

void ExtentIndex::rewrite_pages(PageMap::const_iterator first, PageMap::const_iterator last,
                                ByteRange range, const StoredExtent* replacement) {
  std::vector<Entry> head;
  std::vector<Entry> tail;
  for (auto page = first; page != last; ++page) {
    for (ExtentPage::Reader reader(page->second); reader.read_entry();) {
      const Entry& entry = reader.get_entry();
      if (!entry.get_range().overlaps(range)) {
        (entry.offset < range.offset ? head : tail).push_back(entry);
        continue;
      }
      if (entry.offset < range.offset) {
        head.push_back(add_entry(get_extent(entry).get_slice({0, range.offset})));
      }
      if (entry.get_range().end > range.end) {
        tail.push_back(add_entry(get_extent(entry).get_slice({range.end, kMaxFileSize})));
      }
      remove_entry(entry);
    }
  }
  pages_.erase(first, last);
  if (replacement != nullptr) head.push_back(add_entry(*replacement));
  // A split after `range` lets further extents in ascending order be appended.
  if (head.size() + tail.size() <= ExtentPage::kMaxEntryCount) {
    head.insert(head.end(), tail.begin(), tail.end());
  } else {
    add_pages(tail);
  }
  add_pages(head);
}

void ExtentIndex::add_pages(std::span<const Entry> entries) {
  ExtentPage* page = nullptr;
  for (const Entry& entry : entries) {
    if (page == nullptr || page->is_full()) page = &pages_[entry.offset];
    page->append_entry(entry);
  }
}

void ExtentIndex::overwrite(const StoredExtent& extent, ByteRange range) {
  if (range.is_empty()) return;
  const StoredExtent slice = extent.get_slice(range);
  const auto first = find_page(range.offset);
  if (first != pages_.end() && first->first < range.end) {
    return rewrite_pages(first, pages_.lower_bound(range.end), range, &slice);
  }
  // `range` lies between two pages.
  if (first != pages_.begin() && !std::prev(first)->second.is_full()) {
    return pages_.at(std::prev(first)->first).append_entry(add_entry(slice));
  }
  const bool has_room = first != pages_.end() && !first->second.is_full();
  rewrite_pages(first, has_room ? std::next(first) : first, range, &slice);
}

}  // namespace leasefs::data
