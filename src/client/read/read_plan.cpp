#include "client/read/read_plan.h"

namespace leasefs::client {
namespace {

constexpr int kMaxRangesPerRead = 8192;

void add_fragment(StripeRead& read, uint64_t offset, uint64_t length, bool starts_unit) {
  pb::Read::Request& request = read.request;
  const int last = request.offsets_size() - 1;
  if (last >= 0 && !starts_unit && request.offsets(last) + request.lengths(last) == offset) {
    request.set_lengths(last, request.lengths(last) + length);
  } else {
    request.add_offsets(offset);
    request.add_lengths(length);
  }
  read.byte_count += length;
  read.range = read.range.get_hull({offset, offset + length});
}

}  // namespace

void ReadPlan::add_range(uint64_t offset, uint64_t length, char* destination) {
  if (offset >= file_size_) return;
  length = std::min(length, file_size_ - offset);
  byte_count_ += length;
  for (uint64_t done = 0; done < length;) {
    const uint64_t start = offset + done;
    const uint64_t size = striping_.get_length_in_unit(
        start, std::min(length - done, get_max_request_size(striping_)));
    StripeRead& read = select_read(striping_.get_stripe(start), size);
    add_fragment(read, start, size, start % striping_.stripe_unit == 0);
    if (destination != nullptr) read.destinations.emplace_back(destination + done, size);
    done += size;
  }
}

uint64_t ReadPlan::find_first_lost_offset() const {
  uint64_t offset = kMaxFileSize;
  for (const StripeRead& read : reads_) offset = std::min(offset, read.first_lost_offset);
  return offset;
}

StripeRead& ReadPlan::select_read(uint32_t stripe, uint64_t length) {
  size_t& index = latest_indices_.try_emplace(stripe, reads_.size()).first->second;
  if (index == reads_.size() ||
      reads_[index].byte_count + length > get_max_request_size(striping_) ||
      reads_[index].request.offsets_size() == kMaxRangesPerRead) {
    index = reads_.size();
    reads_.emplace_back().request.set_stripe(stripe);
  }
  return reads_[index];
}

}  // namespace leasefs::client
