// Counts the traffic of files that have no delegation, without locks or allocation, because read()
// and write() must stay async-signal-safe for them.
#pragma once

#include <array>
#include <atomic>

#include "preload/delegation_table.h"

namespace leasefs::preload {

// Files that share a slot restart each other's count, which only delays their delegation.
class TrafficCounters {
 public:
  // Returns true, and restarts the count, each time the inode's traffic reaches `threshold`.
  bool add_call(InodeKey inode, uint64_t byte_count, uint64_t threshold) {
    Slot& slot = get_slot(inode);
    if (slot.is_excluded) return false;
    if (slot.inode.exchange(inode.inode) != inode.inode) slot.byte_count = 0;
    slot.byte_count += std::max(byte_count, kMinCallCost);
    if (slot.byte_count < threshold) return false;
    slot.byte_count = 0;
    return true;
  }

  // Adds to the traffic of an inode that add_call() is counting.
  void add_bytes(InodeKey inode, uint64_t byte_count) {
    Slot& slot = get_slot(inode);
    if (slot.inode == inode.inode) slot.byte_count += byte_count;
  }

  // From now on add_call() returns false for the inode, and for those that share its slot.
  void exclude_inode(InodeKey inode) { get_slot(inode).is_excluded = true; }

 private:
  static constexpr uint64_t kMinCallCost = 4 * kKiB;

  struct Slot {
    std::atomic<ino_t> inode = 0;
    std::atomic<uint64_t> byte_count = 0;
    std::atomic<bool> is_excluded = false;
  };

  Slot& get_slot(InodeKey inode) { return slots_[(inode.inode + inode.device) % slots_.size()]; }

  std::array<Slot, 16381> slots_;  // A prime, because file ids advance in regular steps.
};

}  // namespace leasefs::preload
