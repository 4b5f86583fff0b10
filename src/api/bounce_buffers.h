// A prefaulted page can fault again during a call; see caller_buffers.h. So a call uses a temporary
// buffer in place of one that maps a file which its client has open for writing.
#pragma once

#include <cstdio>
#include <cstdlib>
#include <memory>
#include <set>
#include <span>
#include <vector>

#include "client/session/session.h"
#include "common/mutex.h"

namespace leasefs::api {

uint64_t get_filled_size(const client::ReadPiece& piece, uint64_t file_size);

// The files that a client has open for writing, and their mappings in this process. Thread-safe.
class WritableFiles {
 public:
  struct Mapping {
    ByteRange addresses;
    bool may_map_writable_file = false;
  };

  WritableFiles();

  void add_file(FileId file_id);
  void remove_file(FileId file_id);
  // Before Linux 6.11, and for an unmapped `address`, the result covers all higher addresses.
  Mapping find_mapping(uint64_t address);

 private:
  std::unique_ptr<FILE, int (*)(FILE*)> mapping_table_;  // Null without /proc.
  Mutex mutex_;
  std::multiset<FileId> file_ids_ ABSL_GUARDED_BY(mutex_);
};

// The temporary buffers of one call. Those beyond a total of kMaxTotalSize are not replaced.
class BounceBuffers {
 public:
  explicit BounceBuffers(WritableFiles& files) : files_(files) {}

  // Each returns its argument if that needs no replacement.
  std::string_view replace_source(std::string_view source);
  std::span<char> replace_destination(const client::ReadPiece& piece);
  // 0 unless the allocation of a replacement has failed. The call must then fail too.
  [[nodiscard]] size_t get_failed_allocation_size() const { return failed_allocation_size_; }
  // Fills the replaced destinations, after a read of `pieces` has returned `byte_count`.
  void copy_to_destinations(std::span<const client::ReadPiece> pieces, uint64_t byte_count) const;

 private:
  static constexpr size_t kMaxTotalSize = 256 * kMiB;

  struct Replacement {
    client::ReadPiece original;  // Empty for a source.
    std::unique_ptr<char, decltype(&std::free)> buffer;
  };

  // Returns null if `original` is not replaced.
  char* allocate_replacement(std::span<const char> original);

  WritableFiles& files_;
  WritableFiles::Mapping last_mapping_;
  size_t total_size_ = 0;
  size_t failed_allocation_size_ = 0;
  std::vector<Replacement> replacements_;
  // For the first sources. Copying that much takes less time than finding their mapping.
  std::array<char, 4 * kKiB> inline_buffer_;
  size_t inline_size_ = 0;
};

}  // namespace leasefs::api
