// The kernel writes back whole pages and does not say which bytes a program has stored. They are
// the bytes that differ from the file, provided that the file has not changed since the page was
// read. A digest of each page shows whether it has. See journal/fuse-mappings.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/session/session.h"
#include "common/mutex.h"

namespace leasefs::fuse {

size_t get_page_size();
bool has_nonzero_byte(std::string_view bytes);
// Returns the runs of `pages` that differ from `content`, which starts at the same offset.
// Each is extended to multiples of `unit_size` within `pages`.
std::vector<client::WritePiece> find_differences(client::WritePiece pages,
                                                 std::span<const char> content, size_t unit_size);

// The digests of the cached pages of one file. Each `offset` starts a page, and each `content`
// consists of whole pages of the file, with zeros past its end. Thread-safe.
class PageDigests {
 public:
  // Call it before reading `range` for the page cache, and store_digests() afterwards.
  void begin_read(ByteRange range);
  void store_digests(uint64_t offset, std::string_view content);
  // Call it before and after a write() of this machine. The kernel drops the pages of `range` only
  // when that call ends, and until then may write them back with the older bytes.
  void record_direct_write(ByteRange range);
  // Call it after this machine has truncated the file to `size`, with the earlier content of the
  // page that holds that offset.
  void record_truncate(uint64_t size, std::string content);
  // Call it if the kernel may discard the rest of a page from any of `offsets` on; see last_page.h.
  // That lasts until the page is read again. A single offset that starts a page has no effect,
  // because the kernel drops that page.
  void record_unprotected_tails(ByteRange offsets);
  // Returns the length of the page at `offset` without such a tail.
  [[nodiscard]] size_t get_protected_length(uint64_t offset);

  // Returns false if another machine has changed `page`, which may be partial. Otherwise it then
  // differs from `content` only in its stores.
  [[nodiscard]] bool check_unchanged(client::WritePiece page, std::span<char> content);
  // True if record_direct_write() has covered a part of a page of `range` since that was read.
  [[nodiscard]] bool has_direct_write(ByteRange range);
  [[nodiscard]] bool has_page(uint64_t offset);
  // As find_differences() with one whole page, but returns only the changed bytes of an update: the
  // file has data in the page already, and at most half of its bytes change, in few runs.
  std::vector<client::WritePiece> find_sparse_file_changes(client::WritePiece page,
                                                           std::span<const char> content);

 private:
  struct Page {
    uint64_t digest = 0;
    // The hull of the direct writes since the page was read, relative to its start.
    uint32_t written_offset = 0;
    uint32_t written_end = 0;
  };

  Mutex mutex_;
  absl::btree_map<uint64_t, Page> pages_ ABSL_GUARDED_BY(mutex_);  // By offset.
  absl::btree_set<uint64_t> unprotected_offsets_ ABSL_GUARDED_BY(mutex_);
  // Of the pages in which an update has left only zeros, so that they look like holes.
  absl::btree_set<uint64_t> cleared_page_offsets_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::fuse
