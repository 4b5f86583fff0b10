#include "client/migration/migration.h"

#include "client/migration/file_copier.h"
#include "protocol/migration.pb.h"
#include "protocol/striping_options.h"
#include "protocol/system_attributes.h"

namespace leasefs::client {
namespace {

// The metadata server pauses writers for twice this time.
constexpr Duration kMaxFinalPassDuration = 1s;
constexpr Duration kLoadPollInterval = 250ms;
// After a pause that has not sufficed, writers get this time before the next one.
constexpr Duration kRecallInterval = 8s;
constexpr Duration kFirstPassDelay = 20ms;
constexpr Duration kMaxPassDelay = 1s;
// Each restart follows a truncate, another migration, or the end of the lease.
constexpr int kMaxAttemptCount = 5;

// Returns nothing if the file has the settings. Those that `settings` omits stay, except that other
// data shards get the default stripe unit and count.
Result<std::optional<pb::StripingOptions>> select_striping(const Placement& placement,
                                                           std::string_view settings) {
  pb::StripingOptions current;
  current.set_stripe_unit(placement.stripe_unit);
  current.set_stripe_count(placement.stripes.size());
  current.set_compression(placement.compression);
  set_scheme(current, placement.scheme);
  ASSIGN_OR_RETURN(const pb::StripingOptions changed, apply_striping_text(current, settings));
  const auto describe = [](pb::StripingOptions striping) {
    if (striping.compression() == pb::COMPRESSION_UNSPECIFIED) {
      striping.set_compression(pb::COMPRESSION_AUTO);
    }
    return format_striping(striping);
  };
  if (describe(changed) == describe(current)) return std::nullopt;
  if (get_scheme(changed).data_shard_count != placement.scheme.data_shard_count) {
    current.clear_stripe_unit();
    current.clear_stripe_count();
  }
  return apply_striping_text(current, settings);
}

// One attempt. Destroying it closes its layouts, and so deletes an unfinished target.
class Migration {
 public:
  Migration(SessionState& session, const MigrationRequest& request)
      : session_(session), runtime_(session.get_runtime()), request_(request) {}

  Task<Result<bool>> run_migration() {
    pb::Open::Request open;
    *open.mutable_location() = request_.location;
    open.set_read(true);
    open.set_keeps_access_time(true);
    open.set_iomode(pb::IOMODE_READ);
    CO_ASSIGN_OR_RETURN(const OpenedHandle source, co_await session_.open_handle(open, {}));
    const Layout& layout = source.handle->get_layout();
    CO_RETURN_IF_ERROR(layout.get_status());
    CO_ASSIGN_OR_RETURN(const auto striping,
                        select_striping(*layout.get_placement(), request_.settings));
    if (!striping) co_return false;
    auto creation = co_await create_target(layout.get_file_id(), *striping);
    if (has_error(creation, ErrorCode::kExists)) co_return false;  // With the cluster's defaults.
    CO_ASSIGN_OR_RETURN(auto target_request, std::move(creation));
    FileCopier copier(session_, *source.handle, std::move(target_request),
                      std::bind_front(&Migration::yield_to_writers, this));
    CO_RETURN_IF_ERROR(co_await run_passes(copier));
    target_->get_layout().mark_closed();
    co_return true;
  }

 private:
  // Returns the request for further layouts of the target.
  Task<Result<pb::Open::Request>> create_target(FileId source_id,
                                                const pb::StripingOptions& striping) {
    pb::Open::Request request;
    request.set_write(true);
    request.set_append(true);
    pb::Open::Request creation = request;
    creation.set_migration_source_id(source_id);
    creation.set_iomode(pb::IOMODE_READ);
    *creation.mutable_striping() = striping;
    CO_ASSIGN_OR_RETURN(auto opened, co_await session_.open_handle(std::move(creation), {}));
    target_ = std::move(opened.handle);
    request.set_iomode(pb::IOMODE_WRITE);
    request.mutable_location()->set_base_id(target_->get_layout().get_file_id());
    request.set_previous_ticket(target_->get_layout().get_ticket());
    co_return request;
  }

  Task<Result<pb::ContinueMigration::Reply>> send_request(pb::ContinueMigration::Request request) {
    auto reply = co_await target_->get_layout().call<pb::ContinueMigration>(std::move(request));
    if (reply && reply->is_outdated()) {
      co_return make_error(ErrorCode::kBadStateid, "the file was truncated or migrated meanwhile");
    }
    co_return reply;
  }

  void report_progress(std::string delay_reason) {
    progress_.delay_reason = std::move(delay_reason);
    if (request_.on_progress) request_.on_progress(progress_);
  }

  Task<Status> yield_to_writers(uint64_t copied_bytes) {
    if (!first_pass_end_) progress_.copied_bytes = copied_bytes;
    report_progress({});
    while (!are_writers_paused_ && runtime_.get_time() >= next_poll_time_) {
      CO_ASSIGN_OR_RETURN(const auto reply, co_await send_request({}));
      next_poll_time_ = runtime_.get_time() + kLoadPollInterval;
      if (!reply.is_cluster_busy()) break;
      report_progress("other clients are writing");
      co_await sleep_for(runtime_, kLoadPollInterval);
    }
    co_return Status();
  }

  Task<Status> run_passes(FileCopier& copier) {
    Backoff backoff(runtime_, kFirstPassDelay, kMaxPassDelay);
    LocalTime next_recall_time = runtime_.get_time();
    while (true) {
      const LocalTime start_time = runtime_.get_time();
      CO_ASSIGN_OR_RETURN(const uint64_t change_count, co_await copier.run_pass());
      runtime_.reach_fault_point("migration_pass_finished");
      const LocalTime now = runtime_.get_time();
      if (!first_pass_end_) first_pass_end_ = now;
      pb::ContinueMigration::Request request;
      request.set_change_count(change_count);
      request.set_uncommitted_end(copier.get_uncommitted_end());
      request.set_may_recall_writers(now - start_time < kMaxFinalPassDuration &&
                                     now >= next_recall_time);
      CO_ASSIGN_OR_RETURN(const auto reply, co_await send_request(std::move(request)));
      if (reply.is_finished()) co_return Status();
      are_writers_paused_ = reply.are_writers_paused();
      if (are_writers_paused_) {
        next_recall_time = runtime_.get_time() + kRecallInterval;
        continue;
      }
      if (now - *first_pass_end_ >= request_.timeout) {
        co_return make_error(ErrorCode::kTimeout, "the migration has not finished, because {}",
                             reply.delay_reason());
      }
      report_progress(reply.delay_reason());
      // A delay would only lengthen the next pass of a file that is being written.
      if (now - start_time < kMaxFinalPassDuration) {
        co_await sleep_for(runtime_, backoff.get_next_delay());
      }
    }
  }

  SessionState& session_;
  Runtime& runtime_;
  const MigrationRequest& request_;
  std::shared_ptr<Handle> target_;
  MigrationProgress progress_;
  std::optional<LocalTime> first_pass_end_;
  LocalTime next_poll_time_ = runtime_.get_time() + kLoadPollInterval;
  bool are_writers_paused_ = false;
};

}  // namespace

Task<Result<bool>> migrate_file(SessionState& session, MigrationRequest request) {
  for (int attempt_count = 1;; ++attempt_count) {
    Migration migration(session, request);
    Result<bool> result = co_await migration.run_migration();
    if (result || attempt_count == kMaxAttemptCount || !Layout::is_revocation(result.error())) {
      co_return result;
    }
  }
}

}  // namespace leasefs::client
