#include "metadata/layout/commit_service.h"

#include <algorithm>

#include "metadata/namespace/inode_records.h"
#include "metadata/placement/commit_rule.h"
#include "metadata/quota/quota_grants.h"

namespace leasefs::metadata {
namespace {

// After a takeover, every server comes up while thousands of commits wait. They share one check.
constexpr Duration kRecheckDelay = 20ms;

// False for a close without writes, and for a transaction that is already committed.
bool has_new_transaction(const Layout& layout, const pb::LayoutCommit::Request& request) {
  return request.transaction() != 0 && request.transaction() != layout.last_transaction;
}

Status check_transaction(const Layout& layout, const File& file,
                         const pb::LayoutCommit::Request& request) {
  if (request.transaction() < layout.last_transaction ||
      request.known_epoch() > file.placement.epoch) {
    return make_error(ErrorCode::kInvalidArgument,
                      "transaction {} of epoch {} cannot follow transaction {} in epoch {}",
                      request.transaction(), request.known_epoch(), layout.last_transaction,
                      file.placement.epoch);
  }
  if (request.server_ids_size() != request.incarnations_size()) {
    return make_error(ErrorCode::kInvalidArgument, "{} server_ids have {} incarnations",
                      request.server_ids_size(), request.incarnations_size());
  }
  const uint64_t end = request.end_offset();
  if (!layout.segments.overlaps(end == 0 ? kWholeFile : ByteRange{end - 1, end},
                                pb::IOMODE_WRITE)) {
    return make_error(ErrorCode::kBadStateid, "layout {} has no writable segment at end_offset {}",
                      layout.id, end);
  }
  return {};
}

pb::LayoutCommit::Reply make_applied_reply() {
  pb::LayoutCommit::Reply reply;
  reply.set_is_applied(true);
  return reply;
}

}  // namespace

CommitService::CommitService(Term& term, Sessions& sessions, DataServers& servers,
                             LayoutEncoder& encoder, const QuotaGrants& quota_grants)
    : term_(term),
      sessions_(sessions),
      servers_(servers),
      encoder_(encoder),
      quota_grants_(quota_grants),
      checker_(term, servers),
      replicas_changed_(term.runtime) {
  servers.add_observer([this] {
    if (recheck_timer_) return;
    recheck_timer_.emplace(term_.runtime, kRecheckDelay, [this] {
      replicas_changed_.notify_all();
      recheck_timer_.reset();
    });
  });
  term.add_observer([this](const Effects& effects) {
    for (const auto& change : effects.changed_stripes) replicas_changed_.notify_key(change.file_id);
  });
}

Task<Result<pb::LayoutCommit::Reply>> CommitService::commit_layout(
    const Caller& caller, const pb::LayoutCommit::Request& request) {
  const LocalTime deadline = term_.runtime.get_time() + kRedundancyTimeout;
  while (!caller.outcome) {
    CO_RETURN_IF_ERROR(sessions_.check_caller(caller));
    CO_ASSIGN_OR_RETURN(const Layout* layout,
                        sessions_.get_own_layout(caller, request.layout_id()));
    if (has_new_transaction(*layout, request)) {
      const File& file = term_.state.files.at(layout->file_id);
      CO_RETURN_IF_ERROR(check_transaction(*layout, file, request));
      CO_RETURN_IF_ERROR(quota_grants_.check_commit(*layout, request));
      CO_ASSIGN_OR_RETURN(const auto batch_counts,
                          unpack_counts(request.batch_counts(), file.stripes.size()));
      const CommitChecker::Outcome outcome = checker_.check_stripes(file, request, batch_counts);
      if (!outcome.is_acknowledged) {
        pb::LayoutCommit::Reply reply;
        reply.mutable_stale_server_ids()->Add(outcome.stale_server_ids.begin(),
                                              outcome.stale_server_ids.end());
        co_return make_reply(request, caller, std::move(reply));
      }
      if (outcome.stripe_without_quorum) {
        CO_RETURN_IF_ERROR(check_mirror_count(servers_, file));
        const Duration timeout = deadline - term_.runtime.get_time();
        if (timeout <= 0s) {
          CO_RETURN_IF_ERROR(
              check_commit_quorum(term_, servers_, file, *outcome.stripe_without_quorum));
        }
        co_await replicas_changed_.wait(file.id, timeout);
        continue;
      }
      if (request.last_stamp() >= term_.get_time()) {
        co_return make_error(ErrorCode::kRetryLater,
                             "last_stamp {} is ahead of the cluster time {}", request.last_stamp(),
                             term_.get_time());
      }
      if (!co_await encoder_.get_view_leases().try_revoke(file.id)) continue;
    }
    write_commit(caller, *layout, request);
    break;
  }
  co_return make_reply(request, caller, make_applied_reply());
}

void CommitService::write_commit(const Caller& caller, const Layout& layout,
                                 const pb::LayoutCommit::Request& request) {
  stored::Record record;
  if (request.close() && term_.soft_layouts.remove_layout(layout.id)) return;
  if (has_new_transaction(layout, request)) {
    stored::Commit& commit = *record.add_mutations()->mutable_commit();
    commit.set_layout_id(layout.id);
    commit.set_transaction(request.transaction());
    commit.set_end_offset(request.end_offset());
    commit.set_compressed_bytes(request.compressed_bytes());
    if (request.has_written_bytes()) {
      commit.set_written_bytes(quota_grants_.charge_commit(layout, request));
      if (commit.written_bytes() < request.written_bytes()) {  // Keeps the compression ratio.
        commit.set_compressed_bytes(
            static_cast<uint64_t>(absl::uint128(request.compressed_bytes()) *
                                  commit.written_bytes() / request.written_bytes()));
      }
    }
    *commit.mutable_packed_batch_counts() = request.batch_counts();
    commit.set_report_id(request.report_id());
    term_.metrics.commits.Increment();
  }
  if (request.close()) {
    stored::RemoveLayout& removal = *record.add_mutations()->mutable_remove_layout();
    removal.set_layout_id(layout.id);
    removal.set_is_abort(request.abort());
    removal.set_has_saved_writes(request.has_saved_writes());
    if (request.has_saved_writes()) {
      sessions_.record_killed_writer(term_.state.files.at(layout.file_id));
    }
    if (request.abort()) {
      if (request.leaves_unreported_loss()) {
        removal.set_abort_time(term_.get_time());
        removal.set_includes_writers_without_segments(true);
        removal.set_lost_end(std::min(request.lost_end(), kMaxFileSize));
      }
      report_lost_transactions(term_, {layout.id},
                               "the client gave up its writes, or the program was killed");
    }
  }
  // A refresh of the view changes nothing, so it may be repeated and needs no outcome.
  if (!record.mutations().empty()) sessions_.write_outcome(caller, std::move(record));
}

pb::LayoutCommit::Reply CommitService::make_reply(const pb::LayoutCommit::Request& request,
                                                  const Caller& caller,
                                                  pb::LayoutCommit::Reply reply) {
  const Layout* layout = term_.state.find_layout(request.layout_id());
  if (layout != nullptr && layout->client_id == caller.client_id) {
    encoder_.encode_layout(*layout, request.known_epoch(), *reply.mutable_layout());
  }
  return reply;
}

}  // namespace leasefs::metadata
