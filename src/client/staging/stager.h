// The owner of one layout's staging buffers: it authorizes their callers, and drains their records
// into the Writer. See journal/staging-buffers.md.
#pragma once

#include "client/staging/drain_copier.h"
#include "client/staging/space_loan.h"
#include "client/staging/stamp_rule.h"
#include "client/write/write_stream.h"
#include "common/memory_reserve.h"

namespace leasefs::client {

// An authorization lends the layout's rights, stamps and space to callers. Whatever uses or changes
// those, or must know of all writes that have returned, calls revoke_authorization() first. That is
// safe anywhere: it sends nothing and never ends the layout.
class Stager {
 public:
  // The transactions that receive the records.
  class Target {
   public:
    // False while a write call would have to wait for anything but space or memory.
    [[nodiscard]] virtual bool may_stage() const = 0;
    // `stream` has records in the next add_records().
    virtual void record_stream(WriteStream& stream) = 0;
    // `records` are sorted, disjoint and stamped. Returns the copies that must still run.
    virtual std::vector<PayloadSlice> add_records(std::span<const StagedRecord> records,
                                                  const DrainStamps& stamps) = 0;
    // Follows add_records() in a later callback, and may send batches.
    virtual void finish_drain() = 0;

   protected:
    ~Target() = default;
  };

  Stager(Layout& layout, WriteBuffer& write_buffer, SpaceGrant& space_grant,
         StampLease& stamp_lease, Target& target);
  Stager(const Stager&) = delete;
  Stager& operator=(const Stager&) = delete;
  ~Stager();

  // See File::authorize_buffer().
  Task<std::shared_ptr<StagingBuffer>> authorize_buffer(WriteStream& stream,
                                                        const StagingRequest& request);
  // Afterwards the target has every write that has been published, and no further one is until the
  // next authorize_buffer().
  void revoke_authorization() {
    if (rule_) drain_buffers(/*ends_authorization=*/true);
  }
  // Passes the published records on while the callers continue, if the write buffer has room.
  void drain_if_possible();
  // Drains and detaches one buffer of `stream`, or all of them.
  void release_buffers(const WriteStream& stream, std::optional<size_t> lane_index);
  // Call it for each new batch.
  void charge_batch(uint32_t stripe) {
    if (rule_) loan_->charge_batch(stripe);
  }

 private:
  struct Source {
    std::shared_ptr<StagingBuffer> buffer;
    WriteStream* stream = nullptr;
    size_t lane_index = 0;
    LocalTime use_time;
    std::function<void()> on_malformed_buffer;
    MemoryReservation reservation;  // For two drains.
    bool has_new_records = false;   // From which its stamp lease has learned.
  };

  Source* find_source(const WriteStream& stream, size_t lane_index);
  Source* attach_source(WriteStream& stream, const StagingRequest& request);
  void detach_sources(absl::FunctionRef<bool(const Source&)> predicate);
  bool begin_authorization();
  void authorize_source(Source& source);
  [[nodiscard]] int64_t count_credit_shares() const;
  void drain_buffers(bool ends_authorization);
  void drain_records();
  void learn_from_records(Source& source, std::span<const StagedRecord> records);
  Task<> finish_drains();
  void schedule_timer();
  void handle_timer();

  Layout& layout_;
  WriteBuffer& write_buffer_;
  SpaceGrant& space_grant_;
  StampLease& stamp_lease_;
  Target& target_;
  std::vector<Source> sources_;
  std::optional<SpaceLoan> loan_;  // From the first buffer on.
  std::optional<StampRule> rule_;  // Set during an authorization.
  StampClock::Borrower clock_borrower_;
  bool is_draining_ = false;
  bool has_unfinished_drain_ = false;
  Condition drained_;
  Timer timer_;
  DrainCopier copier_;
  TaskScope scope_;
};

}  // namespace leasefs::client
