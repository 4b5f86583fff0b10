#include "etcd/store/store.h"

#include <algorithm>

#include "etcd/store/keys.h"
#include "etcd/store/snapshot_transfer.h"
#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

using journal::Snapshot;

// etcd limits a range by its key count only, so the count follows the size of recent entries.
constexpr uint64_t kPageSize = 4 * kMiB;
constexpr uint64_t kMaxPageEntryCount = 256;
constexpr Duration kPollInterval = 40ms;
constexpr Duration kMemberTimeout = 2s;

template <typename T>
Task<> fulfil_promise(Task<T> task, Promise<T> promise) {
  promise.set_value(co_await task);
}

Task<Result<bool>> append_at_head(EtcdClient& client, std::optional<uint64_t> journal_id,
                                  uint64_t index, std::string entry) {
  const auto has_number = [](const char* key, uint64_t number) {
    return number == 0 ? has_revision(key, 0) : has_value(key, format_number(number));
  };
  TransactionRequest append{.conditions = {has_number(kHeadKey, index - 1)},
                            .on_success = {make_put(kHeadKey, format_number(index)),
                                           make_put(get_entry_key(index), entry)},
                            .on_failure = {make_get(get_entry_key(index))}};
  if (journal_id) append.conditions.push_back(has_number(kJournalIdKey, *journal_id));
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome,
                      co_await run_transaction(client, std::move(append)));
  co_return outcome.has_succeeded ||
      (!outcome.pairs[0].empty() && outcome.get_first_pair(0).value() == entry);
}

Task<Result<std::vector<std::string>>> read_page(EtcdClient& client,
                                                 std::optional<uint64_t> journal_id,
                                                 uint64_t first_index, uint64_t entry_count) {
  TransactionRequest read{
      .on_success = {make_get(kHeadKey),
                     make_get(get_entry_key(first_index), get_entry_key(first_index + entry_count)),
                     make_get(kJournalIdKey)}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, read));
  CO_RETURN_IF_ERROR(check_journal_id(outcome.get_first_pair(2), journal_id));
  if (outcome.get_first_pair(0).value() >= format_number(first_index) &&
      outcome.get_first_pair(1).key() != get_entry_key(first_index)) {
    co_return make_error(ErrorCode::kTrimmed, "journal entry {} has been trimmed", first_index);
  }
  std::vector<std::string> entries;
  for (api::KeyValue& pair : outcome.pairs[1]) entries.push_back(std::move(*pair.mutable_value()));
  co_return entries;
}

}  // namespace

Store::~Store() {
  runtime_.run_locked([this] { scope_.cancel_all(); });
}

template <typename T>
Future<T> Store::start_task(Task<T> task) {
  Promise<T> promise(runtime_);
  scope_.spawn(fulfil_promise(std::move(task), promise));
  return promise.get_future();
}

Future<Result<bool>> Store::append_entry(uint64_t index, std::string entry) {
  LEASEFS_CHECK(index > 0 && entry.size() <= kMaxEntrySize);
  return start_task(leader_monitor_.measure_append(
      append_at_head(client_, journal_id_, index, std::move(entry))));
}

Future<Result<std::vector<std::string>>> Store::read_entries(uint64_t first_index, Duration wait) {
  return start_task(poll_entries(first_index, wait));
}

Future<Status> Store::save_snapshot(Snapshot snapshot) {
  return start_task(upload_snapshot(client_, std::move(snapshot)));
}

Future<Result<Snapshot>> Store::load_snapshot() {
  return start_task(adopt_snapshot());
}

Task<Result<Snapshot>> Store::adopt_snapshot() {
  Result<Snapshot> snapshot = co_await download_snapshot(client_);
  if (snapshot) journal_id_ = snapshot->journal_id;
  co_return snapshot;
}

Task<Result<journal::SnapshotInfo>> Store::describe_snapshot() {
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome,
                      co_await run_transaction(client_, {.on_success = {make_get(kManifestKey)}}));
  CO_ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(outcome.get_first_pair(0)));
  co_return journal::SnapshotInfo{manifest.index(), manifest.size()};
}

Task<Result<uint64_t>> Store::read_last_index() {
  api::GetRange::Request request;
  request.set_key(kHeadKey);
  std::vector<Result<api::GetRange::Reply>> replies = {
      co_await client_.call<api::GetRange>(request)};
  CO_RETURN_IF_ERROR(replies[0]);
  for (size_t index = 0; index < client_.get_addresses().size(); ++index) {
    replies.push_back(co_await client_.call_member<api::GetRange>(index, request, kMemberTimeout));
  }
  std::optional<uint64_t> last_index;
  for (const auto& reply : replies) {
    if (!reply) continue;
    const Result<uint64_t> index = reply->pairs().empty() ? 0 : parse_number(reply->pairs(0));
    if (index) last_index = std::max(*index, last_index.value_or(0));
  }
  if (last_index) co_return *last_index;
  co_return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kHeadKey);
}

// The upload key stays, with a new revision, so that a duplicate of the request has no effect.
Task<Status> Store::erase_all() {
  CO_ASSIGN_OR_RETURN(TransactionOutcome current,
                      co_await run_transaction(client_, {.on_success = {make_get(kUploadKey)}}));
  TransactionRequest erase{
      .conditions = {has_revision(kUploadKey, current.get_first_pair(0).mod_revision())},
      .on_success = {make_erase(kFirstKey, kUploadKey), make_put(kUploadKey, ""),
                     make_put(kJournalIdKey, format_number(runtime_.generate_random() | 1))},
      .on_failure = {make_get(kHeadKey), make_get(kManifestKey)}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client_, erase));
  journal_id_.reset();
  if (outcome.has_succeeded || (outcome.pairs[0].empty() && outcome.pairs[1].empty())) co_return {};
  co_return make_error(ErrorCode::kRetryLater, "a concurrent write prevented erasing the journal");
}

void Store::start_monitors() {
  runtime_.run_locked([this] {
    scope_.spawn(quota_monitor_.run());
    scope_.spawn(leader_monitor_.run());
  });
}

void Store::start_health_monitor(const std::string& server_name, const std::string& address,
                                 HealthMonitor::ServerProbe probe_server) {
  runtime_.run_locked([&] {
    scope_.spawn(health_monitor_.publish_reports(server_name, address));
    scope_.spawn(health_monitor_.poll_reports());
    scope_.spawn(health_monitor_.poll_peers(std::move(probe_server)));
  });
}

Task<Result<std::vector<std::string>>> Store::poll_entries(uint64_t first_index, Duration wait) {
  LocalTime deadline = runtime_.get_time() + wait;
  while (true) {
    const Duration delay = std::min(next_poll_time_, deadline) - runtime_.get_time();
    if (delay > 0s) co_await sleep_for(runtime_, delay);
    auto entries = co_await read_page(client_, journal_id_, first_index, page_entry_count_);
    // A standby that read after each append would cost etcd more than the appends do.
    if (entries && entries->size() < page_entry_count_) {
      next_poll_time_ = runtime_.get_time() + kPollInterval;
    }
    if (!entries) {
      page_entry_count_ = 1;
    } else if (!entries->empty()) {
      uint64_t largest_size = std::ranges::max(*entries, {}, &std::string::size).size();
      page_entry_count_ =
          std::min({kPageSize / (largest_size + 1), page_entry_count_ * 4, kMaxPageEntryCount});
    }
    if (!entries || !entries->empty() || runtime_.get_time() >= deadline) co_return entries;
  }
}

}  // namespace leasefs::etcd
