// Copies of the recent writes of a file's only writer, from which that handle reads them without a
// commit. See journal/own-writes.md.
#pragma once

#include "client/read/extent_cache.h"
#include "client/write/writer.h"

namespace leasefs::client {

// The cache is valid only while the layout's version is unchanged. Every grant, recall and new
// epoch changes the version, so no other handle can have overwritten a cached byte.
class OwnWrites {
 public:
  // Identifies one write, append or truncate of the handle.
  struct Change {
    uint64_t number = 0;  // 0 if its bytes must not be cached.
    LayoutVersion version;
  };

  // The Session's handles share `cache`.
  OwnWrites(const Layout& layout, const Writer& writer, ExtentCache& cache);
  OwnWrites(const OwnWrites&) = delete;
  OwnWrites& operator=(const OwnWrites&) = delete;
  ~OwnWrites() { discard_bytes(); }

  // No read is served until each change has been finished by one of the next two functions.
  Change begin_change();
  void finish_write(Change change, std::span<const WritePiece> pieces);
  // For writes that have been drained from staging buffers.
  void add_records(std::span<const StagedRecord> records);
  // For a truncate or a failed call.
  void finish_unknown_change();

  // True if the view changes only by this handle's commits, provided that it has a view lease.
  [[nodiscard]] bool is_file_private() const;
  // True if `pieces` consist of cached bytes and of committed bytes or holes. Counts as a read.
  bool can_serve(std::span<const ReadPiece> pieces);
  // True if `pieces` consist of cached bytes and of holes beyond the committed size.
  [[nodiscard]] bool covers_committed_part(std::span<const ReadPiece> pieces) const;
  // Turns `pieces`, which hold the committed bytes that are not cached, into the result of a read.
  // Returns its length.
  uint64_t complete_read(std::span<const ReadPiece> pieces);

 private:
  [[nodiscard]] ExtentCache::Key get_key() const { return {.id = layout_.get_id()}; }
  void discard_bytes() { cache_.erase_extents(get_key(), kWholeFile); }
  void discard_outdated_bytes();

  const Layout& layout_;
  const Writer& writer_;
  ExtentCache& cache_;
  LayoutVersion version_;  // Of the layout, when the cached bytes were written.
  uint64_t change_count_ = 0;
  size_t running_change_count_ = 0;
  uint64_t copy_allowance_;  // The bytes that may be cached before the next read.
};

}  // namespace leasefs::client
