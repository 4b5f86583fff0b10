// Makes the write-back of shared mappings byte-exact. The kernel writes whole pages, which would
// replace the bytes that another client has written to the same page since it was read.
#pragma once

#include <mutex>

#include "client/session/session.h"
#include "system/files.h"

namespace leasefs::fuse {

// The clean content of one file's pages in the page cache. It is stored at the same offsets in an
// unnamed sparse file in TMPDIR, so it takes no process memory. Thread-safe.
class PageBaseline {
 public:
  // Records `pages` as the clean content at `offset`.
  Status store_pages(uint64_t offset, std::string_view pages);
  // Returns the runs of `pages` that differ from the clean content at `offset`.
  Result<std::vector<client::WritePiece>> find_changes(uint64_t offset, std::string_view pages);

 private:
  Result<int> open_storage();

  std::mutex mutex_;
  std::optional<system::FileDescriptor> storage_;
};

}  // namespace leasefs::fuse
