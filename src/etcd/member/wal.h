// Reads etcd's write-ahead log while etcd is not running.
#pragma once

#include <filesystem>

#include "common/result.h"
#include "etcd/member/start_order.pb.h"

namespace leasefs::etcd {

// Returns the last intact entry, or zeros if there is no log.
Result<pb::LogPosition> read_log_position(const std::filesystem::path& data_directory);

}  // namespace leasefs::etcd
