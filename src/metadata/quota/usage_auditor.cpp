#include "metadata/quota/usage_auditor.h"

#include <absl/strings/escaping.h>
#include <spdlog/spdlog.h>

#include "common/arithmetic.h"
#include "common/task_group.h"
#include "metadata/quota/quota_checks.h"
#include "metadata/state/stripe_usage.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kAuditInterval = 1s;
constexpr Duration kMeasurementTimeout = 10s;
constexpr size_t kMaxAuditedStripeCount = 16'384;  // For each interval.
// For this long after a change of a limit, the open layouts may commit past it.
constexpr Duration kEarlierGrantTimeout = 2min;

}  // namespace

UsageAuditor::UsageAuditor(Term& term, const DataServers& servers, ConflictQueue& conflict_queue)
    : term_(term), servers_(servers), conflict_queue_(conflict_queue) {
  // The previous term may not have audited their last commits.
  for (const FileId file_id : term.state.writable_file_ids) queue_file(file_id);
  term.add_preparer([this](const stored::Record& record) { inspect_record(record); });
  term.add_observer([this](const Effects& effects) { handle_effects(effects); });
  scope_.spawn(run_audits());
}

void UsageAuditor::process_request(const pb::Heartbeat::Request& request) {
  FileId previous_id = 0;
  for (const pb::ReplicaSize& replica : request.space().resized_replicas()) {
    if (std::exchange(previous_id, replica.file_id()) != replica.file_id() &&
        term_.state.written_file_ids.contains(replica.file_id())) {
      queue_file(replica.file_id());
    }
  }
}

void UsageAuditor::inspect_record(const stored::Record& record) {
  for (const stored::Mutation& mutation : record.mutations()) {
    if (mutation.has_set_quota()) {
      limit_change_id_ = term_.state.next_id;
      limit_change_time_ = term_.get_time();
    }
    if (!mutation.has_commit() || term_.state.usage.get_limits().empty()) continue;
    const Layout& layout = term_.state.layouts.at(mutation.commit().layout_id());
    queue_file(layout.file_id);
    if (queued_ids_.contains(layout.file_id) && !has_earlier_grant(layout.id)) {
      committed_files_.emplace_back(layout.file_id,
                                    get_charged_bytes(term_.state.files.at(layout.file_id)));
    }
  }
}

void UsageAuditor::handle_effects(const Effects& effects) {
  for (const File& file : effects.deleted_files) overdrawn_ids_.erase(file.id);
  for (const auto& [file_id, previous_bytes] : std::exchange(committed_files_, {})) {
    const File* file = term_.state.find_file(file_id);
    if (file == nullptr || get_charged_bytes(*file) <= previous_bytes) continue;
    const Status status = check_limits(file_id, /*counts_uncommitted_bytes=*/false);
    if (!status) mark_overdrawn(file_id, status.error());
  }
}

void UsageAuditor::queue_file(FileId file_id) {
  if (queued_ids_.contains(file_id) || list_byte_quotas(file_id).empty()) return;
  queued_ids_.insert(file_id);
  queue_.push_back(file_id);
}

Task<> UsageAuditor::run_audits() {
  while (true) {
    co_await sleep_for(term_.runtime, kAuditInterval);
    // The data servers get only durable records.
    if (!queue_.empty()) co_await term_.wait_until_durable();
    std::vector<Audit> audits;
    std::map<ServerId, ServerQueries> queries;
    for (size_t count = 0; !queue_.empty() && count < kMaxAuditedStripeCount; queue_.pop_front()) {
      queued_ids_.erase(queue_.front());
      count += add_queries(audits, queue_.front(), queries);
    }
    TaskGroup calls(term_.runtime);
    for (auto& [id, server_queries] : queries) {
      calls.spawn_task(
          send_queries(servers_.get_server(id).channel, std::move(server_queries), audits));
    }
    std::ignore = co_await calls.finish();  // Each failure leaves a missing_count.
    for (const Audit& audit : audits) finish_audit(audit);
    review_written_files();
  }
}

size_t UsageAuditor::add_queries(std::vector<Audit>& audits, FileId file_id,
                                 std::map<ServerId, ServerQueries>& queries) {
  const bool is_exact = exact_ids_.erase(file_id) > 0;
  const File* file = term_.state.find_file(file_id);
  if (file == nullptr) return 0;
  const StripeList stripes =
      file->writer_ids.empty() ? list_used_stripes(*file) : list_all_stripes(file->stripes.size());
  audits.push_back({.file_id = file_id,
                    .epoch = file->placement.epoch,
                    .charged_bytes = get_charged_bytes(*file),
                    .is_exact = is_exact,
                    .missing_count = stripes.size()});
  for (const uint32_t stripe : stripes) {
    StripePlacement placement = file->placement.stripes[stripe];
    // A client need not send its uncommitted batches to every mirror.
    auto& replicas = placement.replicas;
    std::ranges::rotate(replicas,
                        replicas.begin() + term_.runtime.generate_random() % replicas.size());
    const auto* replica = std::ranges::find_if(replicas, [this](const ReplicaPlacement& entry) {
      const RegisteredServer& server = servers_.get_server(entry.server_id);
      return entry.state == pb::REPLICA_IN_SYNC && server.is_up() && server.is_connected();
    });
    if (replica == replicas.end()) continue;
    ServerQueries& server_queries = queries[replica->server_id];
    server_queries.audit_indexes.push_back(audits.size() - 1);
    pb::MeasureReplicas::Query& query = *server_queries.request.add_queries();
    query.set_file_id(file->get_storage_id());
    query.set_stripe(stripe);
    query.set_min_version(file->stripes[stripe].version);
    query.set_allocated_end(get_allocated_end(*file));
    query.set_is_exact(is_exact);
  }
  return stripes.size();
}

Task<Status> UsageAuditor::send_queries(rpc::ChannelPointer channel, ServerQueries queries,
                                        std::vector<Audit>& audits) {
  CO_ASSIGN_OR_RETURN(const auto response, co_await channel->call<pb::MeasureReplicas>(
                                               queries.request, kMeasurementTimeout));
  const auto& measurements = response.reply.measurements();
  for (int index = 0; index < std::min(measurements.size(), queries.request.queries_size());
       ++index) {
    if (!measurements[index].is_valid()) continue;
    Audit& audit = audits[queries.audit_indexes[index]];
    --audit.missing_count;
    audit.committed_bytes += measurements[index].committed_bytes();
    audit.uncommitted_bytes += measurements[index].uncommitted_bytes();
  }
  co_return {};
}

// Without a truncate, which changes the epoch, the charge never falls. So it covers every commit
// that a replica can have applied, and a sum that lacks some stripes is still a lower bound.
void UsageAuditor::finish_audit(const Audit& audit) {
  const File* file = term_.state.find_file(audit.file_id);
  if (file == nullptr) return;
  const bool is_outdated = file->placement.epoch != audit.epoch;
  if (is_outdated || audit.missing_count > 0) queue_file(file->id);
  if (is_outdated) return;
  WrittenFile& written = written_files_[file->id];
  written.epoch = audit.epoch;
  written.stored_bytes = audit.charged_bytes + audit.uncommitted_bytes;

  const uint64_t unreported_bytes =
      subtract_saturating(audit.committed_bytes, get_charged_bytes(*file));
  if (unreported_bytes == 0) return;
  if (!audit.is_exact) {
    queue_file(file->id);
    if (queued_ids_.contains(file->id)) exact_ids_.insert(file->id);
    return;
  }
  spdlog::warn("the data servers hold {} bytes of file {} that its commits have not reported",
               unreported_bytes, file->id);
  stored::Record record;
  stored::UnreportedBytes& charge = *record.add_mutations()->mutable_charge_unreported_bytes();
  charge.set_file_id(file->id);
  charge.set_byte_count(unreported_bytes);
  term_.write_record(std::move(record));
  const Status status = check_limits(audit.file_id, /*counts_uncommitted_bytes=*/false);
  if (!status) mark_overdrawn(audit.file_id, status.error());
}

// The grants cover the uncommitted bytes of a client that keeps to them. But one measurement can
// include bytes that are aborted or committed by now, so an excess counts only if the next has it
// too.
void UsageAuditor::review_written_files() {
  uncommitted_bytes_.clear();
  absl::erase_if(written_files_, [this](const auto& entry) {
    const File* file = term_.state.find_file(entry.first);
    if (file == nullptr || file->open_transaction_count == 0) return true;
    if (file->placement.epoch != entry.second.epoch) queue_file(file->id);
    return file->placement.epoch != entry.second.epoch ||
           entry.second.stored_bytes <= get_charged_bytes(*file);
  });
  for (const auto& [file_id, written] : written_files_) {
    for (const QuotaKey key : list_byte_quotas(file_id)) {
      uncommitted_bytes_[key] +=
          written.stored_bytes - get_charged_bytes(term_.state.files.at(file_id));
    }
  }
  for (auto& [file_id, written] : written_files_) {
    const File& file = term_.state.files.at(file_id);
    const Status status = check_limits(file_id, /*counts_uncommitted_bytes=*/true);
    const bool has_exceeded_before = std::exchange(written.has_exceeded_limit, !status);
    if (status) continue;
    queue_file(file_id);
    if (has_exceeded_before && !file.writer_ids.empty() &&
        !has_earlier_grant(*file.writer_ids.begin())) {
      mark_overdrawn(file_id, status.error());
    }
  }
}

void UsageAuditor::mark_overdrawn(FileId file_id, const Error& excess) {
  if (!overdrawn_ids_.insert(file_id).second) return;
  spdlog::warn("file {} has grown past a limit, so its writers are recalled: {}", file_id,
               absl::CEscape(excess.message));
  scope_.spawn(recall_writers(file_id));
}

Task<> UsageAuditor::recall_writers(FileId file_id) {
  // An observer must write no record.
  co_await sleep_for(term_.runtime, 0s);
  AccessRequest access = AccessRequest::make_recall(file_id, kWholeFile, /*client_id=*/0);
  access.tolerated_iomode = pb::IOMODE_READ;
  // A writer that ignores the limit must be stopped, but one without valid tickets stores nothing.
  const auto describe_request = [this, file_id](ClientId holder_id) -> std::optional<std::string> {
    if (!conflict_queue_.get_recalls().is_renewing(holder_id)) return std::nullopt;
    return fmt::format("the quota of file {}", file_id);
  };
  ConflictQueue::Claim claim(conflict_queue_, {describe_request});
  while (overdrawn_ids_.contains(file_id) && !co_await claim.try_acquire(access)) {
  }
}

Status UsageAuditor::check_writable(const File& file) {
  if (!overdrawn_ids_.contains(file.id)) return {};
  RETURN_IF_ERROR(check_limits(file.id, /*counts_uncommitted_bytes=*/true));
  overdrawn_ids_.erase(file.id);
  return {};
}

QuotaKeys UsageAuditor::list_byte_quotas(FileId file_id) const {
  const UsageTable& usage = term_.state.usage;
  QuotaKeys keys;
  if (usage.get_limits().empty()) return keys;
  for (const QuotaKey key : usage.list_quotas(compute_charge(term_.state, file_id))) {
    if (usage.get_limits().at(key).max_bytes != 0) keys.push_back(key);
  }
  return keys;
}

Status UsageAuditor::check_limits(FileId file_id, bool counts_uncommitted_bytes) const {
  const UsageTable& usage = term_.state.usage;
  for (const QuotaKey key : list_byte_quotas(file_id)) {
    const uint64_t* uncommitted_bytes =
        counts_uncommitted_bytes ? find_value(uncommitted_bytes_, key) : nullptr;
    const uint64_t byte_count =
        usage.get_usage(key).byte_count + (uncommitted_bytes != nullptr ? *uncommitted_bytes : 0);
    const uint64_t max_bytes = usage.get_limits().at(key).max_bytes;
    if (byte_count <= max_bytes) continue;
    return make_error(ErrorCode::kQuotaExceeded, "quota exceeded for {}: {} of {} stored",
                      describe_quota(term_.state, key), format_size(byte_count),
                      format_size(max_bytes));
  }
  return {};
}

bool UsageAuditor::has_earlier_grant(LayoutId layout_id) const {
  return layout_id < limit_change_id_ &&
         term_.get_time() - limit_change_time_ < kEarlierGrantTimeout.count();
}

}  // namespace leasefs::metadata
