// A manifest makes a replica's state durable: it lists the segments with live bytes, and the index
// of each. Only the indexes that have changed are written again.
#pragma once

#include "data/log/log_writer.h"
#include "data/replica/replica_state.h"

namespace leasefs::data {

// What the store remembers of its last durable manifest.
struct Manifest {
  struct SegmentIndex {
    // The SegmentUse::revision that `payload` describes; nullopt if that is unknown.
    std::optional<uint64_t> revision;
    PayloadPointer payload;  // Null if the manifest itself describes the segment.
  };

  uint64_t replay_position = kFirstGroupPosition;  // It reflects every group before this position.
  ByteRange log_range;                             // Of its own payload; empty without a manifest.
  absl::btree_map<uint64_t, SegmentIndex> segments;  // By start.

  [[nodiscard]] uint64_t get_size() const { return log_range.end - log_range.offset; }
  // False if a recovery from this manifest reads no file data or entry of `segment`. An index in it
  // is not considered, because its payload keeps the segment.
  [[nodiscard]] bool needs_segment(const LogSegment& segment) const {
    return segment.get_end() > replay_position || segments.contains(segment.id.start);
  }
  // Makes the next manifest write every index again.
  void forget_revisions();
};

// Durably appends a manifest of `image`, which reflects the groups before `replay_position`. It
// shares the unchanged indexes of `previous`, except for those that are stored in `evacuated`.
Task<Result<Manifest>> append_manifest(Storage& storage, LogWriter& log, ReplicaImage image,
                                       uint64_t replay_position, const Manifest& previous,
                                       const SegmentStarts& evacuated);

struct LoadedManifest {
  Manifest manifest;
  ReplicaImage image;
  bool has_missing_bytes = false;  // See DecodedImage.
};

// Reads the manifests of one log.
class ManifestLoader {
 public:
  ManifestLoader(Storage& storage, const SegmentMap& segments)
      : storage_(storage), segments_(segments) {}

  // Loads the manifest in entry `entry_index` of `group`, and its indexes. Fails with kCorrupt if
  // one of them is damaged or missing, and else only on a disk error.
  Task<Result<LoadedManifest>> load_manifest(const Group& group, int entry_index);

 private:
  using Messages = std::shared_ptr<std::vector<pb::Manifest>>;

  // Parses `payload` into element `index` of `messages`.
  Task<Status> read_message(PayloadPointer payload, Messages messages, size_t index);

  Storage& storage_;
  const SegmentMap& segments_;
  // By position. Consecutive manifests share most indexes, so a damaged one is read only once.
  absl::btree_map<uint64_t, Error> failed_payloads_;
};

}  // namespace leasefs::data
