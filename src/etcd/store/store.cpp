#include "etcd/store/store.h"

#include <absl/strings/numbers.h>
#include <spdlog/spdlog.h>

#include <algorithm>

#include "common/checksum.h"
#include "etcd/store/manifest.pb.h"
#include "etcd/store/transaction.h"

namespace leasefs::etcd {
namespace {

using journal::Snapshot;

constexpr const char* kFirstKey = "leasefs/";
constexpr const char* kHeadKey = "leasefs/head";
constexpr const char* kManifestKey = "leasefs/manifest";
constexpr const char* kUploadKey = "leasefs/upload";  // Sorts after all other keys.

// Small enough that an append which queues behind a chunk is not delayed noticeably.
constexpr size_t kChunkSize = 512 * kKiB;
// etcd limits a range by its key count only, so the count follows the size of recent entries.
constexpr uint64_t kPageSize = 4 * kMiB;
constexpr uint64_t kMaxPageEntryCount = 256;
constexpr Duration kPollInterval = 40ms;

std::string format_number(uint64_t number) {
  return fmt::format("{:020}", number);
}

std::string get_entry_key(uint64_t index) {
  return "leasefs/entry/" + format_number(index);
}

std::string get_chunk_key(uint64_t snapshot_index, uint64_t chunk_number) {
  return fmt::format("leasefs/chunk/{}/{}", format_number(snapshot_index),
                     format_number(chunk_number));
}

Result<Manifest> parse_manifest(const api::KeyValue& pair) {
  Manifest manifest;
  if (manifest.ParseFromString(pair.value())) return manifest;
  return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kManifestKey);
}

template <typename T>
Task<> fulfil_promise(Task<T> task, Promise<T> promise) {
  promise.set_value(co_await task);
}

Task<Result<bool>> append_at_head(Client& client, uint64_t index, std::string entry) {
  CO_ASSIGN_OR_RETURN(
      TransactionOutcome outcome,
      co_await run_transaction(
          client, {.conditions = {index == 1 ? has_revision(kHeadKey, 0)
                                             : has_value(kHeadKey, format_number(index - 1))},
                   .on_success = {make_put(kHeadKey, format_number(index)),
                                  make_put(get_entry_key(index), entry)},
                   .on_failure = {make_get(get_entry_key(index))}}));
  co_return outcome.has_succeeded ||
      (!outcome.pairs[0].empty() && outcome.get_first_pair(0).value() == entry);
}

Task<Result<std::vector<std::string>>> read_page(Client& client, uint64_t first_index,
                                                 uint64_t entry_count) {
  Transaction read{
      .on_success = {make_get(kHeadKey), make_get(get_entry_key(first_index),
                                                  get_entry_key(first_index + entry_count))}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, read));
  if (outcome.get_first_pair(0).value() >= format_number(first_index) &&
      outcome.get_first_pair(1).key() != get_entry_key(first_index)) {
    co_return make_error(ErrorCode::kTrimmed, "journal entry {} has been trimmed", first_index);
  }
  std::vector<std::string> entries;
  for (api::KeyValue& pair : outcome.pairs[1]) entries.push_back(std::move(*pair.mutable_value()));
  co_return entries;
}

// Takes over the upload key and deletes the chunks of abandoned saves. The condition makes it take
// effect at most once. Returns the manifest that the upload will replace.
Task<Result<Manifest>> start_upload(Client& client, uint64_t index, std::string upload_id) {
  CO_ASSIGN_OR_RETURN(TransactionOutcome current,
                      co_await run_transaction(
                          client, {.on_success = {make_get(kManifestKey), make_get(kUploadKey)}}));
  CO_ASSIGN_OR_RETURN(Manifest previous, parse_manifest(current.get_first_pair(0)));
  if (previous.index() >= index) co_return previous;
  CO_RETURN_IF_ERROR(co_await run_transaction(
      client, {.conditions = {has_revision(kUploadKey, current.get_first_pair(1).mod_revision())},
               .on_success = {make_put(kUploadKey, upload_id),
                              make_erase(get_chunk_key(previous.index() + 1, 0),
                                         get_chunk_key(UINT64_MAX, 0))}}));
  co_return previous;
}

Task<Result<Manifest>> upload_chunks(Client& client, const Snapshot& snapshot,
                                     std::string upload_id) {
  Manifest manifest;
  manifest.set_index(snapshot.index);
  manifest.set_size(snapshot.bytes.size());
  for (size_t offset = 0; offset < snapshot.bytes.size(); offset += kChunkSize) {
    std::string chunk = snapshot.bytes.substr(offset, kChunkSize);
    manifest.set_checksum(compute_crc32c(chunk, manifest.checksum()));
    Transaction write{
        .conditions = {has_value(kUploadKey, upload_id)},
        .on_success = {make_put(get_chunk_key(snapshot.index, manifest.chunk_count()), chunk)}};
    CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, write));
    if (!outcome.has_succeeded) break;  // The upload key never returns, so the commit fails too.
    manifest.set_chunk_count(manifest.chunk_count() + 1);
  }
  co_return manifest;
}

// Deleted keys and old revisions count towards etcd's quota until they are compacted.
Task<> compact_revisions(Client& client, int64_t revision) {
  api::Compact::Request request;
  request.set_revision(revision);
  if (auto reply = co_await client.call<api::Compact>(request); !reply) {
    spdlog::warn("etcd compaction is left to the next snapshot: {}", reply.error().message);
  }
}

Task<Status> write_snapshot(Client& client, Snapshot snapshot) {
  std::string upload_id = format_number(client.get_runtime().generate_random());
  CO_ASSIGN_OR_RETURN(Manifest previous, co_await start_upload(client, snapshot.index, upload_id));
  if (previous.index() >= snapshot.index) co_return {};
  CO_ASSIGN_OR_RETURN(Manifest manifest, co_await upload_chunks(client, snapshot, upload_id));

  Transaction commit{
      .conditions = {has_value(kUploadKey, upload_id)},
      .on_success = {make_put(kManifestKey, manifest.SerializeAsString()), make_put(kUploadKey, ""),
                     make_erase(get_chunk_key(0, 0), get_chunk_key(snapshot.index, 0)),
                     make_erase(get_entry_key(0), get_entry_key(previous.index() + 1))},
      .on_failure = {make_get(kManifestKey)}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, commit));
  if (!outcome.has_succeeded) {
    CO_ASSIGN_OR_RETURN(Manifest stored, parse_manifest(outcome.get_first_pair(0)));
    if (stored.index() < snapshot.index) {
      co_return make_error(ErrorCode::kRetryLater, "a concurrent save displaced snapshot {}",
                           snapshot.index);
    }
  }
  co_await compact_revisions(client, outcome.revision);
  co_return {};
}

// Returns nullopt if a later snapshot replaces the one that `manifest_pair` describes.
Task<Result<std::optional<Snapshot>>> download_chunks(Client& client, api::KeyValue manifest_pair) {
  constexpr uint64_t kPageChunkCount = kPageSize / kChunkSize;
  CO_ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(manifest_pair));
  Snapshot snapshot{.index = manifest.index()};
  uint32_t checksum = 0;
  for (uint64_t number = 0; number < manifest.chunk_count(); number += kPageChunkCount) {
    Transaction read{
        .conditions = {has_revision(kManifestKey, manifest_pair.mod_revision())},
        .on_success = {make_get(get_chunk_key(snapshot.index, number),
                                get_chunk_key(snapshot.index, number + kPageChunkCount))}};
    CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, read));
    if (!outcome.has_succeeded) co_return std::nullopt;
    if (outcome.pairs[0].empty()) break;
    for (const api::KeyValue& chunk : outcome.pairs[0]) {
      checksum = compute_crc32c(chunk.value(), checksum);
      snapshot.bytes += chunk.value();
    }
  }
  if (checksum != manifest.checksum()) {
    co_return make_error(ErrorCode::kCorrupt, "the chunks of snapshot {} fail their checksum",
                         snapshot.index);
  }
  co_return snapshot;
}

Task<Result<Snapshot>> read_snapshot(Client& client) {
  while (true) {
    CO_ASSIGN_OR_RETURN(TransactionOutcome outcome,
                        co_await run_transaction(client, {.on_success = {make_get(kManifestKey)}}));
    CO_ASSIGN_OR_RETURN(std::optional<Snapshot> snapshot,
                        co_await download_chunks(client, outcome.get_first_pair(0)));
    if (snapshot) co_return std::move(*snapshot);
  }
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
  return start_task(append_at_head(client_, index, std::move(entry)));
}

Future<Result<std::vector<std::string>>> Store::read_entries(uint64_t first_index, Duration wait) {
  return start_task(poll_entries(first_index, wait));
}

Future<Status> Store::save_snapshot(Snapshot snapshot) {
  return start_task(write_snapshot(client_, std::move(snapshot)));
}

Future<Result<Snapshot>> Store::load_snapshot() {
  return start_task(read_snapshot(client_));
}

Task<Result<journal::SnapshotInfo>> Store::describe_snapshot() {
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome,
                      co_await run_transaction(client_, {.on_success = {make_get(kManifestKey)}}));
  CO_ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(outcome.get_first_pair(0)));
  co_return journal::SnapshotInfo{manifest.index(), manifest.size()};
}

Task<Result<uint64_t>> Store::read_last_index() {
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome,
                      co_await run_transaction(client_, {.on_success = {make_get(kHeadKey)}}));
  uint64_t index = 0;
  if (outcome.pairs[0].empty() || absl::SimpleAtoi(outcome.get_first_pair(0).value(), &index)) {
    co_return index;
  }
  co_return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kHeadKey);
}

// The upload key stays, with a new revision, so that a duplicate of the request has no effect.
Task<Status> Store::erase_all() {
  const std::string erase_id = format_number(runtime_.generate_random());
  CO_ASSIGN_OR_RETURN(TransactionOutcome current,
                      co_await run_transaction(client_, {.on_success = {make_get(kUploadKey)}}));
  Transaction erase{
      .conditions = {has_revision(kUploadKey, current.get_first_pair(0).mod_revision())},
      .on_success = {make_erase(kFirstKey, kUploadKey), make_put(kUploadKey, erase_id)},
      .on_failure = {make_get(kUploadKey)}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client_, erase));
  if (outcome.has_succeeded || outcome.get_first_pair(0).value() == erase_id) co_return {};
  co_return make_error(ErrorCode::kRetryLater, "a concurrent write prevented erasing the journal");
}

Task<Result<std::vector<std::string>>> Store::poll_entries(uint64_t first_index, Duration wait) {
  LocalTime deadline = runtime_.get_time() + wait;
  while (true) {
    const Duration delay = std::min(next_poll_time_, deadline) - runtime_.get_time();
    if (delay > 0s) co_await sleep_for(runtime_, delay);
    auto entries = co_await read_page(client_, first_index, page_entry_count_);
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
