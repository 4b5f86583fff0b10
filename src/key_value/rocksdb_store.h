// The metadata server's KeyValueStore in RocksDB.
#pragma once

#include <filesystem>

#include "metadata/state/key_value_store.h"

namespace leasefs::key_value {

// Creates `directory` if it is missing, but not its parent. Fails if another process has it open.
// `cache_bytes` bounds the cached blocks, filters and indexes.
Result<std::shared_ptr<metadata::KeyValueStore>> open_rocksdb(
    const std::filesystem::path& directory, uint64_t cache_bytes);

}  // namespace leasefs::key_value
