// A short sequence of extents in compressed form. See journal/index-memory.md.
#pragma once

#include <vector>

#include "protocol/segments.h"

namespace leasefs::data {

// Holds disjoint entries in ascending order, each as varints relative to the previous one.
class ExtentPage {
 public:
  // A lookup decodes half of a page, and an insertion before its end encodes all of it again.
  static constexpr uint32_t kMaxEntryCount = 32;

  // A StoredExtent with a number in place of its payload.
  struct Entry {
    uint64_t offset = 0;
    uint64_t stamp = 0;
    LayoutId layout_id = 0;
    uint32_t length = 0;
    uint32_t payload_offset = 0;
    uint32_t payload_number = 0;

    [[nodiscard]] ByteRange get_range() const { return {offset, offset + length}; }
  };

  // Decodes the entries in order. Any change of the page invalidates it.
  class Reader {
   public:
    Reader() = default;
    explicit Reader(const ExtentPage& page)
        : position_(page.bytes_.data()), end_(position_ + page.bytes_.size()) {}

    // Moves to the next entry, initially the first. Returns false after the last.
    bool read_entry();
    [[nodiscard]] const Entry& get_entry() const { return entry_; }
    bool operator==(const Reader& other) const { return position_ == other.position_; }

   private:
    const uint8_t* position_ = nullptr;
    const uint8_t* end_ = nullptr;
    Entry entry_;
  };

  // `entry` must start at or after get_end_offset().
  void append_entry(const Entry& entry);

  [[nodiscard]] bool is_full() const { return entry_count_ >= kMaxEntryCount; }
  [[nodiscard]] uint64_t get_end_offset() const { return last_.get_range().end; }

 private:
  std::vector<uint8_t> bytes_;
  Entry last_;
  uint32_t entry_count_ = 0;
};

}  // namespace leasefs::data
