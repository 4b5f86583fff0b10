// Reads etcd's write-ahead log while etcd is not running.
#pragma once

#include <filesystem>

#include "common/result.h"
#include "etcd/member/start_order.pb.h"

namespace leasefs::etcd {

// All zeros if there is no log.
struct LogSummary {
  pb::LogPosition position;  // The last intact entry.
  uint64_t cluster_id = 0;
  uint64_t member_id = 0;

  [[nodiscard]] bool is_empty() const { return position.index() == 0; }
};

Result<LogSummary> read_log_summary(const std::filesystem::path& data_directory);

}  // namespace leasefs::etcd
