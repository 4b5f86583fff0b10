// Tells the answers of a client's caches from those of the servers.
#pragma once

#include "protocol/data.pb.h"
#include "protocol/layout.pb.h"
#include "protocol/namespace.pb.h"
#include "simulation/checkers/frame_monitor.h"

namespace leasefs::simulation {

// Counts the requests for names, attributes, layouts, views and bytes.
class UncachedCallCounter {
 public:
  explicit UncachedCallCounter(FrameMonitor& monitor) {
    observe_methods<pb::Stat, pb::StatPath, pb::Open, pb::LayoutGet, pb::SyncRead, pb::Read,
                    pb::ReadDirectory, pb::GetExtendedAttributes, pb::LayoutCommit,
                    pb::LayoutReturn, pb::FinishRead>(monitor);
  }

  [[nodiscard]] size_t get_count() const { return *count_; }

 private:
  template <typename... Methods>
  void observe_methods(FrameMonitor& monitor) {
    const auto count_request = [count = count_](const auto&, const auto&) { ++*count; };
    (monitor.observe_requests<Methods>(count_request), ...);
  }

  // The observers outlive this object.
  std::shared_ptr<size_t> count_ = std::make_shared<size_t>();
};

}  // namespace leasefs::simulation
