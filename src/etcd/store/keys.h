// The journal's keys in etcd. Numbers in keys and values are zero-padded decimals.
//
//   leasefs/head                  the index of the last entry
//   leasefs/entry/INDEX           one entry
//   leasefs/manifest              the Manifest of the latest snapshot
//   leasefs/chunk/INDEX/NUMBER    one chunk of the snapshot at INDEX
//   leasefs/upload                a random id of the only save that may write chunks, or empty
#pragma once

#include "common/result.h"
#include "etcd/store/api.pb.h"
#include "etcd/store/manifest.pb.h"

namespace leasefs::etcd {

inline constexpr const char* kFirstKey = "leasefs/";
inline constexpr const char* kHeadKey = "leasefs/head";
inline constexpr const char* kManifestKey = "leasefs/manifest";
inline constexpr const char* kUploadKey = "leasefs/upload";  // Sorts after all other keys.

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

// An empty `pair` gives a manifest with index 0.
inline Result<Manifest> parse_manifest(const api::KeyValue& pair) {
  Manifest manifest;
  if (manifest.ParseFromString(pair.value())) return manifest;
  return make_error(ErrorCode::kCorrupt, "etcd key {} is malformed", kManifestKey);
}

}  // namespace leasefs::etcd
