// A preallocated file of a data directory that holds one serialized message. It has two slots that
// are overwritten in place and in turn, so a save needs no free space, and a torn write leaves the
// previous message. See journal/bugs/unsaved-write-notice.md.
#pragma once

#include <optional>

#include "data/disk/storage.h"

namespace leasefs::data {

// Calls must not overlap, and must all pass the same `storage`.
class ReservedMessageFile {
 public:
  static constexpr size_t kSlotSize = 64 * kKiB;
  static constexpr size_t kFileSize = 2 * kSlotSize;

  explicit ReservedMessageFile(std::string name) : name_(std::move(name)) {}

  // Returns the latest intact message, or an empty string if there is none.
  Task<Result<std::string>> load_message(Storage& storage);
  [[nodiscard]] bool is_loaded() const { return is_loaded_; }
  // Creates the file if load_message() has found none and the disk has space beyond its reserve.
  // For some seconds after a failure, it does nothing.
  Task<> allocate_file(Storage& storage);
  // Writes nothing if the file already holds `content`. A missing file holds the empty string.
  Task<Status> save_message(Storage& storage, std::string content);

 private:
  std::string name_;
  bool is_loaded_ = false;
  bool is_allocated_ = false;
  std::optional<LocalTime> allocation_retry_time_;
  uint64_t sequence_number_ = 0;  // Of the latest durable message, which is in that slot modulo 2.
  std::optional<std::string> content_;  // Unset if unknown.
};

}  // namespace leasefs::data
