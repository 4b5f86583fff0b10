#include "journal/format.h"

#include <bit>
#include <climits>
#include <cstring>
#include <utility>

#include "common/checksum.h"

namespace leasefs::journal {
namespace {

static_assert(std::endian::native == std::endian::little);

struct SnapshotFooter {
  uint64_t index;
  uint64_t term;
  int64_t leader_lease_ns;
};

template <typename T>
void append_field(std::string& bytes, const T& value) {
  bytes.append(reinterpret_cast<const char*>(&value), sizeof(value));
}

template <typename T>
Result<T> remove_last_field(std::string_view& bytes) {
  if (bytes.size() < sizeof(T)) return make_error(ErrorCode::kCorrupt, "data is truncated");
  T value;
  std::memcpy(&value, bytes.data() + bytes.size() - sizeof(T), sizeof(T));
  bytes.remove_suffix(sizeof(T));
  return value;
}

std::string append_trailer(std::string bytes, uint32_t version = kFormatVersion) {
  append_field(bytes, version);
  append_field(bytes, compute_crc32c(bytes));
  return bytes;
}

// Returns the format version.
Result<uint32_t> remove_trailer(std::string_view& bytes, uint32_t max_version = kFormatVersion) {
  ASSIGN_OR_RETURN(uint32_t checksum, remove_last_field<uint32_t>(bytes));
  if (checksum != compute_crc32c(bytes)) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch");
  }
  ASSIGN_OR_RETURN(uint32_t version, remove_last_field<uint32_t>(bytes));
  if (version == 0 || version > max_version) {
    return make_error(ErrorCode::kNotSupported, "format version is {}; this program reads {}",
                      version, max_version);
  }
  return version;
}

template <typename Message>
Result<Message> decode_message(std::string_view bytes) {
  Message message;
  if (bytes.size() > INT_MAX ||
      !message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorrupt, "malformed message");
  }
  return message;
}

}  // namespace

void LogPosition::advance_to(const Entry& entry, size_t stored_size) {
  index = entry.index();
  term = entry.term();
  writer_id = entry.writer_id();
  leader_lease = Duration(entry.leader_lease_ns());
  handover_peer_count = entry.handover_peer_count();
  if (entry.snapshot_index() > snapshot.index) {
    snapshot = {entry.snapshot_index(), entry.snapshot_size()};
    bytes_since_snapshot = 0;
  }
  bytes_since_snapshot += stored_size;
  total_bytes += stored_size;
}

std::string encode_entry(const Entry& entry) {
  return append_trailer(entry.SerializeAsString());
}

Result<Entry> decode_entry(std::string_view bytes) {
  RETURN_IF_ERROR(remove_trailer(bytes));
  return decode_message<Entry>(bytes);
}

Result<std::string> encode_backup(Backup backup) {
  std::string bytes = std::exchange(*backup.mutable_state(), {});
  const uint64_t state_size = bytes.size();
  if (size_t size = backup.ByteSizeLong(); size > INT_MAX) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the records since the last snapshot take {}, which exceeds 2 GiB",
                      format_size(size));
  }
  backup.AppendToString(&bytes);
  append_field(bytes, state_size);
  return append_trailer(std::move(bytes), kBackupFormatVersion);
}

Result<Backup> decode_backup(std::string_view bytes) {
  ASSIGN_OR_RETURN(const uint32_t version, remove_trailer(bytes, kBackupFormatVersion));
  if (version == 1) return decode_message<Backup>(bytes);
  ASSIGN_OR_RETURN(const uint64_t state_size, remove_last_field<uint64_t>(bytes));
  if (state_size > bytes.size()) return make_error(ErrorCode::kCorrupt, "data is truncated");
  ASSIGN_OR_RETURN(Backup backup, decode_message<Backup>(bytes.substr(state_size)));
  backup.mutable_state()->assign(bytes.substr(0, state_size));
  return backup;
}

Snapshot encode_snapshot(const LogPosition& position, std::string state) {
  append_field(state, SnapshotFooter{position.index, position.term, position.leader_lease.count()});
  return {position.index, append_trailer(std::move(state)), position.journal_id};
}

Result<DecodedSnapshot> decode_snapshot(const Snapshot& snapshot) {
  if (snapshot.index == 0) return DecodedSnapshot{{.journal_id = snapshot.journal_id}};
  std::string_view state = snapshot.bytes;
  RETURN_IF_ERROR(remove_trailer(state));
  ASSIGN_OR_RETURN(SnapshotFooter footer, remove_last_field<SnapshotFooter>(state));
  if (footer.index != snapshot.index) {
    return make_error(ErrorCode::kCorrupt, "snapshot {} contains index {}", snapshot.index,
                      footer.index);
  }
  return DecodedSnapshot{{.index = footer.index,
                          .term = footer.term,
                          .leader_lease = Duration(footer.leader_lease_ns),
                          .snapshot = {footer.index, snapshot.bytes.size()},
                          .journal_id = snapshot.journal_id},
                         state};
}

}  // namespace leasefs::journal
