#include "metadata/namespace/rewrite_checker.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/task_group.h"
#include "metadata/servers/lost_stripe.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kRewriteCheckTimeout = 5s;
constexpr Duration kRegistrationPollInterval = 50ms;
constexpr size_t kMaxBackgroundCheckCount = 16;
constexpr size_t kMaxRunningStripeCheckCount = 256;
// A commit during a check invalidates its result.
constexpr int kMaxRewriteCheckAttemptCount = 3;
// Below this size, an overwrite of every byte may be the update of a header.
constexpr uint64_t kMaxHeaderSize = kMiB;

// True if the file is small and its rewrite has added no byte. That cannot repeat a lost tail.
bool may_be_header_update(const File& file) {
  const LossState& losses = get_losses(file);
  return losses.lost_end == 0 && file.size < kMaxHeaderSize &&
         file.growth_layout_id < losses.first_later_layout_id;
}

bool is_lost_range_known(const File& file) {
  const LossState& losses = get_losses(file);
  return is_incomplete(file) && losses.has_lost_offset() && losses.unreported_layout_ids.empty();
}

auto make_missing_rewrite_error(FileId file_id, uint32_t stripe) {
  return make_error(ErrorCode::kDataLost, "stripe {} of file {} is not rewritten", stripe, file_id);
}

pb::CheckRewrite::Request make_rewrite_request(const File& file, ByteRange range) {
  const LossState& losses = get_losses(file);
  const Striping striping = file.placement.get_striping();
  pb::CheckRewrite::Request request;
  request.set_file_id(file.get_storage_id());
  request.set_stripe_unit(striping.stripe_unit);
  request.set_stripe_count(striping.stripe_count);
  request.set_start_offset(range.offset);
  request.set_end_offset(range.end);
  request.set_first_layout_id(losses.first_later_layout_id);
  request.set_loss_time(losses.loss_time);
  request.mutable_excluded_layout_ids()->Add(losses.excluded_layout_ids.begin(),
                                             losses.excluded_layout_ids.end());
  return request;
}

}  // namespace

RewriteChecker::RewriteChecker(Term& term, DataServers& servers)
    : term_(term),
      servers_(servers),
      check_finished_(term.runtime),
      background_permits_(term.runtime, kMaxBackgroundCheckCount) {
  term.add_observer([this](const Effects& effects) {
    for (const auto& removed : effects.removed_layouts) start_check(removed.file_id);
    for (const File& file : effects.deleted_files) checked_change_counts_.erase(file.id);
  });
}

void RewriteChecker::start_check(FileId file_id) {
  if (!term_.state.loss_file_ids.contains(file_id)) return;
  const File& file = term_.state.files.at(file_id);
  if (file.open_transaction_count == 0 && get_losses(file).unreported_layout_ids.empty() &&
      may_be_rewritten(file, false)) {
    scope_.spawn(check_in_background(file_id));
  }
}

Task<> RewriteChecker::check_in_background(FileId file_id) {
  co_await sleep_for(term_.runtime, 0s);  // An observer must not write a record.
  const auto permit = co_await background_permits_.acquire();
  // After a failure, the next call that the state would refuse checks again.
  std::ignore = co_await clear_if_rewritten(file_id);
}

bool RewriteChecker::may_be_rewritten(const File& file, bool are_writers_flushed) const {
  const LossState& losses = get_losses(file);
  const uint64_t* checked_change_count = find_value(checked_change_counts_, file.id);
  // Without a loss, the result decides whether an aborted writer can still mark the file.
  const bool has_later_abort = losses.history.abort_count > losses.history.rewritten_abort_count;
  if (!(losses.has_loss() || (are_writers_flushed && has_later_abort)) || file.size == 0 ||
      file.size < losses.lost_end ||
      (checked_change_count != nullptr && *checked_change_count == file.change_count)) {
    return false;
  }
  return are_writers_flushed || losses.unreported_layout_ids.empty() ||
         std::ranges::none_of(file.layout_ids, [&](LayoutId layout_id) {
           const Layout& layout = term_.state.layouts.at(layout_id);
           return layout.may_write && layout.first_layout_id < losses.first_later_layout_id;
         });
}

Task<Status> RewriteChecker::clear_if_rewritten(FileId file_id, bool are_writers_flushed) {
  while (running_file_ids_.contains(file_id)) co_await check_finished_.wait(file_id);
  running_file_ids_.insert(file_id);
  const absl::Cleanup on_exit = [this, file_id] {
    running_file_ids_.erase(file_id);
    check_finished_.notify_key(file_id);
  };
  std::optional<uint64_t> rewritten_change_count;
  for (int attempt_count = 0;; ++attempt_count) {
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr || !may_be_rewritten(*file, are_writers_flushed)) co_return Status();
    const uint64_t change_count = file->change_count;
    if (rewritten_change_count == change_count) break;
    if (attempt_count == kMaxRewriteCheckAttemptCount) co_return Status();
    const Status status = co_await check_file(*file);
    term_.runtime.reach_fault_point("rewrite_checked");
    if (status) {
      rewritten_change_count = change_count;
    } else if (status.error().code != ErrorCode::kDataLost) {
      co_return status;
    } else if (term_.state.find_file(file_id) != nullptr) {
      checked_change_counts_[file_id] = change_count;
    }
  }
  spdlog::info("file {} has been rewritten since its loss, and is complete", file_id);
  checked_change_counts_.erase(file_id);
  stored::Record record;
  add_loss_removal(record, file_id).set_is_rewrite(true);
  term_.write_record(std::move(record));
  co_return Status();
}

Task<Status> RewriteChecker::check_range(const File& file, ByteRange range) {
  if (file.size == 0 || (range.end > file.size && get_losses(file).lost_end > file.size)) {
    co_return make_error(ErrorCode::kDataLost, "the end of file {} is not rewritten", file.id);
  }
  // The end of the file counts as rewritten if its last byte is.
  range = {std::min(range.offset, file.size - 1), std::min(range.end, file.size)};
  absl::btree_set<LayoutId> unknown_layout_ids;
  co_return co_await check_stripes(make_rewrite_request(file, range), unknown_layout_ids);
}

Task<bool> RewriteChecker::have_unreported_layouts_batches(const File& file) {
  absl::btree_set<LayoutId> unknown_layout_ids = get_losses(file).unreported_layout_ids;
  if (unknown_layout_ids.empty() || file.size == 0) co_return false;
  pb::CheckRewrite::Request request = make_rewrite_request(file, {file.size, file.size});
  request.mutable_unreported_layout_ids()->Add(unknown_layout_ids.begin(),
                                               unknown_layout_ids.end());
  std::ignore = co_await check_stripes(std::move(request), unknown_layout_ids);
  const bool are_all_known = unknown_layout_ids.empty();
  co_return are_all_known;
}

Task<Status> RewriteChecker::check_file(const File& file) {
  const LossState& losses = get_losses(file);
  pb::CheckRewrite::Request request = make_rewrite_request(
      file, is_lost_range_known(file) ? ByteRange{*losses.lost_offset, losses.lost_end}
                                      : ByteRange{0, file.size});
  // A hole is padding only if the replicas list every lost write.
  request.set_allows_holes(is_lost_range_known(file) && losses.unrecorded_report_ids.empty());
  request.set_loss_id(losses.loss_id);
  request.mutable_unreported_layout_ids()->Add(losses.unreported_layout_ids.begin(),
                                               losses.unreported_layout_ids.end());
  // The writes of a layout without a stored batch may lie anywhere.
  absl::btree_set<LayoutId> unknown_layout_ids;
  if (may_be_header_update(file)) unknown_layout_ids = losses.unreported_layout_ids;
  CO_RETURN_IF_ERROR(co_await check_stripes(request, unknown_layout_ids));
  if (!unknown_layout_ids.empty()) co_return make_missing_rewrite_error(request.file_id(), 0);
  co_return Status();
}

Task<Status> RewriteChecker::check_stripes(pb::CheckRewrite::Request request,
                                           absl::btree_set<LayoutId>& unknown_layout_ids) {
  // Any stripe may have the batches of an unreported writer.
  const uint64_t end_offset =
      request.unreported_layout_ids().empty() ? request.end_offset() : kMaxFileSize;
  const uint64_t first_unit = request.start_offset() / request.stripe_unit();
  const uint64_t end_unit =
      std::min(first_unit + request.stripe_count(), ((end_offset - 1) / request.stripe_unit()) + 1);
  // Most files fail at their first byte, and the other servers then need not load an index.
  CO_RETURN_IF_ERROR(
      co_await check_stripe(request, first_unit % request.stripe_count(), unknown_layout_ids));
  TaskGroup checks(term_.runtime, kMaxRunningStripeCheckCount);
  for (uint64_t unit = first_unit + 1; unit < end_unit; ++unit) {
    co_await checks.start_task(
        check_stripe(request, unit % request.stripe_count(), unknown_layout_ids));
  }
  co_return co_await checks.finish();
}

Task<Status> RewriteChecker::check_stripe(pb::CheckRewrite::Request request, uint32_t stripe,
                                          absl::btree_set<LayoutId>& unknown_layout_ids) {
  const File* file = term_.state.find_stored_file(request.file_id());
  const bool needs_data = request.start_offset() == 0 && !request.allows_holes() &&
                          uint64_t{stripe} * request.stripe_unit() < request.end_offset();
  if (file == nullptr || (needs_data && file->stripes[stripe].version == 0)) {
    co_return make_missing_rewrite_error(request.file_id(), stripe);
  }
  request.set_stripe(stripe);
  request.set_min_version(file->stripes[stripe].version);
  const StripePlacement placement = file->placement.stripes[stripe];
  for (const ReplicaPlacement& replica : placement.replicas) {
    // After a failover, the servers need a moment to register.
    while (servers_.get_server(replica.server_id).health == Health::kConnecting &&
           term_.get_age() < kRewriteCheckTimeout) {
      co_await sleep_for(term_.runtime, kRegistrationPollInterval);
    }
    const RegisteredServer& server = servers_.get_server(replica.server_id);
    if (!server.is_up() || !server.is_connected()) continue;
    const rpc::ChannelPointer channel = server.channel;
    const auto response = co_await channel->call<pb::CheckRewrite>(request, kRewriteCheckTimeout);
    if (!response) continue;
    for (const LayoutId id : response->reply.layout_ids_with_batches())
      unknown_layout_ids.erase(id);
    if (response->reply.is_rewritten()) co_return Status();
    co_return make_missing_rewrite_error(request.file_id(), stripe);
  }
  co_return make_error(
      may_be_lost(servers_, placement) ? ErrorCode::kCorrupt : ErrorCode::kRetryLater,
      "file {} has lost writes, and no replica of its stripe {} can tell whether it "
      "has been rewritten",
      request.file_id(), stripe);
}

}  // namespace leasefs::metadata
