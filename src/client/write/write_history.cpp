#include "client/write/write_history.h"

#include <algorithm>

#include "protocol/limits.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxPeriod = 256;
constexpr size_t kMinPredictedCallCount = 128;
constexpr size_t kMaxPredictedCallCount = 4096;

}  // namespace

void WriteHistory::add_call(ByteRange range) {
  // A program that goes back has started another pattern.
  if (!offsets_.empty() && range.offset <= offsets_.back()) offsets_.clear();
  if (offsets_.size() == kMaxPeriod) offsets_.pop_front();
  offsets_.push_back(range.offset);
  ++call_count_;
}

std::vector<ByteRange> WriteHistory::predict_calls(ByteRange range, uint64_t max_bytes) const {
  if (offsets_.empty() || range.offset <= offsets_.back()) return {};
  std::vector<uint64_t> distances;
  for (size_t index = 1; index < offsets_.size(); ++index) {
    distances.push_back(offsets_[index] - offsets_[index - 1]);
  }
  distances.push_back(range.offset - offsets_.back());
  size_t period = 1;
  while (!std::equal(distances.begin() + period, distances.end(), distances.begin())) ++period;

  const uint64_t length = range.end - range.offset;
  const size_t count =
      std::min(std::clamp(call_count_, kMinPredictedCallCount, kMaxPredictedCallCount),
               max_bytes / std::max<uint64_t>(length, 1));
  std::vector<ByteRange> calls;
  uint64_t offset = range.offset;
  while (calls.size() < count) {
    offset += distances[(distances.size() + calls.size()) % period];
    if (offset > kMaxFileSize - length) break;
    calls.push_back({offset, offset + length});
  }
  return calls;
}

}  // namespace leasefs::client
