// The stamp lease of one layout: requests it for the predicted writes, and stamps the calls that it
// covers. See journal/stamp-leases.md.
#pragma once

#include "client/session/layout.h"
#include "client/write/pattern_detector.h"

namespace leasefs::client {

class StampLease {
 public:
  explicit StampLease(Layout& layout)
      : layout_(layout), detector_(layout.get_lease()->get_pattern_cache()) {}

  // Returns the first of one stamp per piece, or nullopt unless the lease covers all `pieces` and
  // the layout may stamp.
  std::optional<Stamp> take_stamps(std::span<const WritePiece> pieces);
  // Learns from a call that has its stamps. May start a request, for which no call waits.
  void record_call(std::span<const WritePiece> pieces);
  // Returns the part from `offset` on of the patterns that contain it, because another layout's
  // writes are nearer to it.
  void trim_lease(uint64_t offset);

 private:
  static constexpr uint64_t kMinMatchCount = 1;

  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] bool needs_request() const;
  void start_request();
  [[nodiscard]] WritePatterns select_desired_patterns();
  pb::LeaseStamps::Request release_undesired_bytes();
  Task<> send_requests();
  void apply_reply(const pb::LeaseStamps::Reply& reply);

  Layout& layout_;
  PatternDetector detector_;

  WritePatterns desired_;  // In the last request.
  WritePatterns granted_;  // The usable parts of those, in the same order; windows may be empty.
  StampLeaseBounds bounds_;
  Stamp last_stamp_;  // Of a covered call.
  std::optional<uint64_t> trim_offset_;
  bool is_trim_pending_ = false;

  uint64_t sequence_ = 0;
  bool was_last_call_covered_ = false;
  uint64_t covered_call_count_ = 0;  // Since the last request.
  // Both grow while requests are of no use, which limits the cost of patterns that end early.
  uint64_t required_match_count_ = kMinMatchCount;
  Duration request_interval_{};
  LocalTime request_time_;
  LocalTime renewal_time_;
  TaskScope scope_;
};

}  // namespace leasefs::client
