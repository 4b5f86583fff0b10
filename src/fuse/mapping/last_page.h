// The kernel discards the bytes of a cached page past its cached size: it ends a write-back there,
// and zeroes them at a write-back and when the size changes. No request shows whether they held
// stores.
//
// The rule: the kernel caches such a page only while no other handle can extend the file. A page
// read pins the size and raises the kernel's size to it, and the page is written back and dropped
// before the pin is released. Whatever the kernel discards was then stored past the end of the
// file. If it may have discarded bytes without that protection, the write-back reports them as
// lost. The kernel's size of a mapped file changes under the pin too, so that no page read returns
// bytes that this change erases; see size_replies.h and journal/mapped-last-page.md.
#pragma once

#include <memory>
#include <optional>

#include "client/session/session.h"

namespace leasefs::fuse {

struct FuseHandle;
struct OpenInode;
class Request;

struct PinnedSize {
  std::shared_ptr<const client::SizePin> pin;
  std::weak_ptr<FuseHandle> holder;
};

// Of one open file. Guarded by the client's runtime.
struct LastPage {
  PinnedSize pinned_size;
  std::optional<uint64_t> offset;  // Of the cached page that the pin protects.
  size_t read_count = 0;           // Of the running reads that depend on the pin.
  size_t hold_count = 0;           // Of SizeHold objects.
  bool is_recall_waiting = false;  // For those two counts, before it drops the page.
  LocalTime read_end_time;
  std::shared_ptr<const void> store_token;  // See has_file_with_stores().
  std::weak_ptr<FuseHandle> reader;         // Of the last page read, if it allows stores.
  std::optional<Promise<bool>> drop;        // Completes when that page has left the cache.
};

// Applies the rule to one read for the page cache of a file that may get stores.
class LastPageRead {
 public:
  // Construct it before waiting for anything: the pages of `range` are locked and hold no data.
  LastPageRead(const Request& request, FuseHandle& handle, ByteRange range);
  LastPageRead(const LastPageRead&) = delete;
  LastPageRead& operator=(const LastPageRead&) = delete;
  ~LastPageRead();

  // Call it after reading `byte_count` bytes. Returns true if they must be read again, because the
  // size was not pinned before.
  bool pin_size(uint64_t byte_count);
  // Call it before the reply, with the final count.
  void finish_read(uint64_t byte_count);

 private:
  const Request& request_;
  FuseHandle& handle_;
  const ByteRange range_;
  std::shared_ptr<const client::SizePin> previous_pin_;
  std::shared_ptr<const client::SizePin> pin_;  // Set while it counts in LastPage::read_count.
};

// Pins the size of a file that may have stores, and delays the recall of that pin for a limited
// time. Create it before fetching a size that the kernel will apply. It has no effect if another
// writer does not answer, because a stat() must evict nobody.
class SizeHold {
 public:
  SizeHold(const Request& request, FileId file_id, OpenInode& inode);
  SizeHold(const SizeHold&) = delete;
  SizeHold& operator=(const SizeHold&) = delete;
  ~SizeHold();

 private:
  const Request& request_;
  OpenInode& inode_;
  bool is_counted_ = false;
};

// True if any open file of the process has had a LastPageRead, and so may have stores.
bool has_file_with_stores();
// Returns the pin if it is in effect, and no other handle has extended the file past `size`.
PinnedSize find_pinned_size(const Request& request, OpenInode& inode, uint64_t size = kMaxFileSize);
// Returns true if `pinned_size`, a result of find_pinned_size(), had not been revoked at that call.
bool confirm_pinned_size(const Request& request, const PinnedSize& pinned_size);
// Call it before this machine grows the file from a size within a page.
void pin_size_for_growth(const Request& request, FileId file_id, OpenInode& inode);
// Call it before a reply that sets the kernel's size, which lies in `old_sizes`, under the inode
// lock: that of a SETATTR, a LINK or an fallocate().
void record_size_change(const Request& request, FileId file_id, OpenInode& inode,
                        ByteRange old_sizes, uint64_t new_size);
// No page read has returned a byte beyond it, except before a truncate. Sends no request.
uint64_t find_known_size(const Request& request, FileId file_id);
// Call it once no store can be saved any more. The report of that loss may recall the pin.
void abandon_last_page(const Request& request, OpenInode& inode);
// Call it before `handle` closes, which ends its pin.
void release_last_page(const Request& request, const FuseHandle& handle);

}  // namespace leasefs::fuse
