// The state that a Writer keeps for each descriptor that shares it.
#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <vector>

#include "client/write/space_grant.h"
#include "client/write/stamp_lease.h"

namespace leasefs::client {

class WriteStreamSet;

// The write calls of one descriptor. It must not outlive its WriteStreamSet.
class WriteStream {
 public:
  explicit WriteStream(WriteStreamSet& streams);
  WriteStream(const WriteStream&) = delete;
  WriteStream& operator=(const WriteStream&) = delete;
  ~WriteStream();

  // Surround each write call with these two.
  void begin_call();
  void finish_call();
  // Call it whenever bytes of this stream enter the transaction with `number`.
  void record_transaction(uint64_t number) { last_transaction_ = number; }
  // 0 if the stream has written nothing.
  [[nodiscard]] uint64_t get_last_transaction() const { return last_transaction_; }
  SpaceForecast& get_space_forecast() { return space_forecast_; }
  // Each staging buffer of the descriptor has its own. The other write calls use that of lane 0.
  StampLease::Stream& get_lease_stream(StampLease& lease, size_t lane_index = 0);
  // The number of descriptors that share the Writer.
  [[nodiscard]] size_t get_set_size() const;

  using CallObserver = std::function<void(uint64_t call_count, uint64_t byte_count)>;
  void set_staged_call_observer(CallObserver observer) { on_staged_calls_ = std::move(observer); }
  // For calls that a drain has found.
  void record_staged_calls(uint64_t call_count, uint64_t byte_count);

 private:
  friend class WriteStreamSet;

  // The time for which a stream has been writing without a long pause or a commit of its own.
  struct Burst {
    LocalTime start_time;
    LocalTime end_time;
  };

  WriteStreamSet& streams_;
  uint64_t last_transaction_ = 0;
  size_t running_call_count_ = 0;
  std::optional<Burst> burst_;
  SpaceForecast space_forecast_;
  std::map<size_t, std::shared_ptr<StampLease::Stream>> lease_streams_;  // By lane index.
  CallObserver on_staged_calls_;
};

// The streams of one Writer.
class WriteStreamSet {
 public:
  // `on_stream_end` is invoked at the start of each stream's destructor.
  WriteStreamSet(Runtime& runtime, std::function<void(const WriteStream&)> on_stream_end)
      : runtime_(runtime), on_stream_end_(std::move(on_stream_end)), sealed_(runtime) {}

  // True if any stream but `stream`, even a destroyed one, has written into a transaction above
  // `number`.
  [[nodiscard]] bool has_other_writes_after(const WriteStream& stream, uint64_t number) const;
  // Returns the forecasts of the streams that are writing.
  [[nodiscard]] std::vector<const SpaceForecast*> list_forecasts() const;

  // Delays the commit of `stream` while other streams are still writing, so that one commit serves
  // them all. The delay is at most half of the time that `stream` has been writing, and ends once
  // `is_sealed` returns true. See journal/shared-writer.md.
  Task<> wait_for_other_streams(WriteStream& stream, absl::FunctionRef<bool()> is_sealed);
  // Call it when the result of `is_sealed` may have changed.
  void notify_waiters() { sealed_.notify_all(); }

 private:
  friend class WriteStream;

  // Returns LocalTime::min() if no stream has a burst.
  [[nodiscard]] LocalTime find_last_write_time() const;

  Runtime& runtime_;
  std::function<void(const WriteStream&)> on_stream_end_;
  std::vector<WriteStream*> streams_;
  uint64_t last_orphaned_transaction_ = 0;  // Of the streams that have been destroyed.
  Condition sealed_;
};

}  // namespace leasefs::client
