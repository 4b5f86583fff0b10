#include "client/read/own_writes.h"

#include <algorithm>

#include "common/memory_reserve.h"

namespace leasefs::client {
namespace {

// Most checkpoints are opened for reading too, and never read. They copy only this much.
constexpr uint64_t kInitialCopyAllowance = 64 * kKiB;

// Returns the part of `piece` below `file_size`.
ByteRange clip_piece(const ReadPiece& piece, uint64_t file_size) {
  const uint64_t offset = std::min(piece.offset, file_size);
  return {offset, offset + std::min(piece.destination.size(), file_size - offset)};
}

}  // namespace

OwnWrites::OwnWrites(const Layout& layout, const Writer& writer, ExtentCache& cache)
    : layout_(layout), writer_(writer), cache_(cache), copy_allowance_(kInitialCopyAllowance) {}

OwnWrites::Change OwnWrites::begin_change() {
  writer_.take_staged_writes();
  ++change_count_;
  const bool is_cacheable = running_change_count_++ == 0 && layout_.is_only_writer();
  return {is_cacheable ? change_count_ : 0, layout_.get_version()};
}

void OwnWrites::finish_write(Change change, std::span<const WritePiece> pieces) {
  --running_change_count_;
  discard_outdated_bytes();
  // The stamps of concurrent calls may have any order.
  const bool is_newest =
      change.number == change_count_ && change.version == version_ && layout_.is_only_writer();
  for (const WritePiece& piece : pieces) {
    const uint64_t size = piece.bytes.size();
    const auto reservation = is_newest && size <= copy_allowance_
                                 ? MemoryReservation::try_create_optional(3 * size)
                                 : std::nullopt;
    if (reservation) {
      cache_.store_bytes(get_key(), piece);
    } else if (size > 0) {
      cache_.erase_extents(get_key(), {piece.offset, piece.offset + size});
    }
    copy_allowance_ -= std::min(copy_allowance_, size);
  }
}

void OwnWrites::add_records(std::span<const StagedRecord> records) {
  const Change change = begin_change();
  std::vector<WritePiece> pieces;
  if (copy_allowance_ > 0) {
    for (const StagedRecord& record : records) {
      pieces.push_back({record.offset, {record.bytes, record.length}});
    }
  } else {
    cache_.erase_extents(get_key(), {records.front().offset, records.back().get_range().end});
  }
  finish_write(change, pieces);
}

void OwnWrites::finish_unknown_change() {
  --running_change_count_;
  discard_bytes();
}

void OwnWrites::discard_outdated_bytes() {
  if (std::exchange(version_, layout_.get_version()) != layout_.get_version()) discard_bytes();
}

bool OwnWrites::is_file_private() const {
  return running_change_count_ == 0 && layout_.is_only_writer() &&
         layout_.holds_segment(kWholeFile, pb::IOMODE_WRITE) && layout_.is_ticket_valid();
}

bool OwnWrites::can_serve(std::span<const ReadPiece> pieces) {
  copy_allowance_ = cache_.get_capacity();
  writer_.take_staged_writes();
  const FileView& view = layout_.get_view();
  if (!is_file_private() || view.get_unseen_end() > 0 || view.has_observed_later_version() ||
      view.is_incomplete()) {
    return false;
  }
  discard_outdated_bytes();
  const RangeSet uncommitted = writer_.get_uncommitted_ranges();
  return std::ranges::all_of(pieces, [&](const ReadPiece& piece) {
    const RangeSet overlap = uncommitted.intersect(clip_piece(piece, kMaxFileSize));
    return std::ranges::all_of(overlap.get_ranges(),
                               [&](ByteRange range) { return cache_.covers(get_key(), range); });
  });
}

bool OwnWrites::covers_committed_part(std::span<const ReadPiece> pieces) const {
  return std::ranges::all_of(pieces, [&](const ReadPiece& piece) {
    return cache_.covers(get_key(), clip_piece(piece, layout_.get_view().get_size()));
  });
}

uint64_t OwnWrites::complete_read(std::span<const ReadPiece> pieces) {
  const uint64_t committed_size = layout_.get_view().get_size();
  const uint64_t file_size = std::max(committed_size, writer_.get_uncommitted_range().end);
  uint64_t byte_count = 0;
  for (const ReadPiece& piece : pieces) {
    const ByteRange range = clip_piece(piece, file_size);
    const ByteRange committed = clip_piece(piece, committed_size);
    const std::span<char> destination = piece.destination.first(range.end - range.offset);
    std::ranges::fill(destination.subspan(committed.end - committed.offset), 0);
    if (!destination.empty()) cache_.copy_bytes(get_key(), {piece.offset, destination});
    byte_count += destination.size();
  }
  return byte_count;
}

}  // namespace leasefs::client
