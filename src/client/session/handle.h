// One layout together with its writer and reader. Descriptors share it; see shared_handle.h.
#pragma once

#include "client/read/hole_finder.h"
#include "client/read/own_writes.h"
#include "client/read/read_ahead.h"
#include "client/session/page_stamps.h"
#include "client/session/size_pinner.h"
#include "client/write/writer.h"

namespace leasefs::client {

class Handle;

// What the handles of one file in one Session share.
struct SharedFile {
  FileView view;
  std::vector<Handle*> handles;        // Those that are not retired.
  uint64_t lock_loss_count = 0;        // Increases when locks on the file end with their lease.
  uint64_t write_loss_count = 0;       // Of the handles that have lost writes.
  uint64_t seen_write_loss_count = 0;  // See File::take_write_loss().

  std::map<uint64_t, bool> has_lost_locks;  // By OpenOptions::lock_owner of the open Files.

  bool is_mapped = false;  // See File::record_mapping().
  PageStamps page_stamps;  // Of the pages that were read beside a writable handle.

  // The committed size, extended by the handles' uncommitted writes.
  [[nodiscard]] uint64_t get_size() const;
  // The end of the handles' uncommitted writes; 0 if there are none.
  [[nodiscard]] uint64_t get_uncommitted_end() const;
  [[nodiscard]] bool has_uncommitted_writes(ByteRange range) const;
  // Commits each handle that has uncommitted writes in `range`. A failure stays with that handle.
  Task<> commit_writes(ByteRange range) const;
};

// The limits on the memory of one Session.
struct MemoryBudgets {
  MemoryBudgets(Runtime& runtime, uint64_t write_buffer_bytes, SendWindow& send_window);

  WriteBuffer write_buffer;
  Semaphore read_window;
  PrefetchBudget read_ahead;
  ExtentCache own_writes;
};

// Hold a reference during each call. A SharedHandle replaces it once the layout has ended.
class Handle : public std::enable_shared_from_this<Handle> {
 public:
  // The state of one descriptor on a Handle. Hold a reference during each call.
  struct Cursor {
    explicit Cursor(std::shared_ptr<Handle> owner);

    const std::shared_ptr<Handle> handle;
    WriteStream stream;
  };

  struct Parameters {
    Runtime& runtime;
    DataServerPool& pool;
    MemoryBudgets& budgets;
    std::shared_ptr<Lease> lease;
    std::shared_ptr<SharedFile> file;
    Duration operation_timeout;
    bool is_readable;
    bool is_writable;
    OpenOptions options;
    // Invoked once, when the layout has ended and the outcome of its commits is known.
    std::function<void(Handle&)> on_retired;
  };

  Handle(Parameters parameters, FileId file_id, LayoutId layout_id);
  ~Handle();

  Layout& get_layout() { return layout_; }
  Writer& get_writer() { return writer_; }
  SizePinner& get_size_pinner() { return size_pinner_; }
  [[nodiscard]] const std::shared_ptr<SharedFile>& get_file() const { return file_; }
  [[nodiscard]] MemoryBudgets& get_budgets() const { return budgets_; }
  [[nodiscard]] bool is_writable() const { return is_writable_; }
  // As the metadata server's Layout::is_append: the end of such a layout sets no loss state.
  [[nodiscard]] bool is_append() const { return is_append_; }
  void set_append(bool is_append) { is_append_ = is_append; }
  // True if the last close is to report that the ended layout has lost nothing.
  [[nodiscard]] bool is_report_deferred() const { return is_report_deferred_; }
  void defer_report() { is_report_deferred_ = true; }
  // `callback` runs when the layout is superseded, and must see to its close. It may be empty.
  void set_superseded_callback(Callback callback) { on_superseded_ = std::move(callback); }
  [[nodiscard]] Callback take_superseded_callback() { return std::exchange(on_superseded_, {}); }
  [[nodiscard]] LocalTime get_open_time() const { return open_time_; }

  // `range` is the hull of `pieces`, and is not empty.
  Task<Result<uint64_t>> read(Cursor& cursor, DescriptorReads& reads,
                              std::span<const ReadPiece> pieces, ByteRange range);
  // Lets `reads` answer from its prefetched bytes, for as long as read() would do no more.
  void authorize_stream(DescriptorReads& reads);
  // As the Writer's functions, and keeps copies for later reads.
  Task<Status> write(Cursor& cursor, std::span<const WritePiece> pieces, ByteRange range,
                     LocalTime* return_time, uint64_t& buffered_count);
  Task<Status> write_with_stamps(Cursor& cursor, std::span<const WritePiece> pieces,
                                 ByteRange range, ReservedStamps stamps);
  Task<Result<uint64_t>> append(Cursor& cursor, std::string_view bytes, AppendOptions options);
  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target);
  Task<Status> sync(Cursor& cursor);
  Task<Status> truncate(Cursor& cursor, pb::SetAttributes::Request request);
  Task<Status> return_range(Cursor& cursor, ByteRange range);

  // Returns once the recall may be acknowledged; the commit and the return follow.
  Task<> accept_recall(pb::LayoutRecall::Request recall);
  // Returns once the writes to `range` are committed or lost.
  Task<> flush_range(ByteRange range);

 private:
  Task<Result<uint64_t>> read_pages(Cursor& cursor, DescriptorReads& reads,
                                    std::span<const ReadPiece> pieces, ByteRange range);
  Task<Result<uint64_t>> read_range(Cursor& cursor, DescriptorReads& reads,
                                    std::span<const ReadPiece> pieces, ByteRange range,
                                    bool is_comparison);
  bool use_any_view_lease();
  Task<bool> confirm_any_view_lease();
  Task<Result<uint64_t>> read_current_view(DescriptorReads& reads,
                                           std::span<const ReadPiece> pieces);
  Task<Result<uint64_t>> read_committed(DescriptorReads& reads, std::span<const ReadPiece> pieces);
  Task<Result<std::optional<uint64_t>>> read_without_commit(Cursor& cursor, DescriptorReads& reads,
                                                            std::span<const ReadPiece> pieces);
  Task<Status> write_and_keep_copy(Cursor& cursor, std::span<const WritePiece> pieces,
                                   ByteRange range, LocalTime* return_time,
                                   uint64_t& buffered_count);
  Task<Status> commit_and_truncate(Cursor& cursor, pb::SetAttributes::Request request);
  [[nodiscard]] Status select_error(const Cursor& cursor, Status status) const;
  void handle_layout_change();
  void retire_if_finished();
  void retire();
  Task<Status> release_rights(LayoutRelease release);
  Task<> complete_recall(LayoutRelease release);

  std::shared_ptr<SharedFile> file_;
  MemoryBudgets& budgets_;
  bool is_readable_;
  bool is_writable_;
  bool is_append_ = false;
  bool is_report_deferred_ = false;
  bool was_view_outdated_ = false;  // At the last read without a view lease.
  std::function<void(Handle&)> on_retired_;
  Callback on_superseded_;
  LocalTime open_time_;
  Layout layout_;
  Writer writer_;
  OwnWrites own_writes_;
  ReadAhead read_ahead_{layout_, budgets_.read_window, budgets_.read_ahead};
  HoleFinder hole_finder_{layout_};
  SizePinner size_pinner_{layout_, [this] { return file_->get_size(); }};
  TaskScope recall_scope_;
};

}  // namespace leasefs::client
