// Detects that a program has repeated the writes which an earlier handle of its Session lost.
#pragma once

#include <functional>
#include <memory>

#include "client/write/strided_ranges.h"
#include "protocol/lost_writes.h"

namespace leasefs::client {

// The lost writes of one layout.
struct LostTransaction {
  // What has not been repeated. Each member proves that nothing remains.
  struct Remainder {
    RangeSet ranges;              // A superset.
    uint64_t range_checksum = 0;  // That of the lost writes minus that of the repeated ones.
    std::optional<StridedRangeSet> strided_ranges;

    // Drops the ranges that `other`, a remainder of the same loss, lacks. Keeps `range_checksum`.
    void intersect_ranges(const Remainder& other);
    [[nodiscard]] bool is_empty() const {
      return ranges.is_empty() || range_checksum == 0 ||
             (strided_ranges && strided_ranges->is_empty());
    }
  };

  FileId file_id = 0;
  std::string ticket;
  RangeSet ranges;      // A superset.
  Remainder remainder;  // Counts only committed writes.
};

// The progress of one handle that was opened after the losses.
class RepeatedWrites {
 public:
  // `on_repeated` is invoked by the commit that leaves `loss` without a remainder.
  void add_loss(std::shared_ptr<LostTransaction> loss, std::function<void()> on_repeated) {
    entries_.push_back({loss->remainder, std::move(loss), std::move(on_repeated)});
  }
  [[nodiscard]] bool has_losses() const { return !entries_.empty(); }
  // Call it before the first write, if this handle's own writes may have to be repeated.
  void enable_range_log() { range_log_.emplace(); }
  [[nodiscard]] std::optional<StridedRangeSet> get_uncommitted_ranges() const {
    return range_log_ ? range_log_->get_ranges() : std::nullopt;
  }

  void record_write(ByteRange range, uint64_t transaction_number);
  void record_commit(uint64_t transaction_number);

 private:
  struct Entry {
    LostTransaction::Remainder remainder;  // That of `loss` at the open, less this handle's writes.
    std::shared_ptr<LostTransaction> loss;
    std::function<void()> on_repeated;
    uint64_t transaction_number = 0;  // The last one that has changed `remainder`.
    uint64_t unmerged_checksum = 0;   // Of the writes that `loss` does not count yet.
  };

  std::vector<Entry> entries_;
  std::optional<UncommittedRangeLog> range_log_;
};

}  // namespace leasefs::client
