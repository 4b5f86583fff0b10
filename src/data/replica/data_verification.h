// Reads all file data of a replica that is still needed from the device.
#pragma once

#include "data/replica/replica_store.h"

namespace leasefs::data {

// `pace` is awaited with the size of each transfer before it starts. The store remembers the
// corrupt chunks. Returns the number of transfers that met any.
Task<uint64_t> verify_file_data(Runtime& runtime, ReplicaStore& store,
                                std::function<Task<>(uint64_t)> pace);

}  // namespace leasefs::data
