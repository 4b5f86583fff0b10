#include "data/replica/state_codec.h"

#include <algorithm>
#include <queue>

#include "common/checksum.h"
#include "data/log/stored_parts.h"

namespace leasefs::data {
namespace {

constexpr size_t kExtentsPerPiece = 16384;

// Encodes `extent` relative to `last`, and then makes it `last`.
void append_extent(const StoredExtent& extent, StoredExtent& last, pb::ExtentList& message) {
  message.add_gaps(extent.offset - last.get_range().end);
  message.add_lengths(extent.length);
  // Stamp deltas wrap around, so that no pair of stamps overflows.
  message.add_stamp_deltas(static_cast<uint64_t>(extent.stamp) - static_cast<uint64_t>(last.stamp));
  message.add_layout_ids(extent.layout_id);
  last = {.offset = extent.offset, .length = extent.length, .stamp = extent.stamp};
}

Status check_array_sizes(const pb::ExtentList& message) {
  const int count = message.gaps_size();
  if (message.lengths_size() == count && message.stamp_deltas_size() == count &&
      message.layout_ids_size() == count) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "the arrays of an extent list differ in length");
}

// Replaces `extent`, which is the one before `index` or empty, with the one at `index`.
Status decode_next_extent(const pb::ExtentList& message, int index, StoredExtent& extent) {
  extent.offset = extent.get_range().end + std::min(message.gaps(index), kMaxFileSize);
  extent.length = message.lengths(index);
  extent.stamp = static_cast<ClusterTime>(static_cast<uint64_t>(extent.stamp) +
                                          static_cast<uint64_t>(message.stamp_deltas(index)));
  extent.layout_id = message.layout_ids(index);
  if (extent.length > 0 && extent.length <= kMaxTransferSize &&
      extent.get_range().end <= kMaxFileSize) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "invalid extent: offset {}, length {}", extent.offset,
                    extent.length);
}

Status check_location(const pb::PayloadLocation& location, uint64_t end_position) {
  if (location.size() <= end_position && location.position() <= end_position - location.size()) {
    return {};
  }
  return make_error(ErrorCode::kCorrupt, "payload at position {} ends beyond position {}",
                    location.position(), end_position);
}

// Yields the extents of one manifest or segment index.
struct ExtentReader {
  const pb::Manifest* message = nullptr;
  std::vector<PayloadPointer> payloads;
  int next_index = 0;
  StoredExtent extent;

  [[nodiscard]] bool has_next() const { return next_index < message->extents().gaps_size(); }

  Status read_next() {
    const int index = next_index++;
    RETURN_IF_ERROR(decode_next_extent(message->extents(), index, extent));
    const uint32_t payload_index = message->payload_indexes(index);
    extent.payload_offset = message->payload_offsets(index);
    if (payload_index >= payloads.size() || uint64_t{extent.payload_offset} + extent.length >
                                                payloads[payload_index]->get_described_size()) {
      return make_error(ErrorCode::kCorrupt, "extent at offset {} lies outside payload {}",
                        extent.offset, payload_index);
    }
    extent.payload = payloads[payload_index];
    return {};
  }
};

class ImageDecoder {
 public:
  ImageDecoder(const pb::Manifest& manifest, const SegmentMap& segments, uint64_t end_position)
      : segments_(segments), end_position_(end_position) {
    for (const auto& segment : manifest.segments()) listed_starts_.insert(segment.start());
  }

  Result<DecodedImage> decode_messages(const std::vector<pb::Manifest>& messages) {
    ASSIGN_OR_RETURN(RecordSummary summary, decode_summary(messages.back().summary()));
    result_.image.state.set_summary(std::move(summary));
    std::vector<ExtentReader> readers;
    for (const pb::Manifest& message : messages) {
      RETURN_IF_ERROR(add_batches(message));
      ASSIGN_OR_RETURN(readers.emplace_back(), make_reader(message));
    }
    ASSIGN_OR_RETURN(result_.image.index, merge_extents(readers));
    return std::move(result_);
  }

 private:
  // Returns null unless the file of the listed segment holds the start of the payload.
  SegmentPointer find_payload_segment(const pb::PayloadLocation& location) {
    if (location.position() == StoredPayload::kLostPosition) return nullptr;
    const auto found = segments_.find(*std::prev(listed_starts_.upper_bound(location.position())));
    if (found != segments_.end() && location.position() < found->second->get_end()) {
      return found->second;
    }
    result_.has_missing_bytes = true;
    return nullptr;
  }

  static bool is_cut_off(const StoredPayload& payload) {
    return payload.position + payload.size > payload.segment->get_end();
  }

  // Returns the fragment in `payload` with only the rows that its segment still has. The extents
  // stay, since all shards must describe a range alike.
  PayloadPointer remove_missing_rows(const std::shared_ptr<StoredPayload>& payload) {
    if (payload->segment && !is_cut_off(*payload)) return payload;
    result_.has_missing_bytes |= payload->position != StoredPayload::kLostPosition;
    const size_t cell_count =
        payload->segment ? (payload->segment->get_end() - payload->position) / kCellSize : 0;
    StoredFragment fragment = *payload->fragment;
    if (cell_count == 0) return make_lost_fragment(std::move(fragment));
    size_t cell_index = 0;
    visit_rows(std::exchange(fragment.rows, {}), [&](uint32_t row) {
      if (cell_index++ < cell_count) fragment.rows.add_range({row, row + 1});
    });
    payload->size = cell_count * kCellSize;
    payload->chunk_checksums.resize(cell_count);
    payload->fragment = std::make_shared<StoredFragment>(std::move(fragment));
    return payload;
  }

  // Returns the file offset from which `extent` needs bytes beyond the end of its segment.
  static uint64_t find_stored_end(const StoredExtent& extent) {
    const StoredPayload& payload = *extent.payload;
    if (payload.fragment) return extent.get_range().end;
    if (!payload.segment) return extent.offset;
    if (!is_cut_off(payload)) return extent.get_range().end;
    absl::btree_set<uint64_t> missing_chunks;
    const uint64_t stored_size = payload.segment->get_end() - payload.position;
    for (uint64_t offset = stored_size - stored_size % kChecksumChunkSize; offset < payload.size;
         offset += kChecksumChunkSize) {
      missing_chunks.insert(payload.position + offset);
    }
    StoredExtents parts;
    find_dependent_parts(missing_chunks, extent, parts);
    return parts.empty() ? extent.get_range().end : parts.front().offset;
  }

  Status add_batches(const pb::Manifest& message) {
    for (const pb::Manifest::UncommittedBatch& entry : message.batches()) {
      const pb::PayloadLocation& location = entry.payload();
      RETURN_IF_ERROR(check_location(location, end_position_));
      ASSIGN_OR_RETURN(
          BatchPointer batch,
          StoredBatch::decode(entry.batch(), {find_payload_segment(location), location.position()},
                              location.size()));
      if (batch->payload->segment && !is_cut_off(*batch->payload)) {
        result_.image.state.add_batch(std::move(batch));
      } else {
        result_.has_missing_bytes = true;
      }
    }
    return {};
  }

  Result<ExtentReader> make_reader(const pb::Manifest& message) {
    RETURN_IF_ERROR(check_array_sizes(message.extents()));
    const int count = message.extents().gaps_size();
    if (message.payload_indexes_size() != count || message.payload_offsets_size() != count) {
      return make_error(ErrorCode::kCorrupt, "manifest lacks locations for {} extents", count);
    }
    ExtentReader reader{.message = &message};
    for (const pb::PayloadLocation& location : message.payloads()) {
      ASSIGN_OR_RETURN(auto payload, decode_location(location, end_position_));
      payload->segment = find_payload_segment(location);
      reader.payloads.push_back(payload->fragment ? remove_missing_rows(payload) : payload);
    }
    return reader;
  }

  // Inserts in offset order, which is several times faster when the segments interleave. A segment
  // index may list extents that were overwritten since; their lower ranks hide them.
  Result<std::shared_ptr<ExtentIndex>> merge_extents(std::vector<ExtentReader>& readers) {
    using Entry = std::pair<uint64_t, size_t>;  // The extent's offset and the reader's index.
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> queue;
    const auto advance_reader = [&](size_t reader_index) -> Status {
      ExtentReader& reader = readers[reader_index];
      if (!reader.has_next()) return {};
      RETURN_IF_ERROR(reader.read_next());
      queue.emplace(reader.extent.offset, reader_index);
      return {};
    };
    for (size_t i = 0; i < readers.size(); ++i) RETURN_IF_ERROR(advance_reader(i));
    auto index = std::make_shared<ExtentIndex>();
    StoredExtents lost_extents;
    while (!queue.empty()) {
      const size_t reader_index = queue.top().second;
      queue.pop();
      const StoredExtent& extent = readers[reader_index].extent;
      const uint64_t stored_end = find_stored_end(extent);
      if (stored_end == extent.get_range().end) {
        index->insert(extent);
      } else {
        if (stored_end > extent.offset) index->insert(extent.get_slice({0, stored_end}));
        lost_extents.push_back(extent.get_slice({stored_end, kMaxFileSize}));
        result_.has_missing_bytes |= !extent.is_lost();
      }
      RETURN_IF_ERROR(advance_reader(reader_index));
    }
    // Last, so that stored bytes of the same rank take precedence.
    for (const StoredExtent& extent : lost_extents) {
      extent.is_lost() ? index->insert(extent) : index->insert_lost(extent);
    }
    return index;
  }

  const SegmentMap& segments_;
  uint64_t end_position_;
  SegmentStarts listed_starts_ = {0};
  DecodedImage result_;
};

}  // namespace

pb::ExtentList encode_extents(const StoredExtents& extents) {
  pb::ExtentList message;
  StoredExtent last;
  for (const StoredExtent& extent : extents) append_extent(extent, last, message);
  return message;
}

Result<StoredExtents> decode_extents(const pb::ExtentList& message) {
  RETURN_IF_ERROR(check_array_sizes(message));
  StoredExtents extents;
  extents.reserve(message.gaps_size());
  StoredExtent extent;
  for (int i = 0; i < message.gaps_size(); ++i) {
    RETURN_IF_ERROR(decode_next_extent(message, i, extent));
    extents.push_back(extent);
  }
  return extents;
}

pb::RecordSummary encode_summary(const RecordSummary& summary) {
  pb::RecordSummary message;
  message.set_version(summary.version);
  message.set_min_epoch(summary.min_epoch);
  message.set_truncate_size(summary.truncate_size);
  message.set_restore_number(summary.restore_number);
  message.set_stripe_unit(summary.stripe_unit);
  message.set_stripe_count(summary.stripe_count);
  message.set_file_version(summary.file_version);
  message.set_migrated_file_id(summary.migrated_file_id);
  if (summary.lost_extents) *message.mutable_lost_writes() = summary.lost_extents->encode();
  for (const auto& [layout_id, transaction] : summary.finished_transactions) {
    message.add_layout_ids(layout_id);
    message.add_finished_transactions(transaction);
  }
  for (const auto& [first, last] : summary.aborted_ranges) {
    message.add_first_aborted_ids(first);
    message.add_last_aborted_ids(last);
  }
  for (const auto& [layout_id, end] : summary.aborted_ends) {
    message.add_aborted_end_layout_ids(layout_id);
    message.add_aborted_ends(end);
  }
  return message;
}

Result<RecordSummary> decode_summary(const pb::RecordSummary& message) {
  if (message.layout_ids_size() != message.finished_transactions_size() ||
      message.first_aborted_ids_size() != message.last_aborted_ids_size() ||
      message.aborted_end_layout_ids_size() != message.aborted_ends_size()) {
    return make_error(ErrorCode::kCorrupt, "the arrays of a record summary differ in length");
  }
  RecordSummary summary{.version = message.version(),
                        .min_epoch = message.min_epoch(),
                        .truncate_size = message.truncate_size(),
                        .restore_number = message.restore_number(),
                        .stripe_unit = message.stripe_unit(),
                        .stripe_count = message.stripe_count(),
                        .file_version = message.file_version(),
                        .migrated_file_id = message.migrated_file_id()};
  for (int i = 0; i < message.layout_ids_size(); ++i) {
    summary.finished_transactions[message.layout_ids(i)] = message.finished_transactions(i);
  }
  for (int i = 0; i < message.first_aborted_ids_size(); ++i) {
    summary.aborted_ranges[message.first_aborted_ids(i)] = message.last_aborted_ids(i);
  }
  for (int i = 0; i < message.aborted_ends_size(); ++i) {
    summary.aborted_ends[message.aborted_end_layout_ids(i)] = message.aborted_ends(i);
  }
  if (message.has_lost_writes()) {
    const auto writes = decode_lost_writes(message.lost_writes());
    if (!writes) return make_error(ErrorCode::kCorrupt, "{}", writes.error().message);
    summary.lost_extents = std::make_shared<LostExtents>(message.lost_writes().loss_id());
    summary.lost_extents->add_writes(*writes);
  }
  return summary;
}

pb::StoredFragment encode_fragment(const StoredFragment& fragment) {
  pb::StoredFragment message;
  message.set_layout_id(fragment.batch_id.layout_id);
  message.set_transaction(fragment.batch_id.transaction);
  message.set_sequence(fragment.batch_id.sequence);
  *message.mutable_fragment() = fragment.encode();
  fragment.blocks.store_in(message);
  fragment.rows.encode_ranges(*message.mutable_rows());
  return message;
}

Result<StoredFragment> decode_fragment(const pb::StoredFragment& message) {
  auto blocks = check_fragment(message.fragment()).and_then([&message] {
    return BlockTable::decode(message.blocks(), message.fragment().batch_size());
  });
  if (!blocks) return make_error(ErrorCode::kCorrupt, "{}", blocks.error().message);
  auto fragment =
      StoredFragment::create({message.layout_id(), message.transaction(), message.sequence()},
                             message.fragment(), std::move(*blocks));
  fragment.rows =
      RangeSet::decode_ranges(message.rows()).intersect({0, fragment.geometry.get_row_count()});
  return fragment;
}

pb::PayloadLocation encode_location(const StoredPayload& payload) {
  pb::PayloadLocation location;
  location.set_position(payload.position);
  location.set_size(payload.size);
  location.mutable_chunk_checksums()->Add(payload.chunk_checksums.begin(),
                                          payload.chunk_checksums.end());
  payload.blocks.store_in(location);
  if (payload.fragment) *location.mutable_fragment() = encode_fragment(*payload.fragment);
  return location;
}

Result<std::shared_ptr<StoredPayload>> decode_location(const pb::PayloadLocation& location,
                                                       uint64_t end_position) {
  RETURN_IF_ERROR(check_location(location, end_position));
  const auto& checksums = location.chunk_checksums();
  if (checksums.size() * kChecksumChunkSize != round_up(location.size(), kChecksumChunkSize)) {
    return make_error(ErrorCode::kCorrupt, "payload of {} bytes has {} checksums", location.size(),
                      checksums.size());
  }
  auto blocks = BlockTable::decode(location.blocks(), location.size());
  if (!blocks) return make_error(ErrorCode::kCorrupt, "{}", blocks.error().message);
  auto payload = std::make_shared<StoredPayload>(location.position(), location.size(),
                                                 std::vector(checksums.begin(), checksums.end()),
                                                 std::move(*blocks));
  if (!location.has_fragment()) return payload;
  ASSIGN_OR_RETURN(StoredFragment fragment, decode_fragment(location.fragment()));
  if (location.has_blocks() || fragment.get_payload_size() != location.size()) {
    return make_error(ErrorCode::kCorrupt, "a fragment with rows of {} bytes has a payload of {}",
                      fragment.get_payload_size(), location.size());
  }
  payload->fragment = std::make_shared<StoredFragment>(std::move(fragment));
  return payload;
}

void ManifestEncoder::add_batch(const StoredBatch& batch) {
  pb::Manifest::UncommittedBatch& entry = *piece_.add_batches();
  *entry.mutable_batch() = batch.encode();
  entry.mutable_payload()->set_position(batch.payload->position);
  entry.mutable_payload()->set_size(batch.payload->size);
  count_extents(batch.extents.size());
}

void ManifestEncoder::add_extent(const StoredExtent& extent) {
  append_extent(extent, last_extent_, *piece_.mutable_extents());
  const auto [entry, is_new] = payload_indexes_.try_emplace(
      {extent.payload->position, extent.payload->fragment.get()}, payload_indexes_.size());
  if (is_new) *piece_.add_payloads() = encode_location(*extent.payload);
  piece_.add_payload_indexes(entry->second);
  piece_.add_payload_offsets(extent.payload_offset);
  count_extents(1);
}

Result<EncodedPayload> ManifestEncoder::take_payload() {
  serialize_piece();
  const BufferList pieces = std::move(pieces_);
  if (get_total_size(pieces) > INT32_MAX) {
    return make_error(ErrorCode::kLimitExceeded, "an index of {} payloads exceeds 2 GiB",
                      payload_indexes_.size());
  }
  const Buffer bytes = concatenate_buffers(pieces);
  return EncodedPayload{bytes, compute_chunk_checksums({bytes})};
}

void ManifestEncoder::count_extents(size_t extent_count) {
  piece_extent_count_ += extent_count;
  if (piece_extent_count_ >= kExtentsPerPiece) serialize_piece();
}

void ManifestEncoder::serialize_piece() {
  Buffer& bytes = pieces_.emplace_back(Buffer::allocate(piece_.ByteSizeLong()));
  piece_.SerializeWithCachedSizesToArray(reinterpret_cast<uint8_t*>(bytes.data()));
  piece_.Clear();
  piece_extent_count_ = 0;
}

Result<DecodedImage> decode_image(const std::vector<pb::Manifest>& messages,
                                  const SegmentMap& segments, uint64_t end_position) {
  return ImageDecoder(messages.back(), segments, end_position).decode_messages(messages);
}

}  // namespace leasefs::data
