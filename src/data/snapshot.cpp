#include "data/snapshot.h"

#include <absl/container/flat_hash_map.h>

#include "common/checksum.h"

namespace leasefs::data {
namespace {

// Stamp deltas wrap around, so that no pair of stamps overflows.
template <typename Extents>
void append_extents(const Extents& extents, pb::ExtentList& message) {
  uint64_t end_offset = 0;
  uint64_t stamp = 0;
  for (const StoredExtent& extent : extents) {
    message.add_gaps(extent.offset - end_offset);
    message.add_lengths(extent.length);
    message.add_stamp_deltas(extent.stamp - stamp);
    message.add_layout_ids(extent.layout_id);
    end_offset = extent.get_range().end;
    stamp = extent.stamp;
  }
}

void encode_index(const ExtentIndex& index, pb::Snapshot& message) {
  append_extents(index, *message.mutable_extents());
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_position;
  for (const StoredExtent& extent : index) {
    const StoredPayload& payload = *extent.payload;
    const auto [entry, is_new] =
        indexes_by_position.try_emplace(payload.position, message.payloads_size());
    if (is_new) {
      pb::PayloadLocation& location = *message.add_payloads();
      location.set_position(payload.position);
      location.set_size(payload.size);
      location.mutable_chunk_checksums()->Add(payload.chunk_checksums.begin(),
                                              payload.chunk_checksums.end());
    }
    message.add_payload_indexes(entry->second);
    message.add_payload_offsets(extent.payload_offset);
  }
}

Status check_location(const pb::PayloadLocation& location, uint64_t end_position) {
  if (location.size() <= end_position && location.position() <= end_position - location.size()) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "payload at position {} ends beyond position {}",
                    location.position(), end_position);
}

Result<std::vector<PayloadPointer>> decode_payloads(const pb::Snapshot& message,
                                                    uint64_t end_position) {
  std::vector<PayloadPointer> payloads;
  for (const pb::PayloadLocation& location : message.payloads()) {
    RETURN_IF_ERROR(check_location(location, end_position));
    const auto& checksums = location.chunk_checksums();
    if (checksums.size() * kChecksumChunkSize != round_up(location.size(), kChecksumChunkSize)) {
      return make_error(ErrorCode::kCorrupt, "payload of {} bytes has {} checksums",
                        location.size(), checksums.size());
    }
    payloads.push_back(std::make_shared<StoredPayload>(
        location.position(), location.size(), std::vector(checksums.begin(), checksums.end())));
  }
  return payloads;
}

Result<std::shared_ptr<ExtentIndex>> decode_index(const pb::Snapshot& message,
                                                  uint64_t end_position) {
  ASSIGN_OR_RETURN(const auto payloads, decode_payloads(message, end_position));
  ASSIGN_OR_RETURN(StoredExtents extents, decode_extents(message.extents()));
  if (message.payload_indexes_size() != std::ssize(extents) ||
      message.payload_offsets_size() != std::ssize(extents)) {
    return make_error(ErrorCode::kCorrupt, "snapshot lacks locations for {} extents",
                      extents.size());
  }
  auto index = std::make_shared<ExtentIndex>();
  for (size_t i = 0; i < extents.size(); ++i) {
    StoredExtent& extent = extents[i];
    const uint32_t payload_index = message.payload_indexes(i);
    extent.payload_offset = message.payload_offsets(i);
    if (payload_index >= payloads.size() ||
        uint64_t{extent.payload_offset} + extent.length > payloads[payload_index]->size) {
      return make_error(ErrorCode::kCorrupt, "extent at offset {} lies outside payload {}",
                        extent.offset, payload_index);
    }
    extent.payload = payloads[payload_index];
    index->insert(extent);
  }
  return index;
}

}  // namespace

pb::ExtentList encode_extents(const StoredExtents& extents) {
  pb::ExtentList message;
  append_extents(extents, message);
  return message;
}

Result<StoredExtents> decode_extents(const pb::ExtentList& message) {
  const int count = message.gaps_size();
  if (message.lengths_size() != count || message.stamp_deltas_size() != count ||
      message.layout_ids_size() != count) {
    return make_error(ErrorCode::kCorrupt, "the arrays of an extent list differ in length");
  }
  StoredExtents extents;
  extents.reserve(count);
  uint64_t end_offset = 0;
  uint64_t stamp = 0;
  for (int i = 0; i < count; ++i) {
    const uint64_t offset = end_offset + std::min(message.gaps(i), kMaxFileSize);
    const uint32_t length = message.lengths(i);
    end_offset = offset + length;
    if (length == 0 || length > kMaxTransferSize || end_offset > kMaxFileSize) {
      return make_error(ErrorCode::kCorrupt, "invalid extent: offset {}, length {}", offset,
                        length);
    }
    stamp += message.stamp_deltas(i);
    extents.push_back({.offset = offset,
                       .length = length,
                       .stamp = static_cast<ClusterTime>(stamp),
                       .layout_id = message.layout_ids(i)});
  }
  return extents;
}

pb::RecordSummary encode_summary(const RecordSummary& summary) {
  pb::RecordSummary message;
  message.set_version(summary.version);
  message.set_min_epoch(summary.min_epoch);
  for (const auto& [layout_id, transaction] : summary.finished_transactions) {
    message.add_layout_ids(layout_id);
    message.add_finished_transactions(transaction);
  }
  for (const auto& [first, last] : summary.aborted_ranges) {
    message.add_first_aborted_ids(first);
    message.add_last_aborted_ids(last);
  }
  return message;
}

Result<RecordSummary> decode_summary(const pb::RecordSummary& message) {
  if (message.layout_ids_size() != message.finished_transactions_size() ||
      message.first_aborted_ids_size() != message.last_aborted_ids_size()) {
    return make_error(ErrorCode::kCorrupt, "the arrays of a record summary differ in length");
  }
  RecordSummary summary{.version = message.version(), .min_epoch = message.min_epoch()};
  for (int i = 0; i < message.layout_ids_size(); ++i) {
    summary.finished_transactions[message.layout_ids(i)] = message.finished_transactions(i);
  }
  for (int i = 0; i < message.first_aborted_ids_size(); ++i) {
    summary.aborted_ranges[message.first_aborted_ids(i)] = message.last_aborted_ids(i);
  }
  return summary;
}

Result<Buffer> encode_snapshot(const ReplicaImage& image) {
  pb::Snapshot message;
  *message.mutable_summary() = encode_summary(image.state.get_summary());
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) {
    pb::Snapshot::UncommittedBatch& entry = *message.add_batches();
    *entry.mutable_batch() = batch->encode();
    entry.mutable_payload()->set_position(batch->payload->position);
    entry.mutable_payload()->set_size(batch->payload->size);
  }
  encode_index(*image.index, message);
  const size_t size = message.ByteSizeLong();
  if (size > INT32_MAX) {
    return make_error(ErrorCode::kLimitExceeded, "a snapshot of {} extents exceeds 2 GiB",
                      image.index->get_extent_count());
  }
  Buffer bytes = Buffer::allocate(size);
  message.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  return bytes;
}

Result<ReplicaImage> decode_snapshot(std::string_view bytes, uint64_t end_position) {
  pb::Snapshot message;
  if (!message.ParseFromArray(bytes.data(), bytes.size())) {
    return make_error(ErrorCode::kCorrupt, "malformed snapshot of {} bytes", bytes.size());
  }
  ReplicaImage image;
  ASSIGN_OR_RETURN(RecordSummary summary, decode_summary(message.summary()));
  image.state.set_summary(std::move(summary));
  for (const pb::Snapshot::UncommittedBatch& entry : message.batches()) {
    const pb::PayloadLocation& location = entry.payload();
    RETURN_IF_ERROR(check_location(location, end_position));
    ASSIGN_OR_RETURN(BatchPointer batch,
                     StoredBatch::decode(entry.batch(), location.position(), location.size()));
    image.state.add_batch(std::move(batch));
  }
  ASSIGN_OR_RETURN(image.index, decode_index(message, end_position));
  return image;
}

}  // namespace leasefs::data
