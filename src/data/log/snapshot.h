// Serialized forms of a replica's state, for its log and for its peers. Decoders fail with
// kCorrupt.
#pragma once

#include "common/buffer.h"
#include "data/log/storage.pb.h"
#include "data/replica/replica_state.h"

namespace leasefs::data {

// `extents` must be disjoint and in ascending order. Their payloads are not encoded.
pb::ExtentList encode_extents(const StoredExtents& extents);
Result<StoredExtents> decode_extents(const pb::ExtentList& message);

pb::RecordSummary encode_summary(const RecordSummary& summary);
Result<RecordSummary> decode_summary(const pb::RecordSummary& message);

// Fails with kLimitExceeded above the 2 GiB of a Protocol Buffers message.
Result<Buffer> encode_snapshot(const ReplicaImage& image);
// Every payload must end at or before log position `end_position`.
Result<ReplicaImage> decode_snapshot(std::string_view bytes, uint64_t end_position);

}  // namespace leasefs::data
