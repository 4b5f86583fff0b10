// Serves a registry to Prometheus, and lets the server update its gauges before each collection.
#pragma once

#include <prometheus/collectable.h>
#include <prometheus/metric_family.h>
#include <prometheus/registry.h>

#include <functional>

#include "common/mutex.h"

namespace leasefs::cli {

class MetricsCollector : public prometheus::Collectable {
 public:
  prometheus::Registry& get_registry() { return registry_; }

  // `update` runs on the HTTP threads, and may be empty. Waits for a running call of the last one.
  void set_update(std::function<void()> update) {
    const MutexLock lock(mutex_);
    update_ = std::move(update);
  }

  std::vector<prometheus::MetricFamily> Collect() const override {
    const MutexLock lock(mutex_);
    if (update_) update_();
    return registry_.Collect();
  }

 private:
  prometheus::Registry registry_;
  mutable Mutex mutex_;
  std::function<void()> update_ ABSL_GUARDED_BY(mutex_);
};

}  // namespace leasefs::cli
