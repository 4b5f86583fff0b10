// The write path of one layout: stamps write calls, packs them into transactions and commits those.
#pragma once

#include "client/staging/stager.h"
#include "client/write/batch_sender.h"
#include "client/write/commit_scheduler.h"
#include "client/write/resize_canceller.h"
#include "client/write/stamp_lease.h"
#include "client/write/write_stream.h"

namespace leasefs::client {

// The descriptors that share the layout each have a WriteStream.
// Writes that are uncommitted when the layout ends are lost, and every later commit() fails.
// Every function that reports writes first takes them from the staging buffers.
class Writer final : private Stager::Target {
 public:
  enum class CommitMode {
    kNormal,  // Waits for the write calls in progress, so that each is in one transaction.
    kUrgent,  // For callbacks, which have a deadline: a long write call is split.
    kClose,
    // As kNormal, but waits for space until a foreground commit waits too.
    kBackground,
  };

  // Keeps new write calls waiting while it exists.
  class [[nodiscard]] Pause {
   public:
    explicit Pause(Writer& writer) : writer_(writer) {
      writer_.take_staged_writes();
      ++writer_.pause_count_;
    }
    Pause(const Pause&) = delete;
    Pause& operator=(const Pause&) = delete;
    ~Pause() {
      if (--writer_.pause_count_ == 0) writer_.changed_.notify_all();
    }

   private:
    Writer& writer_;
  };

  // `on_commit_end` is invoked whenever is_commit_running() becomes false.
  Writer(Layout& layout, WriteBuffer& buffer, OpenOptions options, Callback on_commit_end);

  // `range` is the hull of `pieces`, and is not empty.
  Task<Status> write(WriteStream& stream, std::span<const WritePiece> pieces, ByteRange range,
                     LocalTime* return_time, uint64_t& buffered_count);
  // As File's functions.
  Task<std::shared_ptr<StagingBuffer>> authorize_buffer(WriteStream& stream,
                                                        const StagingRequest& request);
  void release_buffers(const WriteStream& stream, std::optional<size_t> lane_index) {
    stager_.release_buffers(stream, lane_index);
  }
  // Afterwards no write takes effect before the current callback ends.
  void take_staged_writes() const { stager_.revoke_authorization(); }
  // `observer` gets the records of each drain.
  void set_record_observer(std::function<void(std::span<const StagedRecord>)> observer) {
    on_staged_records_ = std::move(observer);
  }
  Task<Result<ReservedStamps>> reserve_stamps(ByteRange range, size_t count);
  Task<Status> write_with_stamps(WriteStream& stream, std::span<const WritePiece> pieces,
                                 ByteRange range, ReservedStamps stamps);
  Task<Result<uint64_t>> append(WriteStream& stream, std::string_view bytes, AppendOptions options);
  // Returns when no appended record is incomplete. See AppendOptions.
  Task<> wait_for_appended_record();
  // Commits every write call that has started.
  Task<Status> commit(CommitMode mode = CommitMode::kNormal);
  // Commits the writes of `stream`, and fails only if some of those are lost.
  Task<Status> commit_stream(WriteStream& stream, CommitTiming timing = CommitTiming::kImmediate);
  // With SessionOptions::commits_by_age, commits at the next short pause of the writes.
  void expect_close();
  // Records the `writes` of a MARKINCOMPLETE on their replicas, and closes the layout.
  Task<Status> commit_lost_writes(std::span<const LostWrite> writes, uint64_t loss_id,
                                  uint64_t report_id);
  // Returns once any later write outranks the calls that have their stamps.
  Task<> wait_for_last_stamp();
  // Not before the time at which the last call took its stamps, although a leased stamp may be.
  [[nodiscard]] Stamp get_last_stamp() const {
    take_staged_writes();
    return last_call_time_;
  }
  WriteStreamSet& get_streams() { return streams_; }
  StampLease& get_stamp_lease() { return stamp_lease_; }
  ResizeCanceller& get_resize_canceller() {
    take_staged_writes();
    return resize_canceller_;
  }
  SpaceGrant& get_space_grant() { return space_grant_; }
  // Must be called before the only-writer status is returned: the order of the uncommitted writes
  // depends on the clock from then on.
  void require_clock_verification();

  // The hull of the writes that are not committed; those that are lost too.
  [[nodiscard]] ByteRange get_uncommitted_range() const;
  // A superset of those writes that is tighter than their hull.
  [[nodiscard]] RangeSet get_uncommitted_ranges() const;
  // The same writes one by one. Requires SessionOptions::marks_lost_writes.
  [[nodiscard]] std::vector<LostWrite> list_uncommitted_writes() const;
  // get_uncommitted_ranges(), the running calls that have stamps, and the reserved ranges.
  [[nodiscard]] RangeSet get_pending_ranges() const;
  // These two also count lost writes.
  [[nodiscard]] bool has_uncommitted_writes(const WriteStream& stream) const {
    take_staged_writes();
    return stream.get_last_transaction() > get_committed_number();
  }
  [[nodiscard]] bool has_foreign_writes(const WriteStream& stream) const {
    take_staged_writes();
    return streams_.has_other_writes_after(stream, get_committed_number());
  }
  // True if the next commit_stream() needs a request that has not been sent.
  [[nodiscard]] bool has_unsealed_writes(const WriteStream& stream) const {
    take_staged_writes();
    return stream.get_last_transaction() == open_->number;
  }
  // True if the next commit() will send a new request.
  [[nodiscard]] bool has_unsealed_writes() const {
    take_staged_writes();
    return !open_->stripes.empty();
  }
  // While this is true, writes may still be saved although the layout has ended.
  [[nodiscard]] bool is_commit_running() const { return is_commit_running_; }
  // Must be called after the placement has changed or the layout has ended.
  void handle_layout_change();

 private:
  struct WriteCall;

  Task<Status> run_call(WriteCall& call);
  bool try_admit_call(WriteCall& call);
  Task<Status> admit_call(WriteCall& call);
  bool has_space(WriteCall& call);
  bool take_stamps(WriteCall& call);
  [[nodiscard]] std::optional<ClusterTime> find_merge_floor(ClusterTime first_stamp);
  Task<> buffer_pieces(WriteCall& call);
  [[nodiscard]] bool may_buffer(const WriteCall& call) const;
  void reserve_fragments(WriteCall& call);
  void reserve_fragment(PayloadSlice& slice, WritePiece fragment, ClusterTime stamp,
                        ClusterTime merge_floor);
  void record_range(ByteRange range, ClusterTime stamp, ClusterTime merge_floor);
  void add_quota_bytes(const SpaceRequirement& requirement);
  void send_partial_batches();
  [[nodiscard]] uint64_t get_committed_number() const {
    return (committing_ ? committing_ : open_)->number - 1;
  }
  Task<Status> commit_transactions(uint64_t last_number, CommitMode mode);
  Task<Status> commit_open_transaction(bool close);
  Task<Status> wait_until_committable(Stamp last_stamp);
  Task<Status> close_clean_layout();
  Task<> commit_in_background();
  void commit_for_space(Callback on_end);
  WriteWaitRecorder& get_waits() { return layout_.get_lease()->get_write_waits(); }
  [[nodiscard]] bool is_busy() const;
  [[nodiscard]] bool may_wait_for_space() const;
  [[nodiscard]] bool must_append_yield() const;
  [[nodiscard]] Status describe_loss() const;

  [[nodiscard]] bool may_stage() const override;
  void record_stream(WriteStream& stream) override { stream.record_transaction(open_->number); }
  std::vector<PayloadSlice> add_records(std::span<const StagedRecord> records,
                                        const DrainStamps& stamps) override;
  void finish_drain() override;

  Layout& layout_;
  WriteBuffer& buffer_;
  OpenOptions options_;
  Callback on_commit_end_;
  std::shared_ptr<Callback> on_file_change_ =
      std::make_shared<Callback>([this] { send_partial_batches(); });
  SpaceGrant space_grant_{layout_, [this] { send_partial_batches(); },
                          [this] {
                            return open_->unacknowledged_count > 0 ||
                                   (committing_ && committing_->unacknowledged_count > 0);
                          },
                          [this](Callback on_end) { commit_for_space(std::move(on_end)); }};
  std::shared_ptr<Transaction> open_;        // Receives new writes.
  std::shared_ptr<Transaction> committing_;  // Stays set if its commit fails.
  bool is_commit_running_ = false;
  ResizeCanceller resize_canceller_{layout_};
  StampLease stamp_lease_{layout_};
  Stamp last_stamp_;  // The highest return_stamp of any call.
  Stamp last_call_time_;
  // Since `only_writer_stamp_`, every write to the file was a call on this layout that overlapped
  // no other.
  std::optional<LayoutVersion> only_writer_version_;
  ClusterTime only_writer_stamp_ = 0;
  std::vector<const WriteCall*> running_calls_;
  std::vector<std::weak_ptr<const ByteRange>> reserved_ranges_;  // See ReservedStamps::range.
  size_t admitted_call_count_ = 0;
  uint64_t admitted_end_ = 0;  // Of the calls since that count was last 0.
  size_t pause_count_ = 0;
  size_t urgent_commit_count_ = 0;
  size_t foreground_commit_count_ = 0;
  LocalTime foreground_start_time_;            // Since then, that count has not been 0.
  std::function<bool()> may_append_continue_;  // Of the last append that was admitted.
  size_t record_waiter_count_ = 0;
  Condition changed_;
  Condition commit_ended_;
  WriteStreamSet streams_;
  Semaphore append_mutex_;
  BatchSender sender_;
  std::optional<CommitScheduler> scheduler_;  // With SessionOptions::commits_by_age.
  std::function<void(std::span<const StagedRecord>)> on_staged_records_;
  // Last, because its copies must end before their batches do.
  mutable Stager stager_{layout_, buffer_, space_grant_, stamp_lease_, *this};
};

}  // namespace leasefs::client
