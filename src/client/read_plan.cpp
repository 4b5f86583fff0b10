#include "client/read_plan.h"

#include <absl/container/flat_hash_map.h>

namespace leasefs::client {
namespace {

constexpr uint64_t kReadSize = kMiB;
constexpr int kMaxRangesPerRead = 8192;

void add_fragment(StripeRead& read, uint64_t offset, std::span<char> destination,
                  bool starts_unit) {
  pb::Read::Request& request = read.request;
  const int last = request.offsets_size() - 1;
  if (last >= 0 && !starts_unit && request.offsets(last) + request.lengths(last) == offset) {
    request.set_lengths(last, request.lengths(last) + destination.size());
  } else {
    request.add_offsets(offset);
    request.add_lengths(destination.size());
  }
  read.destinations.push_back(destination);
  read.byte_count += destination.size();
  read.range = read.range.get_hull({offset, offset + destination.size()});
}

}  // namespace

std::vector<StripeRead> plan_reads(std::span<const ReadPiece> pieces, Striping striping,
                                   uint64_t file_size) {
  std::vector<StripeRead> reads;
  absl::flat_hash_map<uint32_t, size_t> latest_indices;  // By stripe.
  for (const ReadPiece& piece : pieces) {
    if (piece.offset >= file_size) continue;
    uint64_t offset = piece.offset;
    auto remaining =
        piece.destination.first(std::min(piece.destination.size(), file_size - offset));
    while (!remaining.empty()) {
      const uint64_t length =
          striping.get_length_in_unit(offset, std::min(remaining.size(), kReadSize));
      const uint32_t stripe = striping.get_stripe(offset);
      size_t& index = latest_indices.try_emplace(stripe, reads.size()).first->second;
      if (index == reads.size() || reads[index].byte_count + length > kReadSize ||
          reads[index].request.offsets_size() == kMaxRangesPerRead) {
        index = reads.size();
        reads.emplace_back().request.set_stripe(stripe);
      }
      add_fragment(reads[index], offset, remaining.first(length),
                   offset % striping.stripe_unit == 0);
      offset += length;
      remaining = remaining.subspan(length);
    }
  }
  return reads;
}

}  // namespace leasefs::client
