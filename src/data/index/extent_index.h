// Maps file offsets to the log positions of the visible bytes.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <memory>
#include <span>
#include <vector>

#include "common/cluster_clock.h"
#include "data/index/extent_page.h"
#include "data/index/payload_table.h"

namespace leasefs::data {

// Bytes of one write. The offset, stamp and layout id identify a byte's value on every replica.
struct StoredExtent {
  uint64_t offset = 0;  // In the file.
  uint32_t length = 0;
  uint32_t payload_offset = 0;  // In the original bytes.
  ClusterTime stamp = 0;
  LayoutId layout_id = 0;
  PayloadPointer payload;  // Null for an extent that is only described, such as a peer's.

  [[nodiscard]] ByteRange get_range() const { return {offset, offset + length}; }
  [[nodiscard]] std::pair<ClusterTime, LayoutId> get_rank() const { return {stamp, layout_id}; }
  [[nodiscard]] bool is_lost() const { return payload->position == StoredPayload::kLostPosition; }
  // Returns the part inside `range`, which must overlap the extent.
  [[nodiscard]] StoredExtent get_slice(ByteRange range) const;
};
using StoredExtents = std::vector<StoredExtent>;

uint64_t get_total_length(const StoredExtents& extents);
// `payload` holds the concatenation of `extents`.
void assign_payload(const PayloadPointer& payload, StoredExtents& extents);

// A set of disjoint extents. Iteration is in offset order.
class ExtentIndex {
  using Entry = ExtentPage::Entry;
  using PageMap = absl::btree_map<uint64_t, ExtentPage>;  // By first offset. No page is empty.

 public:
  // Holds the extent that it refers to. Any change of the index invalidates it.
  class Iterator {
   public:
    using value_type = StoredExtent;
    using difference_type = std::ptrdiff_t;

    Iterator() = default;
    // Refers to the first extent that ends after `offset`.
    Iterator(const ExtentIndex& index, uint64_t offset);

    const StoredExtent& operator*() const { return extent_; }
    const StoredExtent* operator->() const { return &extent_; }
    Iterator& operator++() {
      advance_beyond(extent_.get_range().end);
      return *this;
    }
    void operator++(int) { ++*this; }
    bool operator==(const Iterator& other) const { return reader_ == other.reader_; }

   private:
    void advance_beyond(uint64_t offset);

    const ExtentIndex* index_ = nullptr;
    PageMap::const_iterator next_page_;
    ExtentPage::Reader reader_;  // Has no page after the last extent.
    StoredExtent extent_;
  };

  // Makes `extent` visible wherever no extent of the same or a higher rank is.
  void insert(const StoredExtent& extent);
  // As insert(), for an extent whose bytes are not stored.
  void insert_lost(const StoredExtent& extent);
  // Points the visible bytes that have the rank of `extent` at its payload.
  void relocate(const StoredExtent& extent);
  // Points the extents of one fragment at another copy of it.
  void replace_payload(const PayloadReplacement& replacement) {
    payloads_.replace_payload(replacement);
  }
  // Removes the bytes at or beyond `size`.
  void truncate(uint64_t size);

  // Returns the first `max_count` extents that overlap `range`, clipped to it.
  [[nodiscard]] StoredExtents find_extents(ByteRange range, size_t max_count = SIZE_MAX) const;
  // Appends the visible extents that hold bytes of `extent` to `present`, and the remaining parts
  // of `extent` to `missing`.
  void match_extent(const StoredExtent& extent, StoredExtents& present,
                    StoredExtents& missing) const;

  // Appends to `matches` the parts of `candidate` that hold the same bytes as a visible extent.
  void find_matching_parts(const StoredExtent& candidate, StoredExtents& matches) const;

  // Visits the extents that are stored in the segments `starts`, in offset order. It passes only
  // over the file ranges that the payloads of those segments span.
  void visit_segments(const SegmentStarts& starts,
                      absl::FunctionRef<void(const StoredExtent&)> visit) const;
  [[nodiscard]] SegmentUse get_segment_use(uint64_t start) const {
    return payloads_.get_segment_use(start);
  }
  // See PayloadTable. The result is in log order, and empty on a mirror.
  [[nodiscard]] FragmentRowsList list_fragments(std::optional<uint64_t> start = {}) const {
    return payloads_.list_fragments(start);
  }

  [[nodiscard]] Iterator begin() const { return {*this, 0}; }
  [[nodiscard]] static Iterator end() { return {}; }
  [[nodiscard]] size_t get_extent_count() const { return extent_count_; }
  [[nodiscard]] uint64_t get_visible_bytes() const { return visible_bytes_; }
  [[nodiscard]] bool has_fragments() const {
    return extent_count_ > 0 && begin()->payload->fragment;
  }
  [[nodiscard]] bool has_lost_extents() const { return payloads_.has_lost_payload(); }
  // One past the last visible byte.
  [[nodiscard]] uint64_t get_end_offset() const;
  // Depends only on the rank of each visible byte, not on how the bytes are divided or stored.
  [[nodiscard]] uint32_t compute_digest() const;

 private:
  // Returns the first page that ends after `offset`.
  [[nodiscard]] PageMap::const_iterator find_page(uint64_t offset) const;
  [[nodiscard]] StoredExtent get_extent(const Entry& entry) const;
  // Every entry of a page is counted from add_entry() until remove_entry().
  Entry add_entry(const StoredExtent& extent);
  void remove_entry(const Entry& entry);
  // Removes the bytes in `range` from the pages from `first` to before `last`, and inserts
  // `replacement`, if it is not null.
  void rewrite_pages(PageMap::const_iterator first, PageMap::const_iterator last, ByteRange range,
                     const StoredExtent* replacement);
  void add_pages(std::span<const Entry> entries);
  void overwrite(const StoredExtent& extent, ByteRange range);

  PageMap pages_;
  PayloadTable payloads_;
  size_t extent_count_ = 0;
  uint64_t visible_bytes_ = 0;
};

}  // namespace leasefs::data
