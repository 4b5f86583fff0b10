// Serialized forms of a replica's state, for its log and for its peers. Decoders fail with
// kCorrupt.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "common/buffer.h"
#include "data/disk/storage.pb.h"
#include "data/replica/replica_state.h"

namespace leasefs::data {

// `extents` must be disjoint and in ascending order. Their payloads are not encoded.
pb::ExtentList encode_extents(const StoredExtents& extents);
Result<StoredExtents> decode_extents(const pb::ExtentList& message);

pb::RecordSummary encode_summary(const RecordSummary& summary);
Result<RecordSummary> decode_summary(const pb::RecordSummary& message);

pb::StoredFragment encode_fragment(const StoredFragment& fragment);
Result<StoredFragment> decode_fragment(const pb::StoredFragment& message);

pb::PayloadLocation encode_location(const StoredPayload& payload);
// Fails unless the payload ends at or before log position `end_position`. Sets no segment.
Result<std::shared_ptr<StoredPayload>> decode_location(const pb::PayloadLocation& location,
                                                       uint64_t end_position);

struct EncodedPayload {
  Buffer bytes;
  std::vector<uint32_t> chunk_checksums;
};

// Serializes a manifest or a segment index in pieces, because a message takes several times the
// memory of its bytes. A parser merges concatenated messages, and appends their repeated fields.
class ManifestEncoder {
 public:
  explicit ManifestEncoder(pb::Manifest initial_fields = {}) : piece_(std::move(initial_fields)) {}

  void add_batch(const StoredBatch& batch);
  // Extents must be disjoint and come in ascending order.
  void add_extent(const StoredExtent& extent);
  // Fails with kLimitExceeded above the 2 GiB of a Protocol Buffers message.
  Result<EncodedPayload> take_payload();

 private:
  void count_extents(size_t extent_count);
  void serialize_piece();

  pb::Manifest piece_;
  size_t piece_extent_count_ = 0;
  BufferList pieces_;
  StoredExtent last_extent_;
  // Lost fragments share a position, so their description is part of the key.
  absl::flat_hash_map<std::pair<uint64_t, const StoredFragment*>, uint32_t> payload_indexes_;
};

struct DecodedImage {
  ReplicaImage image;
  // Some of the described bytes are in none of the segments. Their extents have become lost
  // extents, and their batches are left out.
  bool has_missing_bytes = false;
};

// `messages` are the segment indexes of a manifest in its order, and then the manifest. Every
// payload must end at or before log position `end_position`.
Result<DecodedImage> decode_image(const std::vector<pb::Manifest>& messages,
                                  const SegmentMap& segments, uint64_t end_position);

}  // namespace leasefs::data
