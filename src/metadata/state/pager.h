// Connects the tables of a State to the checkpoint on the local disk.
//
// A table keeps each change in memory until a checkpoint has stored it, and reads whatever else it
// lacks through this class. So any access is correct, but may wait for the disk. The callers avoid
// that with probe_reads(); see metadata/disk/prefetch.h.
#pragma once

#include "metadata/state/key_value_store.h"

namespace leasefs::metadata {

struct State;

// The first byte of each key. docs/design/metadata-format.md describes the rest.
enum class KeyKind : char {
  kHeader = '0',
  kResidentChunk = '1',
  kEntry = 'e',
  kObject = 'o',
  kServerFile = 's',
};
// Exceeds every key.
inline constexpr const char* kEndKey = "\x7f";

// Ids are big-endian, so that their keys have the same order.
void append_key_id(std::string& key, uint64_t id);
uint64_t parse_key_id(std::string_view key, size_t offset);
std::string make_key(KeyKind kind, uint64_t id);

// Ends the process. An answer without the stored value could delete data, and a restarted server
// recovers from the journal and its last checkpoint.
[[noreturn]] void exit_on_disk_error(const Error& error);

class Pager {
 public:
  Pager(std::shared_ptr<KeyValueReader> reader, const State& state)
      : state(&state), reader_(std::move(reader)) {}

  std::optional<std::string> read_value(std::string_view key);
  std::vector<KeyValue> read_range(const KeyRange& range);

  // Calls `probe`, during which a read that needs the disk finds nothing. Returns those reads; one
  // of a single key has an empty end_key. `probe` must tolerate any missing object.
  std::vector<KeyRange> probe_reads(absl::FunctionRef<void()> probe);
  // If it has changed during a read, the result of that read must not be cached.
  [[nodiscard]] uint64_t get_miss_count() const { return miss_count_; }
  [[nodiscard]] uint64_t get_blocking_read_count() const { return blocking_read_count_; }
  [[nodiscard]] const std::shared_ptr<KeyValueReader>& get_reader() const { return reader_; }

  const State* state;
  uint32_t generation = 1;        // Of the present changes. Each checkpoint starts another.
  uint32_t saved_generation = 0;  // The disk has its changes, and all earlier ones.
  uint64_t stored_end_id = 0;     // Exceeds the id of every directory that the disk may have.

 private:
  template <typename T>
  T read_with_fallback(absl::FunctionRef<Result<T>(ReadMode)> read,
                       absl::FunctionRef<KeyRange()> describe_read);

  std::shared_ptr<KeyValueReader> reader_;
  std::vector<KeyRange>* missed_reads_ = nullptr;  // Set during a probe.
  uint64_t miss_count_ = 0;
  uint64_t blocking_read_count_ = 0;
};

// Finds the ids of the stored keys that consist of `prefix`, an id and `suffix`. It reads ahead.
class StoredIdCursor {
 public:
  StoredIdCursor() = default;
  StoredIdCursor(std::string prefix, std::string suffix)
      : prefix_(std::move(prefix)), suffix_(std::move(suffix)) {}

  [[nodiscard]] std::string get_key(uint64_t id) const;
  // Returns the lowest id above `id`, or 0.
  uint64_t find_next(Pager& pager, uint64_t id);

 private:
  std::string prefix_;
  std::string suffix_;
  // As of `generation_`, `ids_` has all ids in (start_id_, end_id_].
  uint32_t generation_ = 0;
  uint64_t start_id_ = 0;
  uint64_t end_id_ = 0;
  std::vector<uint64_t> ids_;
};

}  // namespace leasefs::metadata
