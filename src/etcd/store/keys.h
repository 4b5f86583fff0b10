// The journal's keys in etcd. Numbers in keys and values are zero-padded decimals.
//
//   leasefs/head                  the index of the last entry
//   leasefs/entry/INDEX           one entry
//   leasefs/manifest              the Manifest of the latest snapshot
//   leasefs/chunk/INDEX/NUMBER    one chunk of the snapshot at INDEX
//   leasefs/node/NAME             see Store::save_node_value()
//   leasefs/upload                a random id of the only save that may write chunks, or empty
//   leasefs-restore/id            the random id of a restored journal; absent for id 0
//   leasefs-spare/NUMBER          empty; see spare_keys.h
//   leasefs-status/backup         the wall time of the last backup, in nanoseconds
//   leasefs-status/first          the wall time since which backups are recorded
//   leasefs-status/server/NAME    the ServerReport of a metadata server
#pragma once

#include <absl/strings/numbers.h>

#include <optional>

#include "common/result.h"
#include "etcd/store/api.pb.h"
#include "etcd/store/manifest.pb.h"

namespace leasefs::etcd {

inline constexpr const char* kFirstKey = "leasefs/";
inline constexpr const char* kHeadKey = "leasefs/head";
inline constexpr const char* kManifestKey = "leasefs/manifest";
inline constexpr const char* kUploadKey =
    "leasefs/upload";  // Sorts after the other "leasefs/" keys.
inline constexpr const char* kJournalIdKey = "leasefs-restore/id";

inline std::string format_number(uint64_t number) {
  return fmt::format("{:020}", number);
}

inline std::string get_entry_key(uint64_t index) {
  return "leasefs/entry/" + format_number(index);
}

inline std::string get_chunk_key(uint64_t snapshot_index, uint64_t chunk_number) {
  return fmt::format("leasefs/chunk/{}/{}", format_number(snapshot_index),
                     format_number(chunk_number));
}

inline std::string get_spare_key(uint64_t number) {
  return "leasefs-spare/" + format_number(number);
}

// An empty `pair` gives 0.
inline Result<uint64_t> parse_number(const api::KeyValue& pair) {
  uint64_t number = 0;
  if (pair.key().empty() || absl::SimpleAtoi(pair.value(), &number)) return number;
  return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", pair.key());
}

// `pair` is that of kJournalIdKey. Any journal passes if `expected_id` is absent.
inline Status check_journal_id(const api::KeyValue& pair, std::optional<uint64_t> expected_id) {
  ASSIGN_OR_RETURN(const uint64_t id, parse_number(pair));
  if (id == expected_id.value_or(id)) return {};
  return make_error(ErrorCode::kTrimmed, "a restore has replaced the journal");
}

// An empty `pair` gives a manifest with index 0.
inline Result<Manifest> parse_manifest(const api::KeyValue& pair) {
  Manifest manifest;
  if (manifest.ParseFromString(pair.value())) return manifest;
  return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kManifestKey);
}

}  // namespace leasefs::etcd
