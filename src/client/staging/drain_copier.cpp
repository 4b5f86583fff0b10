#include "client/staging/drain_copier.h"

#include <mutex>

namespace leasefs::client {

DrainCopier::~DrainCopier() {
  if (!cancellation_) return;
  const std::unique_lock lock(cancellation_->mutex);
  cancellation_->is_cancelled = true;
}

void DrainCopier::start_copies(std::vector<PayloadSlice> slices,
                               std::vector<RingRelease> releases) {
  if (!cancellation_) cancellation_ = std::make_shared<Cancellation>();
  Drain& drain = drains_.emplace_back(Drain{std::move(slices), std::move(releases)});
  for (PayloadSlice& slice : drain.slices) {
    if (slice.get_size() < kMinParallelBytes) {
      slice.run_copies();
      slice.finish_copies();
      continue;
    }
    ++drain.running_count;
    runtime_.post_background(
        [cancellation = cancellation_, &slice] {
          const std::shared_lock lock(cancellation->mutex);
          if (!cancellation->is_cancelled) slice.run_copies();
        },
        [this, cancellation = cancellation_, &slice, &drain] {
          if (cancellation->is_cancelled) return;
          slice.finish_copies();
          --drain.running_count;
          release_finished_drains();
        });
  }
  release_finished_drains();
}

void DrainCopier::release_finished_drains() {
  for (; !drains_.empty() && drains_.front().running_count == 0; drains_.pop_front()) {
    for (const auto& [buffer, position] : drains_.front().releases) {
      buffer->release_records(position);
    }
    released_.notify_all();
  }
}

}  // namespace leasefs::client
