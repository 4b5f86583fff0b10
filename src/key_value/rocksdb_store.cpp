#include "key_value/rocksdb_store.h"

#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/table_properties_collectors.h>

#include "common/units.h"
#include "metadata/state/pager.h"

namespace leasefs::key_value {
namespace {

using metadata::KeyRange;
using metadata::KeyValue;
using metadata::ReadMode;

constexpr double kFilterBitsPerKey = 10;
// A file is compacted once half of this many adjacent keys are deletions, which a listing must
// skip.
constexpr size_t kDeletionWindowSize = 8192;
constexpr size_t kMaxLogFileCount = 4;

Status convert_status(const rocksdb::Status& status) {
  if (status.ok()) return {};
  if (status.IsIncomplete()) return tl::unexpected(Error{ErrorCode::kWouldBlock, {}});
  return make_error(status.IsCorruption() ? ErrorCode::kCorrupt : ErrorCode::kIo, "RocksDB: {}",
                    status.ToString());
}

rocksdb::Options make_options(uint64_t cache_bytes) {
  rocksdb::BlockBasedTableOptions table;
  table.block_cache = rocksdb::NewLRUCache(cache_bytes);
  table.filter_policy.reset(rocksdb::NewBloomFilterPolicy(kFilterBitsPerKey));
  // Whole filters and indexes would grow with the number of files, and take long to load.
  table.cache_index_and_filter_blocks = true;
  table.partition_filters = true;
  table.index_type = rocksdb::BlockBasedTableOptions::kTwoLevelIndexSearch;
  table.pin_l0_filter_and_index_blocks_in_cache = true;
  rocksdb::Options options;
  options.create_if_missing = true;
  options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table));
  options.compression = rocksdb::kLZ4Compression;
  options.level_compaction_dynamic_level_bytes = true;
  options.allow_fallocate = false;  // It would reserve 75 MB for an empty cluster.
  options.max_background_jobs = 4;
  options.bytes_per_sync = kMiB;  // etcd may share the disk.
  options.keep_log_file_num = kMaxLogFileCount;
  options.max_log_file_size = 4 * kMiB;
  options.stats_dump_period_sec = 0;
  options.table_properties_collector_factories.push_back(
      rocksdb::NewCompactOnDeletionCollectorFactory(kDeletionWindowSize, kDeletionWindowSize / 2));
  return options;
}

Result<std::optional<std::string>> read_one_value(rocksdb::DB& database,
                                                  const rocksdb::Snapshot* snapshot,
                                                  std::string_view key, ReadMode mode) {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  if (mode == ReadMode::kCached) options.read_tier = rocksdb::kBlockCacheTier;
  std::string value;
  const rocksdb::Status status = database.Get(options, key, &value);
  if (status.IsNotFound()) return std::nullopt;
  RETURN_IF_ERROR(convert_status(status));
  return value;
}

Result<std::vector<KeyValue>> read_pairs(rocksdb::DB& database, const rocksdb::Snapshot* snapshot,
                                         const KeyRange& range, ReadMode mode) {
  const rocksdb::Slice end_key(range.end_key);
  rocksdb::ReadOptions options;
  options.snapshot = snapshot;
  options.iterate_upper_bound = &end_key;
  options.fill_cache = snapshot == nullptr;  // A view is read once, for a copy.
  if (mode == ReadMode::kCached) options.read_tier = rocksdb::kBlockCacheTier;
  const std::unique_ptr<rocksdb::Iterator> iterator(database.NewIterator(options));
  std::vector<KeyValue> pairs;
  size_t byte_count = 0;
  for (iterator->Seek(range.first_key); iterator->Valid() && range.max_count > 0;
       iterator->Next()) {
    pairs.push_back({iterator->key().ToString(), iterator->value().ToString()});
    byte_count += iterator->key().size() + iterator->value().size();
    if (pairs.size() == range.max_count || byte_count >= range.max_bytes) break;
  }
  RETURN_IF_ERROR(convert_status(iterator->status()));
  return pairs;
}

class RocksDbView final : public metadata::KeyValueReader {
 public:
  explicit RocksDbView(std::shared_ptr<rocksdb::DB> database)
      : database_(std::move(database)), snapshot_(database_->GetSnapshot()) {}
  RocksDbView(const RocksDbView&) = delete;
  ~RocksDbView() override { database_->ReleaseSnapshot(snapshot_); }

  Result<std::optional<std::string>> read_value(std::string_view key, ReadMode mode) override {
    return read_one_value(*database_, snapshot_, key, mode);
  }
  Result<std::vector<KeyValue>> read_range(const KeyRange& range, ReadMode mode) override {
    return read_pairs(*database_, snapshot_, range, mode);
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
  const rocksdb::Snapshot* snapshot_;
};

class RocksDbStore final : public metadata::KeyValueStore {
 public:
  explicit RocksDbStore(rocksdb::DB* database) : database_(database) {}

  Result<std::optional<std::string>> read_value(std::string_view key, ReadMode mode) override {
    return read_one_value(*database_, nullptr, key, mode);
  }
  Result<std::vector<KeyValue>> read_range(const KeyRange& range, ReadMode mode) override {
    return read_pairs(*database_, nullptr, range, mode);
  }

  Status write_batch(std::string_view batch, bool should_sync) override {
    rocksdb::WriteBatch changes;
    rocksdb::Status status;
    RETURN_IF_ERROR(metadata::decode_batch(batch, [&](std::string_view key, auto value) {
      status = value ? changes.Put(key, *value) : changes.Delete(key);
      return status.ok();
    }));
    RETURN_IF_ERROR(convert_status(status));
    rocksdb::WriteOptions options;
    options.sync = should_sync;
    options.memtable_insert_hint_per_batch = true;
    return convert_status(database_->Write(options, &changes));
  }

  Status erase_all() override {
    ASSIGN_OR_RETURN(const auto pairs, read_range({"", metadata::kEndKey, 1}, ReadMode::kBlocking));
    if (pairs.empty()) return {};
    rocksdb::WriteOptions options;
    options.sync = true;
    RETURN_IF_ERROR(convert_status(
        database_->DeleteRange(options, database_->DefaultColumnFamily(), "", metadata::kEndKey)));
    return convert_status(database_->CompactRange({}, nullptr, nullptr));
  }

  std::shared_ptr<metadata::KeyValueReader> open_view() override {
    return std::make_shared<RocksDbView>(database_);
  }

  uint64_t measure_capacity() override {
    uint64_t stored_bytes = 0;
    database_->GetIntProperty(rocksdb::DB::Properties::kTotalSstFilesSize, &stored_bytes);
    std::error_code error;
    const std::filesystem::space_info space = std::filesystem::space(database_->GetName(), error);
    return stored_bytes + (error ? 0 : space.available);
  }

 private:
  std::shared_ptr<rocksdb::DB> database_;
};

}  // namespace

Result<std::shared_ptr<metadata::KeyValueStore>> open_rocksdb(
    const std::filesystem::path& directory, uint64_t cache_bytes) {
  rocksdb::DB* database = nullptr;
  const rocksdb::Status status = rocksdb::DB::Open(make_options(cache_bytes), directory, &database);
  if (status.ok()) return std::make_shared<RocksDbStore>(database);
  return make_error(ErrorCode::kIo, "cannot open the metadata in {}: {}", directory.string(),
                    status.ToString());
}

}  // namespace leasefs::key_value
