// Prefetching for sequential and strided small reads.
#pragma once

#include "client/session/layout.h"

namespace leasefs::client {

// Prefetched data is dropped whenever the generation of the file's view changes.
class ReadAhead {
 public:
  // Longer reads keep enough READs in flight by themselves.
  static constexpr size_t kMaxReadSize = 8 * kMiB;

  // `window` bounds the bytes in flight, and `budget` the prefetched bytes.
  ReadAhead(Layout& layout, Semaphore& window, Semaphore& budget)
      : layout_(layout), window_(window), budget_(budget) {}

  // As File::read(), for one piece that is not empty.
  Task<Result<uint64_t>> read(ReadPiece piece);

 private:
  // Records of `length` bytes that start `stride` bytes apart. Contiguous if the two are equal.
  struct Pattern {
    uint64_t length = 0;
    uint64_t stride = 0;
  };
  struct Prefetch;

  void end_run();
  void observe_read(ByteRange range);
  void start_prefetches(ByteRange range);
  Task<> run_prefetch(std::shared_ptr<Prefetch> prefetch);
  [[nodiscard]] std::shared_ptr<Prefetch> find_prefetch(uint64_t offset) const;
  Task<size_t> copy_prefetched_bytes(ReadPiece piece);

  Layout& layout_;
  Semaphore& window_;
  Semaphore& budget_;
  uint64_t generation_ = 0;
  ByteRange previous_range_;
  Pattern pattern_;
  uint64_t run_bytes_ = 0;                           // Read so far in accordance with pattern_.
  uint64_t next_offset_ = 0;                         // Of the first record that is not prefetched.
  std::list<std::shared_ptr<Prefetch>> prefetches_;  // By ascending offset.
  bool has_mispredicted_ = false;
  Timer idle_timer_;
  TaskScope scope_;
};

}  // namespace leasefs::client
