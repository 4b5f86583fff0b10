#include "client/read/cached_read.h"

namespace leasefs::client {
namespace {

// A restart reads large files once, and would only pay for the copies. So of a file above this
// share of the cache, only short reads are cached, such as those of its header and indexes.
constexpr uint64_t kCapacityToFileSizeRatio = 16;
constexpr uint64_t kMaxShortReadSize = 16 * kKiB;

ExtentCache::Key make_key(const Layout& layout) {
  return {layout.get_file_id(), layout.get_view().get_change_count()};
}

// Returns the part of `piece` below the file size, or nothing if it bypasses the cache.
std::optional<ReadPiece> select_cached_part(const Layout& layout, ReadPiece piece) {
  const FileView& view = layout.get_view();
  const uint64_t capacity = layout.get_lease()->get_data_cache().get_capacity();
  if (capacity == 0 || piece.offset >= view.get_size() || view.has_observed_later_version() ||
      view.is_incomplete() ||
      (!is_cached_whole(layout) && piece.destination.size() > kMaxShortReadSize)) {
    return std::nullopt;
  }
  const uint64_t length = std::min(piece.destination.size(), view.get_size() - piece.offset);
  return ReadPiece{piece.offset, piece.destination.first(length)};
}

}  // namespace

bool is_cached_whole(const Layout& layout) {
  return layout.get_view().get_size() <=
         layout.get_lease()->get_data_cache().get_capacity() / kCapacityToFileSizeRatio;
}

std::optional<uint64_t> read_from_data_cache(const Layout& layout, ReadPiece piece) {
  const std::optional<ReadPiece> part = select_cached_part(layout, piece);
  if (!part) return std::nullopt;
  ExtentCache& cache = layout.get_lease()->get_data_cache();
  const uint64_t length = part->destination.size();
  if (!cache.covers(make_key(layout), {part->offset, part->offset + length})) return std::nullopt;
  cache.copy_bytes(make_key(layout), *part);
  return length;
}

void store_in_data_cache(const Layout& layout, ReadPiece piece) {
  const std::optional<ReadPiece> part = select_cached_part(layout, piece);
  if (!part) return;
  layout.get_lease()->get_data_cache().store_bytes(
      make_key(layout), {part->offset, {part->destination.data(), part->destination.size()}});
}

}  // namespace leasefs::client
