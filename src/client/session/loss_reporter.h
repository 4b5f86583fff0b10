// Tells the metadata server of the writes to a file that were lost or refused.
#pragma once

#include <map>

#include "client/session/page_stamps.h"
#include "client/write/writer.h"
#include "protocol/range_set.h"

namespace leasefs::client {

enum class LossEffect : uint8_t {
  kMayBeIncomplete,
  kIsIncomplete,
  kHidesOlderBytes,  // In addition to kIsIncomplete.
};

// One MARKINCOMPLETE.
struct LossReport {
  FileId file_id = 0;
  pb::MarkIncomplete::Request request;
  std::vector<LostWrite> writes;  // Those that hide older bytes.
};

// Sends each report in the background, over the connection of the layout's lease, which may have
// expired. Repeats it until a metadata server answers.
class LossReporter {
 public:
  using ReplyCallback = std::function<void(LossReport, pb::MarkIncomplete::Reply&)>;

  LossReporter(Runtime& runtime, const SessionOptions& options, ReplyCallback on_reply)
      : runtime_(runtime), options_(options), on_reply_(std::move(on_reply)), finished_(runtime) {}

  // Makes the file incomplete if `writer` has uncommitted writes.
  void report_loss(const Layout& layout, const Writer& writer);
  // The same without SessionOptions::marks_lost_writes: the file only may be incomplete.
  void report_possible_loss(const Layout& layout, const Writer& writer);
  // For writes that never got a stamp, and whose last call has begun at least `age` ago. With
  // `pages`, they outrank only the bytes that their page has had.
  void report_unwritten_ranges(const Layout& layout, const RangeSet& ranges, LossEffect effect,
                               Duration age, const PageStamps* pages = nullptr);
  // For a writable layout that the metadata server may have aborted, with nothing lost.
  // If the layout has a reopen callback, removes and invokes that instead.
  void report_no_loss(const Layout& layout);
  // For a layout that has lost writes. Removes and invokes its reopen callback, if it has one.
  void request_reopen(const Layout& layout);
  // For a layout whose descriptors are still open. With `needs_empty_report`, the callback calls
  // report_no_loss() again once it has a new layout, so that a crash leaves an unreported loss at
  // any time.
  using ReopenCallback = std::function<void(bool needs_empty_report)>;
  void set_reopen_callback(LayoutId layout_id, ReopenCallback callback) {
    reopen_callbacks_[layout_id] = std::move(callback);
  }
  void remove_reopen_callback(LayoutId layout_id) { reopen_callbacks_.erase(layout_id); }
  // Surround the reopen that such a callback starts with these two.
  void begin_reopen() { ++started_reopen_count_; }
  void finish_reopen();
  [[nodiscard]] uint64_t get_finished_reopen_count() const { return finished_reopen_count_; }
  // Returns when no reopen is running, or after the operation timeout.
  Task<> wait_until_reopened();
  [[nodiscard]] bool has_pending_reports() const { return pending_count_ > 0; }
  // Returns when no report is pending. Fails with kTimeout after the operation timeout.
  Task<Status> wait_until_reported() { return wait_for_reports(runtime_.get_time()); }
  // Like wait_until_reported(), for a call that is about to return an error. The timeout counts
  // from the last loss, so that a program's later calls fail at once while no metadata server
  // answers.
  Task<> delay_failure() { std::ignore = co_await wait_for_reports(last_loss_time_); }

 private:
  void start_report(const Layout& layout, LossReport report);
  Task<Status> wait_for_reports(LocalTime start_time);
  Task<> send_report(std::shared_ptr<Lease> lease, LossReport report);

  Runtime& runtime_;
  const SessionOptions& options_;
  ReplyCallback on_reply_;
  std::map<LayoutId, ReopenCallback> reopen_callbacks_;
  uint64_t started_reopen_count_ = 0;
  uint64_t finished_reopen_count_ = 0;
  size_t pending_count_ = 0;
  LocalTime last_loss_time_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
