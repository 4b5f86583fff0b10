// Queues conflicting requests on a file, and starts the recalls and fences that they need.
#pragma once

#include "metadata/layout/fences.h"
#include "metadata/layout/recalls.h"

namespace leasefs::metadata {

// What an operation needs before it can take effect.
struct AccessRequest {
  FileId file_id = 0;
  ByteRange range;
  pb::Iomode iomode = pb::IOMODE_NONE;
  // The highest iomode that other layouts may hold in `range`.
  pb::Iomode tolerated_iomode = pb::IOMODE_EXCLUSIVE;
  bool recalls_only_writer = false;
  bool changes_size = false;  // Revokes the view leases.
  // Waits until the old tickets for conflicting released ranges are fenced.
  bool needs_fence = false;
  bool is_truncate = false;
  LayoutId exempt_layout_id = 0;  // Is not recalled.
  ClientId only_client_id = 0;    // If set, only this client's layouts are recalled.

  static AccessRequest make_grant(FileId file_id, ByteRange range, pb::Iomode iomode,
                                  LayoutId layout_id);
  // For a request that only raises the size. `size` must exceed the file's.
  static AccessRequest make_growth(const File& file, uint64_t size, LayoutId layout_id);
  // Makes other layouts commit, and return their writable segments beyond `size`. So a later
  // truncate to the same size recalls only the layouts that have been granted that range since.
  static AccessRequest make_truncate(const File& file, uint64_t size, LayoutId layout_id);
  static AccessRequest make_recall(FileId file_id, ByteRange range, ClientId client_id);

  // True if other layouts must not write to `range`. Two requests conflict only if this holds for
  // one of them.
  [[nodiscard]] bool is_restrictive() const { return tolerated_iomode < pb::IOMODE_WRITE; }
  [[nodiscard]] bool is_exclusive_grant() const {
    return iomode == pb::IOMODE_EXCLUSIVE && needs_fence;
  }
  [[nodiscard]] bool is_incompatible_with(const AccessRequest& other) const {
    return iomode > other.tolerated_iomode || other.iomode > tolerated_iomode;
  }
  bool operator==(const AccessRequest&) const = default;
};

class ConflictQueue {
 public:
  // An operation's position in the FIFO order of a file. Later access requests that conflict with
  // it wait until it is destroyed.
  class Claim {
   public:
    // While `requester` does not wait, the claim leaves the queue.
    explicit Claim(ConflictQueue& conflict_queue, Requester requester = {})
        : conflict_queue_(conflict_queue),
          requester_(std::move(requester)),
          sequence_(++conflict_queue.last_sequence_) {}
    Claim(const Claim&) = delete;
    ~Claim() { leave_queue(); }

    // Returns true, without suspending, if `access` is met now. Otherwise waits for one step of
    // progress and returns false; the caller then validates its request again and repeats the call.
    Task<bool> try_acquire(AccessRequest access);

    // Returns the part of `desired` around the acquired range that conflicts with nothing.
    [[nodiscard]] ByteRange widen_range(ByteRange desired) const;
    // True if the acquired grant makes its layout the file's only writer.
    [[nodiscard]] bool confers_only_writer() const;

    // True if Recalls::wait_until_finished() has returned false.
    [[nodiscard]] bool has_given_up() const { return has_given_up_; }
    [[nodiscard]] uint64_t get_recalled_count() const { return recalled_count_; }
    [[nodiscard]] uint64_t get_revoked_count() const { return revoked_count_; }

   private:
    void enter_queue(const AccessRequest& access);
    void leave_queue();
    [[nodiscard]] std::optional<uint64_t> find_predecessor() const;
    std::vector<Recalls::RecallPointer> start_recalls(const File& file);
    // Returns true, without suspending, if no old ticket that conflicts with `access_` is valid.
    Task<bool> try_fence(const File& file);

    ConflictQueue& conflict_queue_;
    const Requester requester_;
    const uint64_t sequence_;
    std::optional<AccessRequest> access_;
    bool is_past_predecessors_ = false;  // For `access_`.
    bool has_given_up_ = false;
    uint64_t recalled_count_ = 0;
    uint64_t revoked_count_ = 0;
  };

  ConflictQueue(Term& term, Recalls& recalls, Fences& fences);

  // True if a whole-file write grant would have to wait for more than the only writer.
  [[nodiscard]] bool has_exclusive_user(const File& file) const;

  // The range beyond the size of a recent truncate beside other writers; else empty. It is granted
  // only on request, so that N ranks that truncate to one size do not cause N recalls and fences.
  [[nodiscard]] ByteRange get_truncated_range(FileId file_id) const;

  Recalls& get_recalls() { return recalls_; }

 private:
  static constexpr size_t kResumptionGroupSize = 256;

  using AccessRequests = absl::btree_map<uint64_t, AccessRequest>;  // By sequence.
  struct Queue {
    AccessRequests all;
    AccessRequests restrictive;
    uint64_t mass_recall_sequence = 0;  // Of the claim that recalls whole shared segments.

    [[nodiscard]] const AccessRequests& get_competing_requests(const AccessRequest& access) const {
      return access.is_restrictive() ? all : restrictive;
    }
  };

  struct RecentTruncate {
    ByteRange range;
    ClusterTime expiry = 0;
  };

  // Each returns the range in which old tickets that may be valid conflict with `iomode`.
  [[nodiscard]] ByteRange get_unfenced_range(const File& file, pb::Iomode iomode) const;
  [[nodiscard]] ByteRange get_fencing_range(const File& file, pb::Iomode iomode) const;

  Term& term_;
  Recalls& recalls_;
  Fences& fences_;
  uint64_t last_sequence_ = 0;
  absl::node_hash_map<FileId, Queue> queues_;
  absl::flat_hash_map<FileId, RecentTruncate> recent_truncates_;  // Of files with layouts.
  KeyedCondition claim_left_;                                     // By sequence.
  Semaphore resumption_permits_;
};

}  // namespace leasefs::metadata
