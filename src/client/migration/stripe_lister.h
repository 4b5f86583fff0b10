// Lists the committed extents of one stripe, with their stamps, a page at a time.
#pragma once

#include <deque>

#include "client/session/layout.h"
#include "protocol/lost_write_list.h"

namespace leasefs::client {

struct ListedExtent {
  ByteRange range;
  ClusterTime stamp = 0;
  LayoutId layout_id = 0;
};

// Later READs through `layout` see at least the version of each page.
class StripeLister {
 public:
  StripeLister(Layout& layout, uint32_t stripe) : layout_(&layout), stripe_(stripe) {}

  [[nodiscard]] uint32_t get_stripe() const { return stripe_; }
  // A lower bound of the extents that have not been taken; kMaxFileSize if there are none.
  [[nodiscard]] uint64_t get_next_offset() const {
    return extents_.empty() ? listed_end_ : extents_.front().range.offset;
  }
  [[nodiscard]] bool has_listed(uint64_t end) const { return listed_end_ >= end; }
  // Returns once has_listed(end) holds.
  Task<Status> fetch_pages(uint64_t end);
  // Removes the bytes below `end`, which must have been listed, and returns their extents.
  std::vector<ListedExtent> take_extents(uint64_t end);

  // These three are as in pb::ExtentListing, once a page has been fetched.
  [[nodiscard]] uint64_t get_loss_id() const { return loss_id_; }
  [[nodiscard]] const std::vector<LostWrite>& get_lost_writes() const { return lost_writes_; }
  [[nodiscard]] uint64_t get_uncommitted_end() const { return uncommitted_end_; }

 private:
  Status add_page(const pb::ExtentListing& page);

  Layout* layout_;
  uint32_t stripe_;
  uint64_t listed_end_ = 0;
  std::deque<ListedExtent> extents_;
  uint64_t loss_id_ = 0;
  std::vector<LostWrite> lost_writes_;
  uint64_t uncommitted_end_ = 0;
};

}  // namespace leasefs::client
