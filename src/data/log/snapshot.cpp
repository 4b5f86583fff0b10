#include "data/log/snapshot.h"

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include "common/checksum.h"

namespace leasefs::data {
namespace {

// Encodes each extent relative to the previous one.
class ExtentEncoder {
 public:
  void append_extent(const StoredExtent& extent, pb::ExtentList& message) {
    message.add_gaps(extent.offset - end_offset_);
    message.add_lengths(extent.length);
    // Stamp deltas wrap around, so that no pair of stamps overflows.
    message.add_stamp_deltas(extent.stamp - stamp_);
    message.add_layout_ids(extent.layout_id);
    end_offset_ = extent.get_range().end;
    stamp_ = extent.stamp;
  }

 private:
  uint64_t end_offset_ = 0;
  uint64_t stamp_ = 0;
};

Status visit_extents(const pb::ExtentList& message,
                     absl::FunctionRef<Status(int index, StoredExtent extent)> visit) {
  const int count = message.gaps_size();
  if (message.lengths_size() != count || message.stamp_deltas_size() != count ||
      message.layout_ids_size() != count) {
    return make_error(ErrorCode::kCorrupt, "the arrays of an extent list differ in length");
  }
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
    RETURN_IF_ERROR(visit(i, {.offset = offset,
                              .length = length,
                              .stamp = static_cast<ClusterTime>(stamp),
                              .layout_id = message.layout_ids(i)}));
  }
  return {};
}

// Serializes a snapshot in parts, because a message takes several times the memory of its bytes.
// A parser merges concatenated messages, and appends their repeated fields.
class SnapshotEncoder {
 public:
  explicit SnapshotEncoder(const RecordSummary& summary) {
    *part_.mutable_summary() = encode_summary(summary);
  }

  void add_batch(const StoredBatch& batch) {
    pb::Snapshot::UncommittedBatch& entry = *part_.add_batches();
    *entry.mutable_batch() = batch.encode();
    entry.mutable_payload()->set_position(batch.payload->position);
    entry.mutable_payload()->set_size(batch.payload->size);
    count_extents(batch.extents.size());
  }

  void add_extent(const StoredExtent& extent) {
    extent_encoder_.append_extent(extent, *part_.mutable_extents());
    const StoredPayload& payload = *extent.payload;
    const auto [entry, is_new] =
        indexes_by_position_.try_emplace(payload.position, indexes_by_position_.size());
    if (is_new) {
      pb::PayloadLocation& location = *part_.add_payloads();
      location.set_position(payload.position);
      location.set_size(payload.size);
      location.mutable_chunk_checksums()->Add(payload.chunk_checksums.begin(),
                                              payload.chunk_checksums.end());
      payload.blocks.store_in(location);
    }
    part_.add_payload_indexes(entry->second);
    part_.add_payload_offsets(extent.payload_offset);
    count_extents(1);
  }

  BufferList take_parts() {
    serialize_part();
    return std::move(parts_);
  }

 private:
  static constexpr size_t kExtentsPerPart = 16384;

  void count_extents(size_t extent_count) {
    part_extent_count_ += extent_count;
    if (part_extent_count_ >= kExtentsPerPart) serialize_part();
  }

  void serialize_part() {
    Buffer& bytes = parts_.emplace_back(Buffer::allocate(part_.ByteSizeLong()));
    part_.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
    part_.Clear();
    part_extent_count_ = 0;
  }

  pb::Snapshot part_;
  size_t part_extent_count_ = 0;
  BufferList parts_;
  ExtentEncoder extent_encoder_;
  absl::flat_hash_map<uint64_t, uint32_t> indexes_by_position_;
};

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
    auto blocks = BlockTable::decode(location.blocks(), location.size());
    if (!blocks) return make_error(ErrorCode::kCorrupt, "{}", blocks.error().message);
    payloads.push_back(std::make_shared<StoredPayload>(
        location.position(), location.size(), std::vector(checksums.begin(), checksums.end()),
        std::move(*blocks)));
  }
  return payloads;
}

Result<std::shared_ptr<ExtentIndex>> decode_index(const pb::Snapshot& message,
                                                  uint64_t end_position) {
  ASSIGN_OR_RETURN(const auto payloads, decode_payloads(message, end_position));
  const int count = message.extents().gaps_size();
  if (message.payload_indexes_size() != count || message.payload_offsets_size() != count) {
    return make_error(ErrorCode::kCorrupt, "snapshot lacks locations for {} extents", count);
  }
  auto index = std::make_shared<ExtentIndex>();
  RETURN_IF_ERROR(visit_extents(message.extents(), [&](int i, StoredExtent extent) -> Status {
    const uint32_t payload_index = message.payload_indexes(i);
    extent.payload_offset = message.payload_offsets(i);
    if (payload_index >= payloads.size() || uint64_t{extent.payload_offset} + extent.length >
                                                payloads[payload_index]->get_original_size()) {
      return make_error(ErrorCode::kCorrupt, "extent at offset {} lies outside payload {}",
                        extent.offset, payload_index);
    }
    extent.payload = payloads[payload_index];
    index->insert(extent);
    return {};
  }));
  return index;
}

}  // namespace

pb::ExtentList encode_extents(const StoredExtents& extents) {
  pb::ExtentList message;
  ExtentEncoder encoder;
  for (const StoredExtent& extent : extents) encoder.append_extent(extent, message);
  return message;
}

Result<StoredExtents> decode_extents(const pb::ExtentList& message) {
  StoredExtents extents;
  extents.reserve(message.gaps_size());
  RETURN_IF_ERROR(visit_extents(message, [&extents](int /*index*/, StoredExtent extent) {
    extents.push_back(std::move(extent));
    return Status();
  }));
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
  SnapshotEncoder encoder(image.state.get_summary());
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) encoder.add_batch(*batch);
  for (const StoredExtent& extent : *image.index) encoder.add_extent(extent);
  const BufferList parts = encoder.take_parts();
  if (get_total_size(parts) > INT32_MAX) {
    return make_error(ErrorCode::kLimitExceeded, "a snapshot of {} extents exceeds 2 GiB",
                      image.index->get_extent_count());
  }
  return concatenate_buffers(parts);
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
