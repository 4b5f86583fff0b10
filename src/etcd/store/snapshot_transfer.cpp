#include "etcd/store/snapshot_transfer.h"

#include <spdlog/spdlog.h>

#include "common/checksum.h"
#include "etcd/store/keys.h"
#include "etcd/store/transaction.h"
#include "etcd/store/trimming.h"

namespace leasefs::etcd {
namespace {

using journal::Snapshot;

// Small enough that an append which queues behind a chunk is not delayed noticeably.
constexpr size_t kChunkSize = 512 * kKiB;
constexpr uint64_t kPageChunkCount = 8;
constexpr uint64_t kMaxReservedSize = 2 * kGiB;
// An upload that has stored no chunk for this long has been abandoned. Above the timeout of a call
// plus the pause that follows it.
constexpr Duration kUploadTimeout = 7s;
constexpr Duration kUploadPollInterval = 250ms;

struct UploadState {
  api::KeyValue manifest;
  api::KeyValue upload;
};

// Each chunk rewrites the upload key, so the key's revision shows the progress of an upload.
// Fails with kRetryLater if another upload stores a snapshot before this one meanwhile.
Task<Result<UploadState>> wait_for_other_upload(EtcdClient& client, const Snapshot& snapshot) {
  Runtime& runtime = client.get_runtime();
  std::optional<UploadState> last;
  LocalTime deadline;
  while (true) {
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome,
                        co_await run_transaction(
                            client, {.on_success = {make_get(kManifestKey), make_get(kUploadKey),
                                                    make_get(kJournalIdKey)}}));
    CO_RETURN_IF_ERROR(check_journal_id(outcome.get_first_pair(2), snapshot.journal_id));
    const UploadState state{outcome.get_first_pair(0), outcome.get_first_pair(1)};
    CO_ASSIGN_OR_RETURN(const Manifest manifest, parse_manifest(state.manifest));
    if (manifest.index() >= snapshot.index) co_return state;
    if (last && last->manifest.mod_revision() != state.manifest.mod_revision()) {
      co_return make_error(ErrorCode::kRetryLater, "another server has just saved snapshot {}",
                           manifest.index());
    }
    if (!last || last->upload.mod_revision() != state.upload.mod_revision()) {
      deadline = runtime.get_time() + kUploadTimeout;
    }
    if (state.upload.value().empty() || runtime.get_time() >= deadline) co_return state;
    last = state;
    co_await sleep_for(runtime, kUploadPollInterval);
  }
}

// Takes the upload key and deletes the chunks of abandoned saves. Returns the manifest that the
// upload will replace.
Task<Result<Manifest>> start_upload(EtcdClient& client, const Snapshot& snapshot,
                                    std::string upload_id) {
  while (true) {
    CO_ASSIGN_OR_RETURN(const UploadState state, co_await wait_for_other_upload(client, snapshot));
    CO_ASSIGN_OR_RETURN(Manifest previous, parse_manifest(state.manifest));
    if (previous.index() >= snapshot.index) co_return previous;
    // The conditions make it take effect at most once.
    TransactionRequest claim{
        .conditions = {has_revision(kUploadKey, state.upload.mod_revision()),
                       has_revision(kManifestKey, state.manifest.mod_revision())},
        .on_success = {make_put(kUploadKey, upload_id)},
        .on_failure = {make_get(kUploadKey)}};
    CO_ASSIGN_OR_RETURN(const TransactionOutcome outcome, co_await run_transaction(client, claim));
    if (!outcome.has_succeeded && outcome.get_first_pair(0).value() != upload_id) continue;
    CO_RETURN_IF_ERROR(co_await erase_chunks(client, previous.index() + 1, UINT64_MAX,
                                             has_value(kUploadKey, upload_id)));
    co_return previous;
  }
}

Task<Result<Manifest>> upload_chunks(EtcdClient& client, const Snapshot& snapshot,
                                     std::string upload_id) {
  Manifest manifest;
  manifest.set_index(snapshot.index);
  manifest.set_size(snapshot.bytes.size());
  for (size_t offset = 0; offset < snapshot.bytes.size(); offset += kChunkSize) {
    std::string chunk = snapshot.bytes.substr(offset, kChunkSize);
    manifest.set_checksum(compute_crc32c(chunk, manifest.checksum()));
    TransactionRequest write{
        .conditions = {has_value(kUploadKey, upload_id)},
        .on_success = {make_put(get_chunk_key(snapshot.index, manifest.chunk_count()), chunk),
                       make_put(kUploadKey, upload_id)}};
    const LocalTime start_time = client.get_runtime().get_time();
    CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, write));
    if (!outcome.has_succeeded) break;  // The upload key never returns, so the commit fails too.
    manifest.set_chunk_count(manifest.chunk_count() + 1);
    co_await pause_after_request(client.get_runtime(), start_time);
  }
  co_return manifest;
}

Task<Status> erase_replaced_keys(EtcdClient& client, const Manifest& previous,
                                 const Manifest& manifest) {
  CO_RETURN_IF_ERROR(co_await erase_chunks(client, 0, manifest.index(),
                                           has_value(kManifestKey, manifest.SerializeAsString())));
  CO_RETURN_IF_ERROR(co_await trim_entries(client, previous.index()));
  co_return co_await compact_revisions(client);
}

// Returns nullopt if a later snapshot replaces the one that `manifest_pair` describes.
Task<Result<std::optional<Snapshot>>> download_chunks(EtcdClient& client,
                                                      api::KeyValue manifest_pair) {
  CO_ASSIGN_OR_RETURN(Manifest manifest, parse_manifest(manifest_pair));
  Snapshot snapshot{.index = manifest.index()};
  snapshot.bytes.reserve(std::min(manifest.size(), kMaxReservedSize));
  uint32_t checksum = 0;
  for (uint64_t number = 0; number < manifest.chunk_count(); number += kPageChunkCount) {
    TransactionRequest read{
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

}  // namespace

Task<Status> upload_snapshot(EtcdClient& client, Snapshot snapshot) {
  const std::string upload_id = format_number(client.get_runtime().generate_random());
  CO_ASSIGN_OR_RETURN(Manifest previous, co_await start_upload(client, snapshot, upload_id));
  if (previous.index() >= snapshot.index) co_return {};
  CO_ASSIGN_OR_RETURN(Manifest manifest, co_await upload_chunks(client, snapshot, upload_id));

  TransactionRequest commit{.conditions = {has_value(kUploadKey, upload_id)},
                            .on_success = {make_put(kManifestKey, manifest.SerializeAsString()),
                                           make_put(kUploadKey, "")},
                            .on_failure = {make_get(kManifestKey)}};
  CO_ASSIGN_OR_RETURN(TransactionOutcome outcome, co_await run_transaction(client, commit));
  if (!outcome.has_succeeded) {
    CO_ASSIGN_OR_RETURN(Manifest stored, parse_manifest(outcome.get_first_pair(0)));
    if (stored.index() < snapshot.index) {
      co_return make_error(ErrorCode::kRetryLater, "a concurrent save displaced snapshot {}",
                           snapshot.index);
    }
  }
  if (const Status status = co_await erase_replaced_keys(client, previous, manifest); !status) {
    spdlog::warn("trimming the journal is left to the next snapshot: {}", status.error().message);
  }
  co_return {};
}

Task<Result<Snapshot>> download_snapshot(EtcdClient& client) {
  while (true) {
    CO_ASSIGN_OR_RETURN(
        TransactionOutcome outcome,
        co_await run_transaction(
            client, {.on_success = {make_get(kManifestKey), make_get(kJournalIdKey)}}));
    CO_ASSIGN_OR_RETURN(const uint64_t journal_id, parse_number(outcome.get_first_pair(1)));
    CO_ASSIGN_OR_RETURN(std::optional<Snapshot> snapshot,
                        co_await download_chunks(client, outcome.get_first_pair(0)));
    if (!snapshot) continue;
    snapshot->journal_id = journal_id;
    co_return std::move(*snapshot);
  }
}

}  // namespace leasefs::etcd
