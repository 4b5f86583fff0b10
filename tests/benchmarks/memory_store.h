// A journal store for one metadata server, in place of etcd.
#pragma once

#include "journal/store.h"

namespace leasefs::benchmarks {

// It discards the entries, so it serves neither a standby nor a second term.
class MemoryStore : public journal::Store {
 public:
  explicit MemoryStore(Runtime& runtime) : runtime_(runtime) {}

  Future<Result<bool>> append_entry(uint64_t /*index*/, std::string entry) override {
    appended_bytes_ += entry.size();
    return complete_after<Result<bool>>(kAppendLatency, true);
  }
  Future<Result<std::vector<std::string>>> read_entries(uint64_t /*first_index*/,
                                                        Duration wait) override {
    return complete_after<Result<std::vector<std::string>>>(wait, {});
  }
  Future<Status> save_snapshot(journal::Snapshot /*snapshot*/) override {
    return complete_after<Status>(kAppendLatency, {});
  }
  Future<Result<journal::Snapshot>> load_snapshot() override {
    return complete_after<Result<journal::Snapshot>>(0s, {});
  }

  [[nodiscard]] uint64_t get_appended_bytes() const { return appended_bytes_; }

 private:
  static constexpr Duration kAppendLatency = 3ms;

  template <typename T>
  Future<T> complete_after(Duration delay, T value) {
    const Promise<T> promise(runtime_);
    runtime_.schedule_timer(
        delay, [promise, value = std::move(value)] { promise.set_value(value); },
        TimerPriority::kHigh);
    return promise.get_future();
  }

  Runtime& runtime_;
  uint64_t appended_bytes_ = 0;
};

}  // namespace leasefs::benchmarks
