#include "etcd/member/wal.h"

#include <cstring>
#include <set>

#include "common/checksum.h"
#include "common/units.h"
#include "system/files.h"

namespace leasefs::etcd {
namespace {

// A record follows its little-endian size, whose top byte is flags, and is padded to 8 bytes.
bool take_record(std::string_view& bytes, pb::WalRecord& record) {
  constexpr uint64_t kSizeMask = (uint64_t{1} << 56) - 1;
  uint64_t size = 0;
  if (bytes.size() < sizeof(size)) return false;
  std::memcpy(&size, bytes.data(), sizeof(size));
  size &= kSizeMask;
  const uint64_t frame_size = sizeof(size) + round_up(size, sizeof(size));
  if (size == 0 || frame_size > bytes.size()) return false;
  const bool is_valid = record.ParseFromArray(bytes.data() + sizeof(size), size);
  bytes.remove_prefix(frame_size);
  return is_valid;
}

// A later entry replaces those at and after its index. A snapshot beyond them came from the leader.
void update_position(const pb::WalRecord& record, pb::LogPosition& position) {
  if (record.type() == pb::WalRecord::ENTRY) {
    position.ParseFromString(record.data());
  } else if (pb::WalSnapshot snapshot;
             record.type() == pb::WalRecord::SNAPSHOT && snapshot.ParseFromString(record.data()) &&
             (snapshot.index() > position.index() || snapshot.term() > position.term())) {
    position.set_term(snapshot.term());
    position.set_index(snapshot.index());
  }
}

}  // namespace

Result<LogSummary> read_log_summary(const std::filesystem::path& data_directory) {
  const std::filesystem::path directory = data_directory / "member" / "wal";
  std::set<std::filesystem::path> paths;  // Their names begin with a sequence number.
  if (exists(directory)) {
    for (const auto& entry : std::filesystem::directory_iterator(directory)) {
      if (entry.path().extension() == ".wal") paths.insert(entry.path());
    }
  }
  LogSummary summary;
  for (const std::filesystem::path& path : paths) {
    ASSIGN_OR_RETURN(const std::string content, system::read_file(path));
    std::string_view bytes = content;
    uint32_t checksum = 0;
    for (pb::WalRecord record; take_record(bytes, record);) {
      checksum = record.type() == pb::WalRecord::CHECKSUM ? record.checksum()
                                                          : compute_crc32c(record.data(), checksum);
      if (checksum != record.checksum()) break;
      update_position(record, summary.position);
      if (pb::WalMetadata metadata;
          record.type() == pb::WalRecord::METADATA && metadata.ParseFromString(record.data())) {
        summary.cluster_id = metadata.cluster_id();
        summary.member_id = metadata.member_id();
      }
    }
  }
  summary.position.DiscardUnknownFields();
  return summary;
}

}  // namespace leasefs::etcd
