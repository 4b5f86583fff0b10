// An ordered map of byte strings on a local disk: RocksDB in production, a model in the simulator.
#pragma once

#include <absl/functional/function_ref.h>

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace leasefs::metadata {

enum class ReadMode : uint8_t {
  kBlocking,
  kCached,  // Fails with kWouldBlock in place of reading the disk.
};

struct KeyValue {
  std::string key;
  std::string value;
};

// The keys in [first_key, end_key), up to the pair that reaches either limit.
struct KeyRange {
  std::string first_key;
  std::string end_key;
  size_t max_count = SIZE_MAX;
  size_t max_bytes = SIZE_MAX;
};

// All methods of both interfaces are thread-safe.
class KeyValueReader {
 public:
  virtual ~KeyValueReader() = default;

  virtual Result<std::optional<std::string>> read_value(std::string_view key, ReadMode mode) = 0;
  virtual Result<std::vector<KeyValue>> read_range(const KeyRange& range, ReadMode mode) = 0;
};

class KeyValueStore : public KeyValueReader {
 public:
  // Applies the bytes of a BatchEncoder atomically. A power loss keeps a prefix of all batches,
  // which includes the last one with `should_sync`.
  virtual Status write_batch(std::string_view batch, bool should_sync) = 0;
  // Is atomic and durable.
  virtual Status erase_all() = 0;
  // The result does not show later changes. It must not outlive this object.
  virtual std::shared_ptr<KeyValueReader> open_view() = 0;
  // The bytes that the store has, plus those that its disk has free.
  virtual uint64_t measure_capacity() = 0;
};

// Encodes changes of keys. Two encoded batches can be concatenated.
class BatchEncoder {
 public:
  // No `value` erases the key.
  void add_change(std::string_view key, std::optional<std::string_view> value);
  std::string take_bytes();

 private:
  std::string bytes_;
  std::string last_key_;
};

using ChangeVisitor =
    absl::FunctionRef<bool(std::string_view key, std::optional<std::string_view> value)>;
// Stops early if `visit` returns false. Fails with kCorrupt.
Status decode_batch(std::string_view batch, ChangeVisitor visit);

}  // namespace leasefs::metadata
