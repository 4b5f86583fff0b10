// Prefetching for regular reads. The descriptors of a file prefetch together, so that the
// neighbouring rows of a mount's ranks become large READs. See journal/restart-reads.md.
#pragma once

#include <list>

#include "client/read/read_stream.h"
#include "client/session/layout.h"
#include "common/memory_reserve.h"

namespace leasefs::client {

// The prefetched bytes of one Session, and the streams that share them.
class PrefetchBudget {
 public:
  // A descriptor's stream. Only `stream` is thread-safe.
  class Member {
   public:
    explicit Member(PrefetchBudget& budget) : budget_(budget) {}
    Member(const Member&) = delete;
    ~Member() { end_prefetching(); }

    // Discards the prefetched ranges.
    void end_prefetching();

    ReadStream stream;

   private:
    friend class PrefetchBudget;
    friend class ReadAhead;

    PrefetchBudget& budget_;
    std::optional<std::list<Member*>::iterator> position_;  // While it prefetches.
    // The file, and the generation of its view, for which the ranges were prefetched.
    std::pair<FileId, uint64_t> source_;
    size_t waiting_read_count_ = 0;
  };

  PrefetchBudget(Runtime& runtime, uint64_t capacity) : runtime_(runtime), capacity_(capacity) {}

 private:
  friend class ReadAhead;

  void add_member(Member& member);
  // Ends the prefetching of the streams that have not read for `timeout`.
  void remove_idle_members(Duration timeout);
  Task<> remove_idle_members_periodically();
  [[nodiscard]] uint64_t get_free_bytes() const { return capacity_ - used_bytes_; }

  Runtime& runtime_;
  uint64_t capacity_;
  std::atomic<uint64_t> used_bytes_ = 0;
  std::list<Member*> members_;
  TaskScope scope_;
};

using DescriptorReads = PrefetchBudget::Member;

// Prefetched data is dropped whenever the generation of the file's view changes.
class ReadAhead {
 public:
  // Longer reads keep enough READs in flight by themselves.
  static constexpr size_t kMaxReadSize = 8 * kMiB;

  // `window` bounds the bytes in flight.
  ReadAhead(Layout& layout, Semaphore& window, PrefetchBudget& budget)
      : layout_(layout), window_(window), budget_(budget) {}

  // As File::read(), for one piece that is not empty.
  Task<Result<uint64_t>> read(DescriptorReads& descriptor, ReadPiece piece);
  // Lets the descriptor's stream answer reads until `end_time`. Until then, or until
  // FileView::revoke_stream_reads(), the layout's view must be current without a further check.
  void authorize_stream(DescriptorReads& descriptor, LocalTime end_time) const;

 private:
  struct PlannedRange {
    ByteRange range;
    size_t stream_index = 0;
  };

  [[nodiscard]] std::pair<FileId, uint64_t> get_source() const {
    return {layout_.get_file_id(), layout_.get_view().get_generation()};
  }
  void start_prefetches(DescriptorReads& descriptor);
  // `ranges` are sorted by offset, and `results` is indexed by stream.
  bool start_prefetch(std::span<const PlannedRange> ranges,
                      std::span<std::vector<PrefetchedRange>> results);
  Task<> run_prefetch(std::shared_ptr<Prefetch> prefetch, ReadPlan plan,
                      std::optional<MemoryReservation> reservation);
  Task<size_t> copy_prefetched_bytes(DescriptorReads& descriptor,
                                     std::vector<PrefetchedRange> parts, ReadPiece piece);

  Layout& layout_;
  Semaphore& window_;
  PrefetchBudget& budget_;
  TaskScope scope_;
};

}  // namespace leasefs::client
