#include "data/log/log_format.h"

#include <cstring>

#include "common/checksum.h"
#include "data/disk/fixed_header.h"

namespace leasefs::data {
namespace {

// With more padding, an aligned payload costs more disk time and space than a copy costs.
constexpr size_t kMinPayloadBytesPerPaddingByte = 32;

struct StoredLogHeader {
  static constexpr uint32_t kMagic = make_magic("LFSL");

  HeaderPrefix prefix;
  uint16_t stripe;
  uint16_t shard_index;
  uint64_t file_id;
  uint64_t salt;
  uint64_t sealed_size;
  uint64_t sealed_version;
  uint64_t replay_position;
};

// Follows StoredLogHeader. Format version 1 lacks it.
struct StoredSegmentSummary {
  static constexpr uint32_t kMagic = make_magic("LFSS");
  static constexpr size_t kOffset = 64;

  HeaderPrefix prefix;
  uint32_t segment_count;
  uint64_t max_reclaimable_bytes;
};

// Follows StoredSegmentSummary. Earlier programs ignore it, and omit it when they write the header.
struct StoredCondition {
  static constexpr uint32_t kMagic = make_magic("LFSC");
  static constexpr size_t kOffset = 128;

  static constexpr uint32_t kHasDamage = 1;
  static constexpr uint32_t kHasLostBytes = 2;

  HeaderPrefix prefix;
  uint32_t flags;
  uint64_t stored_bytes;
};

struct StoredGroupHeader {
  static constexpr uint32_t kMagic = make_magic("LFSG");

  HeaderPrefix prefix;
  uint16_t stripe;
  uint16_t shard_index;
  uint64_t file_id;
  uint64_t salt;
  uint64_t position;
  uint64_t durable_size;
  uint64_t size;
  uint32_t descriptor_size;
  uint32_t descriptor_checksum;
};
static_assert(sizeof(StoredGroupHeader) == GroupHeader::kEncodedSize);

bool is_aligned(uint64_t value) {
  return value % kBlockSize == 0;
}

size_t get_padding_size(size_t size) {
  return round_up(size, kBlockSize) - size;
}

bool can_write_in_place(const Buffer& payload) {
  const size_t padding_size = get_padding_size(payload.size());
  return payload.size() > padding_size * kMinPayloadBytesPerPaddingByte &&
         is_aligned(reinterpret_cast<uintptr_t>(payload.data())) &&
         payload.get_capacity() >= payload.size() + padding_size;
}

Buffer get_zero_padding(size_t size) {
  static constinit std::array<char, kBlockSize> zeros{};
  return {std::shared_ptr<char>(std::shared_ptr<char>(), zeros.data()), size, size};
}

struct GroupSizes {
  uint64_t packed_size;  // The header, the descriptor and the packed payloads, without padding.
  uint64_t total_size;
};

template <typename Entries>
GroupSizes assign_payload_positions(const GroupHeader& header, const Entries& entries,
                                    std::vector<uint64_t>& positions) {
  positions.resize(entries.size());
  uint64_t size = GroupHeader::kEncodedSize + header.descriptor_size;
  for (auto position = positions.begin(); const auto& entry : entries) {
    if (entry.is_packed()) {
      *position = header.position + size;
      size += entry.payload_size();
    }
    ++position;
  }
  const uint64_t packed_size = size;
  for (auto position = positions.begin(); const auto& entry : entries) {
    if (!entry.is_packed()) {
      size = round_up(size, kBlockSize);
      *position = header.position + size;
      size += entry.payload_size();
    }
    ++position;
  }
  return {packed_size, round_up(size, kBlockSize)};
}

void write_group_header(const GroupHeader& header, char* target) {
  write_header(
      StoredGroupHeader{.stripe = static_cast<uint16_t>(header.identity.key.stripe),
                        .shard_index = static_cast<uint16_t>(header.identity.key.shard_index),
                        .file_id = header.identity.key.file_id,
                        .salt = header.identity.salt,
                        .position = header.position,
                        .durable_size = header.durable_size,
                        .size = header.size,
                        .descriptor_size = header.descriptor_size,
                        .descriptor_checksum = header.descriptor_checksum},
      target);
}

}  // namespace

Buffer encode_log_header(const LogHeader& header) {
  Buffer block = Buffer::allocate(kBlockSize);
  std::memset(block.data(), 0, kBlockSize);
  write_header(
      StoredLogHeader{.stripe = static_cast<uint16_t>(header.identity.key.stripe),
                      .shard_index = static_cast<uint16_t>(header.identity.key.shard_index),
                      .file_id = header.identity.key.file_id,
                      .salt = header.identity.salt,
                      .sealed_size = header.sealed_size,
                      .sealed_version = header.sealed_version,
                      .replay_position = header.replay_position},
      block.data());
  write_header(StoredSegmentSummary{.segment_count = static_cast<uint32_t>(header.segment_count),
                                    .max_reclaimable_bytes = header.max_reclaimable_bytes},
               block.data() + StoredSegmentSummary::kOffset);
  const uint32_t flags = (header.has_damage ? StoredCondition::kHasDamage : 0) |
                         (header.has_lost_bytes ? StoredCondition::kHasLostBytes : 0);
  write_header(StoredCondition{.flags = flags, .stored_bytes = header.stored_bytes},
               block.data() + StoredCondition::kOffset);
  return block;
}

Result<LogHeader> decode_log_header(std::string_view bytes) {
  ASSIGN_OR_RETURN(const auto stored, read_header<StoredLogHeader>(bytes));
  if (!is_aligned(stored.sealed_size) || !is_aligned(stored.replay_position) ||
      stored.replay_position < kFirstGroupPosition ||
      stored.replay_position > std::max(stored.sealed_size, kFirstGroupPosition)) {
    return make_error(ErrorCode::kCorrupt, "log header has sealed_size {} and replay_position {}",
                      stored.sealed_size, stored.replay_position);
  }
  const StoredSegmentSummary summary =
      read_header<StoredSegmentSummary>(
          bytes.substr(std::min(bytes.size(), StoredSegmentSummary::kOffset)))
          .value_or(StoredSegmentSummary{.segment_count = 1,
                                         .max_reclaimable_bytes = stored.sealed_size});
  const StoredCondition condition =
      read_header<StoredCondition>(bytes.substr(std::min(bytes.size(), StoredCondition::kOffset)))
          .value_or(StoredCondition{});
  return LogHeader{.identity = {{stored.file_id, stored.stripe, stored.shard_index}, stored.salt},
                   .sealed_size = stored.sealed_size,
                   .sealed_version = stored.sealed_version,
                   .replay_position = stored.replay_position,
                   .segment_count = summary.segment_count,
                   .max_reclaimable_bytes = summary.max_reclaimable_bytes,
                   .stored_bytes = condition.stored_bytes,
                   .has_damage = (condition.flags & StoredCondition::kHasDamage) != 0,
                   .has_lost_bytes = (condition.flags & StoredCondition::kHasLostBytes) != 0};
}

EncodedEntry::EncodedEntry(pb::LogEntry entry, Buffer payload)
    : payload_(std::move(payload)), is_packed_(!can_write_in_place(payload_)) {
  entry.set_payload_size(payload_.size());
  entry.set_is_packed(is_packed_);
  pb::GroupDescriptor descriptor;
  *descriptor.add_entries() = std::move(entry);
  descriptor_ = descriptor.SerializeAsString();
  if (!is_packed_)
    std::memset(payload_.data() + payload_.size(), 0, get_padding_size(payload_.size()));
}

EncodedGroup encode_group(GroupHeader header, std::span<EncodedEntry> entries) {
  header.descriptor_size = 0;
  for (const EncodedEntry& entry : entries) header.descriptor_size += entry.get_descriptor().size();
  EncodedGroup group;
  const GroupSizes sizes = assign_payload_positions(header, entries, group.payload_positions);
  header.size = sizes.total_size;

  group.buffers.reserve(entries.size() + 2);
  char* start =
      group.buffers
          .emplace_back(Buffer::allocate(GroupHeader::kEncodedSize + header.descriptor_size))
          .data();
  char* descriptor = start + GroupHeader::kEncodedSize;
  for (char* next = descriptor; const EncodedEntry& entry : entries) {
    next = std::ranges::copy(entry.get_descriptor(), next).out;
  }
  header.descriptor_checksum = compute_crc32c({descriptor, header.descriptor_size});
  write_group_header(header, start);
  for (EncodedEntry& entry : entries) {
    if (entry.is_packed() && entry.payload_size() > 0)
      group.buffers.push_back(entry.take_payload());
  }
  if (!is_aligned(sizes.packed_size))
    group.buffers.push_back(get_zero_padding(get_padding_size(sizes.packed_size)));
  for (EncodedEntry& entry : entries) {
    if (entry.is_packed()) continue;
    Buffer& payload = group.buffers.emplace_back(entry.take_payload());
    payload.resize(round_up(payload.size(), kBlockSize));
  }
  return group;
}

std::optional<GroupHeader> decode_group_header(std::string_view bytes, uint64_t position) {
  const auto stored = read_header<StoredGroupHeader>(bytes);
  if (!stored || stored->position != position || stored->durable_size > position ||
      !is_aligned(stored->durable_size) || !is_aligned(stored->size) ||
      stored->size < GroupHeader::kEncodedSize + uint64_t{stored->descriptor_size}) {
    return std::nullopt;
  }
  return GroupHeader{
      .identity = {{stored->file_id, stored->stripe, stored->shard_index}, stored->salt},
      .position = position,
      .durable_size = stored->durable_size,
      .size = stored->size,
      .descriptor_size = stored->descriptor_size,
      .descriptor_checksum = stored->descriptor_checksum};
}

Result<Group> decode_group(const GroupHeader& header, std::string_view bytes) {
  bytes = bytes.substr(0, header.descriptor_size);
  Group group{.header = header};
  if (bytes.size() != header.descriptor_size ||
      compute_crc32c(bytes) != header.descriptor_checksum ||
      !group.descriptor.ParseFromArray(bytes.data(), bytes.size()) ||
      assign_payload_positions(header, group.descriptor.entries(), group.payload_positions)
              .total_size != header.size) {
    return make_error(ErrorCode::kCorrupt, "invalid descriptor in the group at position {}",
                      header.position);
  }
  return group;
}

absl::Span<const uint32_t> get_chunk_checksums(const pb::LogEntry& entry) {
  return entry.has_batch() ? entry.batch().chunk_checksums() : entry.chunk_checksums();
}

}  // namespace leasefs::data
