// Grants the SizePin of one layout, and delays the recall that ends it.
#pragma once

#include "client/session/layout.h"

namespace leasefs::client {

// A pin rests on the same rights as an append: the only-writer status, or an exclusive segment from
// the end of the file on. It also needs the right to write the last page, because a request of its
// RecallHandler would wait for the recall.
class SizePinner {
 public:
  // `get_size` returns the size of the file, with the Session's uncommitted writes.
  SizePinner(Layout& layout, std::function<uint64_t()> get_size)
      : layout_(layout), get_size_(std::move(get_size)), recall_mutex_(layout.get_runtime(), 1) {}

  // See File::pin_size().
  Task<Result<std::shared_ptr<const SizePin>>> pin_size(SizePin::RecallHandler on_recall,
                                                        bool is_optional);
  // Call it directly before LayoutState::begin_release(), with no suspension in between.
  Task<> prepare_release(LayoutRelease release);
  // For a descriptor that closes while others keep the layout. Does nothing unless `pin` is held.
  void abandon_pin(const SizePin* pin) {
    if (pin_ && pin_.get() == pin) std::exchange(pin_, nullptr)->state = SizePin::State::kLost;
  }
  // Call it once the layout has ended.
  void record_layout_end();

 private:
  [[nodiscard]] ByteRange get_last_page() const;
  [[nodiscard]] bool has_rights() const;
  Task<> request_rights(bool is_optional, bool is_repetition);

  Layout& layout_;
  std::function<uint64_t()> get_size_;
  std::shared_ptr<SizePin> pin_;  // Null unless it is held or recalled.
  std::shared_ptr<SizePin> released_pin_;
  SizePin::RecallHandler on_recall_;
  Semaphore recall_mutex_;   // Held while `on_recall_` runs.
  size_t waiter_count_ = 0;  // Of running pin_size() calls.
  Status request_status_;
  LocalTime request_time_;
  Condition request_ended_{layout_.get_runtime()};
  TaskScope request_scope_;
};

}  // namespace leasefs::client
