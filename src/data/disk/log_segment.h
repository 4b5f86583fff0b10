// A log is a sequence of positions that is stored in segment files. See docs/design/formats.md.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include <memory>
#include <optional>
#include <string>

#include "common/disk.h"
#include "data/disk/replica_key.h"

namespace leasefs::data {

struct LogIdentity {
  ReplicaKey key;
  // Random per log and unknown to clients, so that file data cannot pass for a group header.
  uint64_t salt = 0;

  auto operator<=>(const LogIdentity&) const = default;
};

struct SegmentId {
  LogIdentity identity;
  uint64_t start = 0;  // The log position of the file's first byte.

  // The first segment holds the log's header, and exists for as long as the log does.
  [[nodiscard]] bool is_first() const { return start == 0; }
  [[nodiscard]] std::string get_file_name() const;
  // Accepts the name of any segment but the first.
  static std::optional<SegmentId> parse_file_name(std::string_view name);

  auto operator<=>(const SegmentId&) const = default;
};

// Every stored payload holds a SegmentPointer. A segment's file is freed only when no payload
// refers to it, so running reads and copy sessions need no other protection.
struct LogSegment {
  const SegmentId id;
  uint64_t size = 0;        // The used bytes, including those of running writes.
  uint64_t file_size = 0;   // See SegmentPool::set_file_size().
  uint64_t size_limit = 0;  // From this size on, groups go to the next segment.
  // The first segment stays open. For the others, see SegmentPool::open_segment().
  std::shared_ptr<DiskFile> file;

  [[nodiscard]] uint64_t get_end() const { return id.start + size; }
};
using SegmentPointer = std::shared_ptr<LogSegment>;
using SegmentMap = absl::btree_map<uint64_t, SegmentPointer>;  // By start. Has the first segment.
using SegmentStarts = absl::btree_set<uint64_t>;

// Returns the last segment that starts at or before `position`. It may also end before it.
const SegmentPointer& find_segment(const SegmentMap& segments, uint64_t position);
// Returns the start of the first segment after `position`, or UINT64_MAX.
uint64_t find_next_start(const SegmentMap& segments, uint64_t position);

struct LogLocation {
  SegmentPointer segment;
  uint64_t position = 0;
};

}  // namespace leasefs::data
