// Copies drained records into their batches on worker threads, and then releases the rings.
#pragma once

#include <list>
#include <shared_mutex>

#include "client/staging/staging_buffer.h"
#include "client/write/payload_slice.h"

namespace leasefs::client {

class DrainCopier {
 public:
  struct RingRelease {
    std::shared_ptr<StagingBuffer> buffer;
    uint64_t position = 0;
  };

  explicit DrainCopier(Runtime& runtime) : runtime_(runtime), released_(runtime) {}
  DrainCopier(const DrainCopier&) = delete;
  DrainCopier& operator=(const DrainCopier&) = delete;
  // Waits for the copies that are running, and drops the others.
  ~DrainCopier();

  // Applies `releases` once `slices` and those of all earlier calls are filled.
  void start_copies(std::vector<PayloadSlice> slices, std::vector<RingRelease> releases);
  internal::WaitAwaiter wait_for_release() { return released_.wait(); }

 private:
  struct Drain {
    std::vector<PayloadSlice> slices;
    std::vector<RingRelease> releases;
    size_t running_count = 0;
  };
  // Outlives the DrainCopier in its jobs.
  struct Cancellation {
    std::shared_mutex mutex;
    bool is_cancelled = false;
  };

  void release_finished_drains();

  Runtime& runtime_;
  std::list<Drain> drains_;
  std::shared_ptr<Cancellation> cancellation_;
  Condition released_;
};

}  // namespace leasefs::client
