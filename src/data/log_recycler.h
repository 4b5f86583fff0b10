// Reuses the disk blocks of removed logs for new logs. On a file system mounted with `discard`,
// freeing a checkpoint takes a third as long as writing it (journal/space-reclamation.md).
#pragma once

#include <map>

#include "common/disk.h"

namespace leasefs::data {

class Storage;

// A spare is a removed log under a temporary name. It gets a log's name only once the blocks from
// which recovery takes a log's identity are durably erased. Its other groups remain until they are
// overwritten; recovery ignores them because they have another identity.
class LogRecycler {
 public:
  static constexpr std::string_view kSparePrefix = "spare-";

  explicit LogRecycler(Storage& storage) : storage_(storage) {}

  // As Storage::remove_file(), but may retain the file as a spare. No task may still read or write
  // the log `name`, which has `size` bytes.
  Task<Status> recycle_log(std::string name, uint64_t size);
  // Renames a spare to `name`. Returns false if none is available.
  Task<bool> claim_spare(std::string name);

 private:
  Task<> retain_spare(uint64_t id, Promise<Status> erasure);
  Task<Status> erase_identity(uint64_t id);
  Task<> remove_spare(uint64_t id);

  Storage& storage_;
  // The outcome of erase_identity() for each unclaimed spare, by id.
  std::map<uint64_t, Future<Status>> spares_;
  uint64_t next_id_ = 0;
  uint64_t claim_count_ = 0;
  TaskScope scope_;
};

}  // namespace leasefs::data
