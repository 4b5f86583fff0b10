// A simulated local key-value store, in place of RocksDB.
#pragma once

#include <map>
#include <set>

#include "metadata/state/key_value_store.h"

namespace leasefs::simulation {

class SimulatedKeyValueStore final : public metadata::KeyValueStore {
 public:
  using Pairs = std::map<std::string, std::string, std::less<>>;

  Result<std::optional<std::string>> read_value(std::string_view key,
                                                metadata::ReadMode mode) override;
  Result<std::vector<metadata::KeyValue>> read_range(const metadata::KeyRange& range,
                                                     metadata::ReadMode mode) override;
  Status write_batch(std::string_view batch, bool should_sync) override;
  Status erase_all() override;
  std::shared_ptr<metadata::KeyValueReader> open_view() override;
  uint64_t measure_capacity() override { return uint64_t{1} << 40; }

  // Keeps a prefix of the batches since the last sync, whose length depends on `random_number`.
  void lose_power(uint64_t random_number);
  // A key is cached after a blocking read, also a missing one, until this call.
  void clear_cache() { cached_keys_.clear(); }
  [[nodiscard]] const Pairs& get_durable_pairs() const { return durable_pairs_; }
  void replace_pairs(Pairs pairs);

 private:
  // Returns false if the read would block.
  bool use_key(std::string_view key, metadata::ReadMode mode);

  Pairs pairs_;
  Pairs durable_pairs_;
  std::vector<std::string> unsynced_batches_;
  std::set<std::string, std::less<>> cached_keys_;
};

}  // namespace leasefs::simulation
