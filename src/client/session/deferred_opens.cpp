#include "client/session/deferred_opens.h"

#include "client/session/open_file.h"
#include "protocol/access_times.h"
#include "protocol/deferred_opens.pb.h"
#include "protocol/open_request.h"

namespace leasefs::client {
namespace {

constexpr size_t kMaxTicketCount = 32'768;

}  // namespace

// Answers reads from the data cache, and passes every other call to a File that it opens first.
class DeferredFile final : public File, public std::enable_shared_from_this<DeferredFile> {
 public:
  DeferredFile(DeferredOpens& opens, pb::Open::Request request, OpenOptions options,
               pb::Attributes attributes)
      : opens_(opens),
        session_(opens.session_),
        request_(std::move(request)),
        options_(options),
        attributes_(std::move(attributes)) {
    pb::RequestContext context = request_.context();
    label_ = session_.get_activity().take_label(context);
    session_.get_activity().record_calls(label_, pb::CALL_METADATA, 1, 0, 0s);
    opens_.files_.emplace(number_, this);
  }
  ~DeferredFile() override { opens_.files_.erase(number_); }

  [[nodiscard]] LocalTime get_open_time() const { return open_time_; }
  [[nodiscard]] const std::string& get_previous_ticket() const {
    return request_.previous_ticket();
  }
  // True if the name cache has the file as it was at the open.
  [[nodiscard]] bool is_leased() const {
    const pb::Attributes* current =
        session_.get_current_lease()->get_name_cache().find_file(get_file_id());
    return current != nullptr && current->change_count() == attributes_.change_count();
  }
  Task<Status> complete_open() {
    const auto permit = co_await open_mutex_.acquire();
    if (file_) co_return Status();
    if (is_closed_) {
      co_return make_error(ErrorCode::kBadHandle, "the handle of file {} is closed", get_file_id());
    }
    CO_ASSIGN_OR_RETURN(file_, co_await open_file(session_, request_, options_));
    if (is_mapped_) file_->record_mapping();
    published_file_ = file_.get();
    opens_.files_.erase(number_);
    co_return Status();
  }

  [[nodiscard]] FileId get_file_id() const override { return attributes_.file_id(); }
  [[nodiscard]] pb::Attributes get_attributes() const override {
    return file_ ? file_->get_attributes() : attributes_;
  }
  Task<pb::Attributes> commit_and_get_attributes() override {
    if (!co_await complete_open()) co_return attributes_;
    co_return co_await file_->commit_and_get_attributes();
  }
  [[nodiscard]] uint64_t get_uncommitted_end() const override { return 0; }
  [[nodiscard]] bool is_only_writer() const override { return false; }
  [[nodiscard]] uint64_t get_epoch() const override { return file_ ? file_->get_epoch() : 0; }
  [[nodiscard]] std::string get_ticket() const override { return file_ ? file_->get_ticket() : ""; }

  Task<Result<uint64_t>> read(std::span<const ReadPiece> pieces) override {
    if (!file_ && !is_closed_ && pieces.size() == 1 &&
        co_await session_.get_name_leases().confirm_file(get_file_id()) && is_leased()) {
      if (const auto byte_count = read_cached_bytes(pieces.front())) co_return *byte_count;
    }
    co_return co_await forward_call(&File::read, pieces);
  }
  std::optional<BufferList> try_read(uint64_t offset, size_t length) override {
    File* file = published_file_;
    return file == nullptr ? std::nullopt : file->try_read(offset, length);
  }
  Task<Status> flush(CommitTiming timing) override {
    co_return file_ ? co_await file_->flush(timing) : Status();
  }
  Status take_write_loss() override { return file_ ? file_->take_write_loss() : Status(); }
  void record_mapping() override {
    is_mapped_ = true;
    if (file_) file_->record_mapping();
  }
  Task<Status> close() override {
    is_closed_ = true;
    const auto permit = co_await open_mutex_.acquire();
    opens_.files_.erase(number_);
    if (!file_) co_return Status();
    co_return co_await file_->close();
  }
  Task<Status> close_unfinished() override { return close(); }

  Task<std::shared_ptr<StagingBuffer>> authorize_buffer(
      const StagingRequest& /*request*/) override {
    co_return nullptr;
  }
  void release_buffer(size_t /*lane_index*/) override {}
  StagingLanes* get_staging_lanes() override { return nullptr; }
  Task<> report_refused_write(ByteRange /*range*/, bool /*ignores_errors*/,
                              bool /*follows_loss*/) override {
    co_return;
  }

  Task<Status> write(std::span<const WritePiece> pieces, LocalTime* return_time) override {
    return forward_call(&File::write, pieces, return_time);
  }
  Task<Result<ReservedStamps>> reserve_stamps(ByteRange range, size_t piece_count) override {
    return forward_call(&File::reserve_stamps, range, piece_count);
  }
  Task<Result<bool>> is_range_idle(ByteRange range) override {
    return forward_call(&File::is_range_idle, range);
  }
  Task<Status> write_with_stamps(std::span<const WritePiece> pieces,
                                 ReservedStamps stamps) override {
    return forward_call(&File::write_with_stamps, pieces, stamps);
  }
  Task<Result<uint64_t>> append(std::string_view bytes, AppendOptions options) override {
    return forward_call(&File::append, bytes, std::move(options));
  }
  Task<Result<std::optional<uint64_t>>> seek(uint64_t offset, SeekTarget target) override {
    return forward_call(&File::seek, offset, target);
  }
  Task<Status> sync() override { return forward_call(&File::sync); }
  Task<Result<std::shared_ptr<const SizePin>>> pin_size(SizePin::RecallHandler on_recall,
                                                        bool is_optional) override {
    return forward_call(&File::pin_size, std::move(on_recall), is_optional);
  }
  Task<Status> truncate(uint64_t size, bool grow_only, const pb::RequestContext* context) override {
    return forward_call(&File::truncate, size, grow_only, context);
  }
  Task<Status> allocate_range(ByteRange range, bool keeps_size) override {
    return forward_call(&File::allocate_range, range, keeps_size);
  }
  Task<Status> report_lost_writes(std::span<const WritePiece> pieces,
                                  bool may_be_outdated) override {
    return forward_call(&File::report_lost_writes, pieces, may_be_outdated);
  }
  Task<Status> acquire_layout(ByteRange range, pb::Iomode iomode) override {
    return forward_call(&File::acquire_layout, range, iomode);
  }
  Task<Status> return_layout(ByteRange range) override {
    return forward_call(&File::return_layout, range);
  }
  Task<Status> set_lock(pb::FileLock lock, bool wait,
                        std::function<bool()> is_interrupted) override {
    // Each close() on a mount unlocks.
    HeldLocks& locks = session_.get_locks();
    if (!file_ && lock.type() == pb::LOCK_TYPE_UNLOCKED && !locks.has_locks(get_file_id(), lock)) {
      locks.release_lost_locks(get_file_id(), lock);
      co_return Status();
    }
    co_return co_await forward_call(&File::set_lock, std::move(lock), wait,
                                    std::move(is_interrupted));
  }
  Task<Result<std::optional<pb::FileLock>>> test_lock(pb::FileLock lock) override {
    return forward_call(&File::test_lock, std::move(lock));
  }

 private:
  template <typename Outcome, typename... Parameters, typename... Arguments>
  Task<Outcome> forward_call(Task<Outcome> (File::*method)(Parameters...), Arguments... arguments) {
    if (!file_) CO_RETURN_IF_ERROR(co_await complete_open());
    co_return co_await (*file_.*method)(std::move(arguments)...);
  }

  std::optional<uint64_t> read_cached_bytes(ReadPiece piece) {
    const uint64_t offset = std::min(piece.offset, attributes_.size());
    const uint64_t length = std::min(piece.destination.size(), attributes_.size() - offset);
    if (length > 0) {
      ExtentCache& cache = session_.get_current_lease()->get_data_cache();
      const ExtentCache::Key key{get_file_id(), attributes_.change_count()};
      if (!cache.covers(key, {offset, offset + length})) return std::nullopt;
      cache.copy_bytes(key, {offset, piece.destination.first(length)});
    }
    session_.get_activity().record_calls(label_, pb::CALL_READ, 1, length, 0s);
    return length;
  }

  DeferredOpens& opens_;
  SessionState& session_;
  const pb::Open::Request request_;
  const OpenOptions options_;
  const pb::Attributes attributes_;
  const uint64_t number_ = ++opens_.open_count_;
  const LocalTime open_time_ = session_.get_runtime().get_time();
  ActivityLabel label_;
  bool is_mapped_ = false;
  bool is_closed_ = false;
  Semaphore open_mutex_{session_.get_runtime(), 1};
  std::shared_ptr<File> file_;
  std::atomic<File*> published_file_ = nullptr;  // The same, for other threads.
};

void DeferredOpens::record_ticket(const Lease& lease, FileId file_id, const std::string& ticket) {
  if (std::exchange(ticket_client_id_, lease.get_client_id()) != lease.get_client_id() ||
      tickets_.size() >= kMaxTicketCount) {
    tickets_.clear();
  }
  tickets_[file_id] = {ticket, runtime_.get_time()};
}

Task<std::shared_ptr<File>> DeferredOpens::try_open(const pb::Open::Request& request,
                                                    OpenOptions options) {
  const FileId file_id = request.location().base_id();
  const auto may_defer = [&] {
    return tickets_.contains(file_id) &&
           runtime_.get_time() - tickets_.at(file_id).close_time < kMaxUnreportedOpenPeriod &&
           ticket_client_id_ == session_.get_client_id() &&
           !session_.get_current_lease()->get_name_cache().is_restricted() &&
           !session_.find_file(file_id) && !session_.get_loss_reporter().has_pending_reports();
  };
  if (!may_defer()) co_return nullptr;
  pb::Open::Request later_request = request;
  if (request.iomode() == pb::IOMODE_NONE) later_request.set_iomode(pb::IOMODE_READ);
  if (!is_read_only(later_request) || request.keeps_access_time() ||
      !request.location().path().empty())
    co_return nullptr;
  is_requested_ = true;
  if (scope_.get_task_count() == 0) scope_.spawn(run_deferral());
  if (!is_enabled() || !co_await session_.get_name_leases().confirm_file(file_id) ||
      !is_enabled() || !may_defer()) {
    co_return nullptr;
  }
  session_.get_name_leases().record_open();
  later_request.set_previous_ticket(tickets_.at(file_id).ticket);
  options.prefetched_layout_id = 0;
  co_return std::make_shared<DeferredFile>(
      *this, std::move(later_request), options,
      *session_.get_current_lease()->get_name_cache().find_file(file_id));
}

void DeferredOpens::add_tickets(pb::Connect::Request& request) const {
  for (const auto& [number, file] : files_)
    request.add_soft_layout_tickets(file->get_previous_ticket());
}

bool DeferredOpens::has_open(FileId file_id) const {
  return std::ranges::any_of(
      files_, [file_id](const auto& entry) { return entry.second->get_file_id() == file_id; });
}

bool DeferredOpens::is_enabled() const {
  const std::shared_ptr<Lease>& lease = session_.get_current_lease();
  return enabled_term_ ==
         std::pair(lease->get_client_id(), lease->get_name_cache().make_renewal().term());
}

Task<> DeferredOpens::complete_opens(LocalTime open_time) {
  std::vector<std::shared_ptr<DeferredFile>> files;
  for (const auto& [number, file] : files_) {
    if (!file->is_leased() || file->get_open_time() < open_time)
      files.push_back(file->shared_from_this());
  }
  if (files.empty()) co_return;
  std::vector<Task<Status>> opens;
  opens.reserve(files.size());
  for (const auto& file : files) opens.push_back(file->complete_open());
  // The next call on such a file tries again, and reports the error.
  std::ignore = co_await wait_for_all(runtime_, std::move(opens));
}

Task<> DeferredOpens::run_deferral() {
  while (true) {
    const std::shared_ptr<Lease> lease = session_.get_current_lease();
    pb::DeferOpens::Request request;
    *request.mutable_revocations() = lease->get_name_cache().make_renewal();
    co_await complete_opens(runtime_.get_time() - kInterval);
    request.set_number(++request_count_);
    request.set_is_enabled(std::exchange(is_requested_, false) || !files_.empty());
    if (!request.is_enabled()) enabled_term_ = {0, 0};
    if (lease->is_expired()) co_return;
    const auto reply = co_await lease->call<pb::DeferOpens>(request);
    bool is_confirmed = false;
    if (reply) {
      if (request.is_enabled()) enabled_term_ = {lease->get_client_id(), reply->lease().term()};
      lease->get_name_cache().apply_lease(reply->lease(), {});
      is_confirmed = reply->lease().generation() == request.revocations().generation() &&
                     reply->lease().revocation_count() == request.revocations().revocation_count();
    }
    if (is_confirmed && !request.is_enabled() && !is_requested_) co_return;
    co_await sleep_for(runtime_, is_confirmed && request.is_enabled() ? kInterval : kInterval / 16);
  }
}

}  // namespace leasefs::client
