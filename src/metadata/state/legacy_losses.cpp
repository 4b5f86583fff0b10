#include "metadata/state/legacy_losses.h"

#include <sodium.h>

#include <algorithm>
#include <array>
#include <bit>
#include <utility>

#include "protocol/limits.h"

namespace leasefs::metadata {
namespace {

// A commit lists no further rewritten ranges.
constexpr int kMaxRewrittenRangeCount = 128;

// SipHash-2-4 of the little-endian `offset`, with a key of zeros. The checksum of a range is the
// hash of its end less that of its start, so the checksums of adjacent ranges add up.
uint64_t hash_offset(uint64_t offset) {
  constexpr std::array<unsigned char, crypto_shorthash_KEYBYTES> kKey{};
  const auto input = std::bit_cast<std::array<unsigned char, sizeof(offset)>>(offset);
  std::array<unsigned char, crypto_shorthash_BYTES> output{};
  crypto_shorthash(output.data(), input.data(), input.size(), kKey.data());
  return std::bit_cast<uint64_t>(output);
}

}  // namespace

ClusterTime find_last_lost_stamp(const google::protobuf::RepeatedPtrField<pb::LostWrite>& writes) {
  ClusterTime stamp = 0;
  for (const pb::LostWrite& write : writes) stamp = std::max(stamp, write.stamp());
  return stamp;
}

bool LegacyLosses::UnreportedLoss::is_file_replaced(uint64_t size) const {
  const std::vector<ByteRange>& ranges = replaced_ranges.get_ranges();
  return !ranges.empty() && ranges[0].offset == 0 && ranges[0].end >= std::max(size, announced_end);
}

bool LegacyLosses::UnreportedLoss::is_repaired(uint64_t size) const {
  if (rewritten_end > 0 || is_file_replaced(size)) return true;
  RangeSet remainder = lost_ranges;
  for (const ByteRange range : replaced_ranges.get_ranges()) remainder.remove_range(range);
  return !lost_ranges.is_empty() && remainder.is_empty();
}

// False if `commit` leaves a hole after `rewritten_end`, or if its layout predates the loss.
bool LegacyLosses::UnreportedLoss::is_continued_by(const stored::Commit& commit,
                                                   uint64_t size) const {
  if (commit.layout_id() < first_later_layout_id) return false;
  uint64_t end = rewritten_end;
  if (commit.has_legacy_last_run_offset() && commit.legacy_last_run_offset() <= end) return true;
  for (const pb::Range& range : commit.legacy_rewritten_ranges()) {
    if (range.offset() > end) return false;
    end = std::max(end, range.end());
  }
  // The rewritten ranges omit appends.
  return commit.end_offset() <= end ||
         (commit.legacy_rewritten_ranges_size() < kMaxRewrittenRangeCount && size <= end &&
          commit.end_offset() - size <= commit.written_bytes());
}

LegacyLosses LegacyLosses::decode(const stored::File& message) {
  LegacyLosses losses;
  losses.lost_stamp_ =
      message.hides_lost_ranges() ? INT64_MAX : find_last_lost_stamp(message.view().lost_writes());
  losses.replace_lost_ranges(RangeSet::decode_ranges(message.view().lost_ranges()));
  losses.announced_end_ = message.legacy_announced_end();
  for (const stored::UnreportedLoss& loss : message.unreported_losses()) {
    if (loss.layout_ids().empty()) continue;
    losses.unreported_losses_.push_back(
        {.layout_ids = {loss.layout_ids().begin(), loss.layout_ids().end()},
         .first_later_layout_id = loss.first_later_layout_id(),
         .replaced_ranges = RangeSet::decode_ranges(loss.replaced_ranges()),
         .range_checksum = loss.range_checksum(),
         .run_checksum = loss.run_checksum(),
         .announced_end = loss.announced_end(),
         .lost_ranges = RangeSet::decode_ranges(loss.lost_ranges()),
         .rewritten_end = loss.rewritten_end()});
  }
  return losses;
}

void LegacyLosses::replace_lost_ranges(RangeSet ranges) {
  lost_ranges_ = std::move(ranges);
  if (lost_ranges_.is_empty()) lost_stamp_ = 0;
}

void LegacyLosses::set_lost_ranges(const stored::SetLostRanges& change) {
  lost_stamp_ = std::max(lost_stamp_, find_last_lost_stamp(change.added_writes()));
  replace_lost_ranges(RangeSet::decode_ranges(change.ranges()));
}

void LegacyLosses::record_abort(const stored::RemoveLayout& removal, LayoutId last_layout_id,
                                uint64_t next_id) {
  const RangeSet::Messages& lost_ranges = removal.legacy_lost_ranges();
  // The aborts of one job share an entry, unless only some of them know their lost ranges.
  if (unreported_losses_.empty() || !unreported_losses_.back().replaced_ranges.is_empty() ||
      unreported_losses_.back().lost_ranges.is_empty() != lost_ranges.empty() ||
      last_layout_id >= unreported_losses_.back().first_later_layout_id) {
    unreported_losses_.emplace_back();
  }
  UnreportedLoss& loss = unreported_losses_.back();
  loss.layout_ids.push_back(removal.layout_id());
  loss.first_later_layout_id = next_id;
  loss.announced_end = std::max(loss.announced_end, announced_end_);
  for (const pb::Range& range : lost_ranges) {
    loss.lost_ranges.add_range(decode_range(range));
    loss.announced_end = std::max(loss.announced_end, range.end());
  }
}

void LegacyLosses::record_report(LayoutId layout_id) {
  for (UnreportedLoss& loss : unreported_losses_) std::erase(loss.layout_ids, layout_id);
  std::erase_if(unreported_losses_, [&](const UnreportedLoss& loss) {
    return layout_id == 0 || loss.layout_ids.empty();
  });
}

void LegacyLosses::record_last_close() {
  announced_end_ = 0;
  for (UnreportedLoss& loss : unreported_losses_) loss.run_checksum = 0;
}

void LegacyLosses::record_commit(const stored::Commit& commit, uint64_t size) {
  const uint64_t new_size = std::max(size, commit.end_offset());
  for (UnreportedLoss& loss : unreported_losses_) {
    if (loss.rewritten_end > 0 && commit.end_offset() > loss.rewritten_end) {
      loss.rewritten_end = loss.is_continued_by(commit, size) ? commit.end_offset() : 0;
    }
    if (commit.legacy_rewritten_ranges().empty() ||
        commit.layout_id() < loss.first_later_layout_id) {
      continue;
    }
    for (const pb::Range& range : commit.legacy_rewritten_ranges()) {
      loss.replaced_ranges.add_range(decode_range(range));
    }
    loss.range_checksum += commit.legacy_range_checksum();
    loss.run_checksum += commit.legacy_range_checksum();
    const uint64_t content_checksum = hash_offset(new_size) - hash_offset(0);
    if (loss.range_checksum == content_checksum || loss.run_checksum == content_checksum) {
      loss.replaced_ranges.add_range({0, new_size});
    }
    if (loss.is_file_replaced(new_size)) loss.rewritten_end = new_size;
  }
}

void LegacyLosses::record_truncate(uint64_t new_size) {
  replace_lost_ranges(lost_ranges_.intersect({0, new_size}));
  announced_end_ = std::min(announced_end_, new_size);
  for (UnreportedLoss& loss : unreported_losses_) {
    loss.replaced_ranges.add_range({new_size, kMaxFileSize});
  }
}

}  // namespace leasefs::metadata
