// Marks files as incomplete at the metadata server, after their writes were lost.
#pragma once

#include <deque>
#include <map>

#include "client/write/writer.h"

namespace leasefs::client {

class LossReporter {
 public:
  // Receives the file's view with the mark.
  using ReplyCallback = std::function<void(FileId, pb::MarkIncomplete::Reply&)>;

  LossReporter(Runtime& runtime, const SessionOptions& options, ReplyCallback on_reply)
      : runtime_(runtime), options_(options), on_reply_(std::move(on_reply)), finished_(runtime) {}

  // Sends MARKINCOMPLETE in the background if `writer` has uncommitted ranges, over the connection
  // of the layout's lease, which may have expired. Repeats it until a metadata server answers.
  void report_loss(const Layout& layout, const Writer& writer);
  void report_ranges(const Layout& layout, RangeSet lost_ranges, Stamp last_stamp,
                     std::span<const pb::LostWrite> lost_writes = {});
  // The same for a writable layout that the metadata server may have aborted, with nothing lost.
  // If the layout has a reopen callback, removes and invokes that instead.
  void report_no_loss(const Layout& layout);
  // For a File that is still open. It calls report_no_loss() again once it has a new layout, so
  // that a crash leaves an unreported loss at any time.
  void set_reopen_callback(LayoutId layout_id, std::function<void()> callback) {
    reopen_callbacks_[layout_id] = std::move(callback);
  }
  void remove_reopen_callback(LayoutId layout_id) { reopen_callbacks_.erase(layout_id); }
  // Surround the reopen that such a callback starts with these two.
  void begin_reopen() { ++started_reopen_count_; }
  void finish_reopen();
  [[nodiscard]] uint64_t get_finished_reopen_count() const { return finished_reopen_count_; }
  // Returns when no reopen is running, or after the operation timeout.
  Task<> wait_until_reopened();
  // In place of report_loss(): leaves the file with an unreported loss, until later handles have
  // repeated and committed the uncommitted writes of `writer`.
  void retain_loss(const Layout& layout, Writer& writer);
  // Must be called for each new writable handle.
  void track_repeated_writes(const Layout& layout, Writer& writer);
  [[nodiscard]] bool has_pending_reports() const { return pending_count_ > 0; }
  // Returns when no report is pending. Fails with kTimeout after the operation timeout.
  Task<Status> wait_until_reported() { return wait_for_reports(runtime_.get_time()); }
  // Like wait_until_reported(), for a call that is about to return an error. The timeout counts
  // from the last loss, so that a program's later calls fail at once while no metadata server
  // answers.
  Task<> delay_failure() { std::ignore = co_await wait_for_reports(last_loss_time_); }

 private:
  void start_report(const Layout& layout, pb::MarkIncomplete::Request request);
  Task<Status> wait_for_reports(LocalTime start_time);
  Task<> send_report(std::shared_ptr<Lease> lease, FileId file_id,
                     pb::MarkIncomplete::Request request);

  Runtime& runtime_;
  const SessionOptions& options_;
  ReplyCallback on_reply_;
  std::deque<std::shared_ptr<LostTransaction>> retained_losses_;
  std::map<LayoutId, std::function<void()>> reopen_callbacks_;
  uint64_t started_reopen_count_ = 0;
  uint64_t finished_reopen_count_ = 0;
  size_t pending_count_ = 0;
  LocalTime last_loss_time_;
  Condition finished_;
  TaskScope scope_;
};

}  // namespace leasefs::client
