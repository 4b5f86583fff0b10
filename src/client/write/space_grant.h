// The space that one layout may still use on the data servers, by stripe.
// See docs/design/protocol.md.
#pragma once

#include <absl/container/inlined_vector.h>

#include <map>
#include <span>

#include "client/session/session.h"
#include "client/write/quota_allowance.h"
#include "client/write/write_history.h"
#include "common/buffer.h"
#include "common/cluster_clock.h"
#include "protocol/placement.h"

namespace leasefs::client {

class Layout;
class WriteStreamSet;

// An upper bound of the log bytes on one replica, by ascending stripe.
using StripeBytes = absl::InlinedVector<std::pair<uint32_t, uint64_t>, 2>;
// What one write call needs.
struct SpaceRequirement {
  StripeBytes stripe_bytes;
  uint64_t byte_count = 0;  // Of the application's data.
  ByteRange range;          // Its hull.
};
SpaceRequirement compute_space_requirement(Striping striping, std::span<const WritePiece> pieces);
SpaceRequirement compute_space_requirement(Striping striping, ByteRange range);

// Predicts the space that the write calls of one descriptor will need.
class SpaceForecast {
 public:
  // Call it once for each write call, before that asks for space.
  void add_call(ByteRange range);
  // Adds up to `max_bytes` of the calls after the last one to `requirement`, in any order of
  // stripes.
  void add_later_calls(Striping striping, uint64_t max_bytes, StripeBytes& requirement) const;
  [[nodiscard]] ByteRange get_last_call() const { return last_call_; }
  [[nodiscard]] bool has_earlier_calls() const { return !sequential_range_.is_empty(); }

 private:
  ByteRange last_call_;
  ByteRange sequential_range_;  // Written by the consecutive calls before `last_call_`.
  WriteHistory history_;        // Without `last_call_`.
};

// Until set_initial_grant() it is unlimited, as under a metadata server without space accounting.
class SpaceGrant {
 public:
  // A group's header, the padding of the payload, and the commit record.
  static constexpr uint64_t kBytesPerBatch = 3 * kBlockSize;

  // Bytes of one stripe that are not durable yet. It must not outlive the SpaceGrant.
  class Charge {
   public:
    Charge() = default;
    explicit Charge(uint64_t& held_bytes) : held_bytes_(&held_bytes) {}
    Charge(Charge&& other) noexcept
        : held_bytes_(std::exchange(other.held_bytes_, nullptr)), byte_count_(other.byte_count_) {}
    Charge& operator=(Charge other) noexcept {
      std::swap(held_bytes_, other.held_bytes_);
      std::swap(byte_count_, other.byte_count_);
      return *this;
    }
    ~Charge() {
      if (held_bytes_ != nullptr) *held_bytes_ -= byte_count_;
    }

    // For a batch: takes over an extent of `length` bytes from the charge of a write call.
    void add_extent(Striping striping, uint64_t length);

   private:
    friend class SpaceGrant;
    void add_bytes(uint64_t byte_count);

    uint64_t* held_bytes_ = nullptr;
    uint64_t byte_count_ = 0;
  };
  using Charges = absl::InlinedVector<Charge, 2>;

  // `send_batches` must send the partial batches, whose space is otherwise held indefinitely.
  // `has_sent_batches` is true while a sealed batch awaits its acknowledgements.
  // `start_commit` must commit the earlier writes if the handle may, and then call its argument.
  SpaceGrant(Layout& layout, Callback send_batches, std::function<bool()> has_sent_batches,
             std::function<void(Callback)> start_commit);
  SpaceGrant(const SpaceGrant&) = delete;
  SpaceGrant& operator=(const SpaceGrant&) = delete;
  ~SpaceGrant();

  void set_initial_grant(const pb::SpaceGrant& grant);

  [[nodiscard]] bool covers(const SpaceRequirement& requirement) const;
  // By stripe. A record of a staging buffer uses at most leasefs_compute_record_cost() of them.
  [[nodiscard]] std::vector<int64_t> list_unused_bytes(uint32_t stripe_count) const;
  // Uses the space for a write call, which keeps the result until it is buffered.
  Charges charge_call(const SpaceRequirement& requirement);
  // Uses the space for the framing of a new batch, which keeps the result until it is durable.
  Charge charge_batch(uint32_t stripe);

  // Returns once the grant has covered `requirement`. Fails with kNoSpace or kQuotaExceeded if it
  // cannot. The writes that were charged earlier keep their space. `forecast` is the caller's.
  Task<Status> request_space(SpaceRequirement requirement, const SpaceForecast& forecast,
                             const WriteStreamSet& streams);
  // Returns the unused part in the background; after a commit, if the round is a new one.
  void handle_recall(ClusterTime commit_round_time);
  // Until the next request of a write call, returns the space as it becomes unused or durable. A
  // call that waits for space asks again.
  void handle_shortage();

  QuotaAllowance& get_quota() { return quota_; }
  [[nodiscard]] uint64_t compute_quota_bytes(const SpaceRequirement& requirement) const;

  void encode_reclaim(pb::ReclaimedSpace& message) const;
  // The most that one stripe has stored since the metadata server was last told.
  [[nodiscard]] uint64_t get_max_stored_bytes() const;

 private:
  struct StripeSpace {
    uint64_t extra_bytes = 0;
    uint64_t used_bytes = 0;  // Of base_bytes_ + extra_bytes.
    uint64_t held_bytes = 0;  // The sum of the charges.
  };

  static constexpr uint64_t kMaxPredictedBytes = 64 * kMiB;

  void apply_grant(const pb::SpaceGrant& grant);
  // Gives up the unused space, and returns the request that says so.
  pb::GetSpace::Request release_unused_space();
  Task<Result<pb::GetSpace::Reply>> send_request(pb::GetSpace::Request request);
  Task<> return_unused_space();
  // What a GETSPACE would return now, except for base_bytes_.
  [[nodiscard]] uint64_t get_returnable_bytes() const;
  // True if that is worth a request.
  [[nodiscard]] bool is_return_due() const;
  Task<> return_recalled_space();
  // Returns when a delayed request has a new chance, or has something to return.
  Task<> wait_for_retry();
  // Runs while the grant is large. The metadata server charges stored bytes twice until it is told.
  Task<> return_idle_space();
  // Returns once half of the held bytes are durable, so that the next request can take their space.
  Task<> wait_for_backlog();
  [[nodiscard]] uint64_t sum_stripe_bytes(uint64_t StripeSpace::* field) const;
  void adapt_prediction(const pb::GetSpace::Request& request, const pb::SpaceAmount& granted);
  [[nodiscard]] StripeBytes predict_requirement(const SpaceForecast& own_forecast,
                                                const WriteStreamSet& streams) const;

  Layout& layout_;
  Callback send_batches_;
  std::function<bool()> has_sent_batches_;
  std::function<void(Callback)> start_commit_;
  ClusterTime started_round_time_ = 0;
  ClusterTime finished_round_time_ = 0;
  bool is_limited_ = false;
  bool is_space_scarce_ = false;  // The last request of a write call got less than it desired.
  // These three are since the last request.
  bool has_unanswered_recall_ = false;
  bool is_retry_due_ = false;
  bool is_release_unconfirmed_ = false;
  bool is_recalled_ = false;  // See handle_shortage().
  uint64_t base_bytes_ = 0;
  std::map<uint32_t, StripeSpace> stripes_;
  uint64_t unreported_stored_bytes_ = 0;  // Of the grants before the current one.
  uint64_t sequence_ = 0;
  uint64_t max_predicted_bytes_ = kMaxPredictedBytes;  // For each descriptor.
  QuotaAllowance quota_;
  Semaphore request_mutex_;
  Condition retry_due_;
  TaskScope scope_;
  TaskScope recall_scope_;
  TaskScope idle_scope_;
};

}  // namespace leasefs::client
