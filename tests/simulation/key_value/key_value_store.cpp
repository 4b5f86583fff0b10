#include "simulation/key_value/key_value_store.h"

namespace leasefs::simulation {
namespace {

Status apply_batch(std::string_view batch, SimulatedKeyValueStore::Pairs& pairs) {
  return metadata::decode_batch(batch, [&](std::string_view key, auto value) {
    if (value) {
      pairs[std::string(key)] = *value;
    } else {
      pairs.erase(std::string(key));
    }
    return true;
  });
}

}  // namespace

bool SimulatedKeyValueStore::use_key(std::string_view key, metadata::ReadMode mode) {
  if (mode == metadata::ReadMode::kBlocking) cached_keys_.emplace(key);
  return cached_keys_.contains(key);
}

Result<std::optional<std::string>> SimulatedKeyValueStore::read_value(std::string_view key,
                                                                      metadata::ReadMode mode) {
  if (!use_key(key, mode)) return make_error(ErrorCode::kWouldBlock, "the key is not cached");
  const auto position = pairs_.find(key);
  if (position == pairs_.end()) return std::nullopt;
  return position->second;
}

Result<std::vector<metadata::KeyValue>> SimulatedKeyValueStore::read_range(
    const metadata::KeyRange& range, metadata::ReadMode mode) {
  std::vector<metadata::KeyValue> result;
  size_t byte_count = 0;
  for (auto next = pairs_.lower_bound(range.first_key);
       next != pairs_.end() && next->first < range.end_key && result.size() < range.max_count &&
       byte_count < range.max_bytes;
       ++next) {
    if (!use_key(next->first, mode))
      return make_error(ErrorCode::kWouldBlock, "a key is not cached");
    result.push_back({next->first, next->second});
    byte_count += next->first.size() + next->second.size();
  }
  return result;
}

Status SimulatedKeyValueStore::write_batch(std::string_view batch, bool should_sync) {
  RETURN_IF_ERROR(apply_batch(batch, pairs_));
  unsynced_batches_.emplace_back(batch);
  if (!should_sync) return {};
  clear_cache();
  for (const std::string& bytes : std::exchange(unsynced_batches_, {})) {
    RETURN_IF_ERROR(apply_batch(bytes, durable_pairs_));
  }
  return {};
}

Status SimulatedKeyValueStore::erase_all() {
  replace_pairs({});
  return {};
}

std::shared_ptr<metadata::KeyValueReader> SimulatedKeyValueStore::open_view() {
  auto view = std::make_shared<SimulatedKeyValueStore>();
  view->pairs_ = pairs_;
  return view;
}

void SimulatedKeyValueStore::lose_power(uint64_t random_number) {
  unsynced_batches_.resize(random_number % (unsynced_batches_.size() + 1));
  LEASEFS_CHECK(write_batch({}, /*should_sync=*/true).has_value());
  replace_pairs(durable_pairs_);
}

void SimulatedKeyValueStore::replace_pairs(Pairs pairs) {
  durable_pairs_ = pairs_ = std::move(pairs);
  unsynced_batches_.clear();
  clear_cache();
}

}  // namespace leasefs::simulation
