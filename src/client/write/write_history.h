// Predicts the next write calls of a handle from its latest ones.
#pragma once

#include <deque>
#include <vector>

#include "protocol/segments.h"

namespace leasefs::client {

class WriteHistory {
 public:
  void add_call(ByteRange range);

  // Returns the calls that follow `range` if the distances between calls repeat, as those of
  // strided records or of the rows of a tile do. Their number grows with that of the calls so far,
  // and their lengths total at most `max_bytes`.
  [[nodiscard]] std::vector<ByteRange> predict_calls(ByteRange range, uint64_t max_bytes) const;

 private:
  std::deque<uint64_t> offsets_;  // Oldest first.
  size_t call_count_ = 0;
};

}  // namespace leasefs::client
