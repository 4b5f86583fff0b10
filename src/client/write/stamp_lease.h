// The stamp lease of one layout: requests it for the predicted writes of all its streams, and
// stamps the calls that it covers. See journal/stamp-leases.md.
#pragma once

#include "client/session/layout.h"
#include "client/write/pattern_detector.h"

namespace leasefs::client {

class StampLease {
 public:
  // One sequence of calls, as a rank makes them, and its part of the lease.
  class Stream {
   public:
    explicit Stream(PatternCache& cache) : detector_(cache) {}

    // At most kMaxPatternCount. Their windows may be empty.
    [[nodiscard]] const WritePatterns& get_granted_patterns() const { return granted_; }
    [[nodiscard]] bool covers(ByteRange range) const;
    // Learns from a range that has been written. It is not empty.
    void record_range(ByteRange range);
    // Call it once for each call.
    void record_coverage(bool is_covered);

   private:
    friend class StampLease;
    static constexpr uint64_t kMinMatchCount = 1;

    [[nodiscard]] bool has_evidence() const;
    [[nodiscard]] bool is_window_running_out() const;
    void select_desired_patterns(bool is_needed);

    PatternDetector detector_;
    WritePatterns desired_;  // In the last request.
    WritePatterns granted_;  // The usable parts of those, in the same order.
    std::optional<uint64_t> trim_offset_;
    bool is_requesting_ = false;       // It has started the next request.
    bool may_join_equal_rows_ = true;  // See UnionCandidate.
    bool was_last_call_covered_ = false;
    uint64_t covered_call_count_ = 0;  // Since the last request that it has started.
    uint64_t miss_count_ = 0;          // Of unpredicted ranges, since a lease was last of use.
    // Both grow while requests are of no use, which limits the cost of patterns that end early.
    uint64_t required_match_count_ = kMinMatchCount;
    Duration request_interval_{};
    LocalTime request_time_;
  };

  explicit StampLease(Layout& layout) : layout_(layout) {}

  // The stream's patterns are requested for as long as it exists.
  std::shared_ptr<Stream> add_stream();
  // Returns the first of one stamp per piece, or nullopt unless the lease covers all `pieces` and
  // the layout may stamp.
  std::optional<Stamp> take_stamps(Stream& stream, std::span<const WritePiece> pieces);
  // Learns from a call that has its stamps, and does update_lease().
  void record_call(Stream& stream, std::span<const WritePiece> pieces);
  // Starts a request if `stream` needs one. No call waits for it.
  void update_lease(Stream& stream);
  // Returns the part from `offset` on of the requested patterns that contain it, because another
  // layout's writes are nearer to it.
  void trim_lease(uint64_t offset);

  [[nodiscard]] const StampLeaseBounds& get_bounds() const { return bounds_; }
  // For a leased stamp that take_stamps() has not returned.
  void record_stamp(Stamp stamp) { last_stamp_ = std::max(last_stamp_, stamp); }

 private:
  // One pattern of a stream, within one pattern of a request.
  struct Member {
    std::weak_ptr<Stream> stream;
    size_t pattern_index = 0;
    size_t request_index = 0;
  };

  [[nodiscard]] bool is_valid() const;
  [[nodiscard]] Duration get_min_request_interval() const;
  [[nodiscard]] bool needs_request(const Stream& stream) const;
  std::vector<std::shared_ptr<Stream>> list_streams();
  pb::LeaseStamps::Request release_undesired_bytes();
  Task<> send_requests();
  void apply_reply(const pb::LeaseStamps::Reply& reply);

  Layout& layout_;
  std::vector<std::weak_ptr<Stream>> streams_;
  // Of the last request.
  std::vector<WritePattern> requested_patterns_;
  std::vector<Member> members_;
  StampLeaseBounds bounds_;
  Stamp last_stamp_;  // Of a covered call.
  bool is_trim_pending_ = false;
  uint64_t sequence_ = 0;
  LocalTime request_time_;
  LocalTime renewal_time_;
  TaskScope scope_;
};

}  // namespace leasefs::client
