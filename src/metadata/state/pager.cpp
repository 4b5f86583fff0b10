#include "metadata/state/pager.h"

#include <endian.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cstring>

namespace leasefs::metadata {
namespace {

constexpr size_t kCursorKeyCount = 256;

}  // namespace

void append_key_id(std::string& key, uint64_t id) {
  const uint64_t bytes = htobe64(id);
  key.append(reinterpret_cast<const char*>(&bytes), sizeof(bytes));
}

uint64_t parse_key_id(std::string_view key, size_t offset) {
  uint64_t bytes = 0;
  if (key.size() < offset + sizeof(bytes)) {
    exit_on_disk_error({ErrorCode::kCorrupt, fmt::format("a key has {} bytes", key.size())});
  }
  std::memcpy(&bytes, key.data() + offset, sizeof(bytes));
  return be64toh(bytes);
}

std::string make_key(KeyKind kind, uint64_t id) {
  std::string key(1, static_cast<char>(kind));
  append_key_id(key, id);
  return key;
}

void exit_on_disk_error(const Error& error) {
  spdlog::critical(
      "cannot use the metadata in data_dir: {}. If that directory is damaged and another "
      "metadata server runs, empty it; this server then copies the metadata",
      error.message);
  spdlog::default_logger()->flush();
  std::_Exit(EXIT_FAILURE);
}

template <typename T>
T Pager::read_with_fallback(absl::FunctionRef<Result<T>(ReadMode)> read,
                            absl::FunctionRef<KeyRange()> describe_read) {
  Result<T> result = read(ReadMode::kCached);
  if (has_error(result, ErrorCode::kWouldBlock)) {
    if (missed_reads_ != nullptr) {
      ++miss_count_;
      missed_reads_->push_back(describe_read());
      return {};
    }
    ++blocking_read_count_;
    result = read(ReadMode::kBlocking);
  }
  if (!result) exit_on_disk_error(result.error());
  return std::move(*result);
}

std::optional<std::string> Pager::read_value(std::string_view key) {
  return read_with_fallback<std::optional<std::string>>(
      [&](ReadMode mode) { return reader_->read_value(key, mode); },
      [&] { return KeyRange{.first_key = std::string(key)}; });
}

std::vector<KeyValue> Pager::read_range(const KeyRange& range) {
  return read_with_fallback<std::vector<KeyValue>>(
      [&](ReadMode mode) { return reader_->read_range(range, mode); }, [&] { return range; });
}

std::vector<KeyRange> Pager::probe_reads(absl::FunctionRef<void()> probe) {
  std::vector<KeyRange> missed_reads;
  LEASEFS_CHECK(std::exchange(missed_reads_, &missed_reads) == nullptr);
  probe();
  missed_reads_ = nullptr;
  return missed_reads;
}

std::string StoredIdCursor::get_key(uint64_t id) const {
  std::string key = prefix_;
  append_key_id(key, id);
  return key.append(suffix_);
}

uint64_t StoredIdCursor::find_next(Pager& pager, uint64_t id) {
  while (id != UINT64_MAX) {
    if (generation_ != pager.saved_generation || id < start_id_ || id >= end_id_) {
      const uint64_t miss_count = pager.get_miss_count();
      const std::vector<KeyValue> pairs =
          pager.read_range({get_key(id + 1), get_key(UINT64_MAX), kCursorKeyCount});
      if (pager.get_miss_count() != miss_count) return 0;
      generation_ = pager.saved_generation;
      start_id_ = id;
      // The page may end among the keys of its last id.
      end_id_ = pairs.size() < kCursorKeyCount ? UINT64_MAX
                                               : parse_key_id(pairs.back().key, prefix_.size()) - 1;
      ids_.clear();
      for (const KeyValue& pair : pairs) {
        if (pair.key.ends_with(suffix_)) ids_.push_back(parse_key_id(pair.key, prefix_.size()));
      }
    }
    if (const auto next = std::ranges::upper_bound(ids_, id); next != ids_.end()) return *next;
    id = end_id_;
  }
  return 0;
}

}  // namespace leasefs::metadata
