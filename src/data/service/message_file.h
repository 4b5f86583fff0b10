// Small files of a data directory that hold one serialized message, and are replaced atomically.
#pragma once

#include "data/service/disk_router.h"

namespace leasefs::data {

// Returns an empty string if the file `name` is missing or corrupt.
Task<Result<std::string>> load_message_file(DiskPointer disk, std::string name);
Task<Status> save_message_file(DiskPointer disk, std::string name, std::string content);

}  // namespace leasefs::data
