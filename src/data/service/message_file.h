// Small files of a data directory that hold one serialized message, and are replaced atomically.
#pragma once

#include "data/service/disk_router.h"

namespace leasefs::data {

// Returns whole blocks: a header with checksums, `content` and zeros.
Buffer encode_message(std::string_view content);
// Returns nullopt unless `bytes` start with an intact result of encode_message().
std::optional<std::string> decode_message(std::string_view bytes);
// Creates or replaces the file `name` atomically and durably.
Task<Status> replace_file(Storage& storage, std::string name, Buffer blocks);

// Returns an empty string if the file `name` is missing or corrupt.
Task<Result<std::string>> load_message_file(DiskPointer disk, std::string name);
Task<Status> save_message_file(DiskPointer disk, std::string name, std::string content);

}  // namespace leasefs::data
