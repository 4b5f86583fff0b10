// The memory budget for a Session's unacknowledged writes, and the policy for partial batches.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <list>

#include "client/links/send_window.h"
#include "protocol/limits.h"

namespace leasefs::client {

// A partial batch is sealed when it has reached a short age and sealed batches do not fill half of
// the send window, or when it is the oldest and partial batches hold half of the budget. The other
// half is then in flight, so waiters make progress.
class WriteBuffer {
 public:
  // The memory of one batch, which is partial until mark_sealed().
  class Reservation {
   public:
    // `seal` must call mark_sealed() or destroy the Reservation. The batch is split among
    // `data_shard_count` servers.
    Reservation(WriteBuffer& buffer, Callback seal, uint32_t data_shard_count = 1);
    Reservation(const Reservation&) = delete;
    Reservation& operator=(const Reservation&) = delete;
    ~Reservation();

    // Only before mark_sealed().
    void add_bytes(uint64_t byte_count);
    void mark_sealed();
    // Only after mark_sealed(). See SendWindow::add_straggler().
    void mark_straggling();
    // Only after mark_sealed(). From then on, the batch delays only the files with stalled batches.
    void mark_stalled(FileId file_id);

   private:
    friend class WriteBuffer;

    WriteBuffer& buffer_;
    Callback seal_;
    LocalTime creation_time_;
    uint64_t tiny_size_;  // See has_many_tiny_batches().
    uint64_t byte_count_ = 0;
    bool is_straggling_ = false;
    FileId stalled_file_id_ = 0;
    std::optional<std::list<Reservation*>::iterator> position_;  // Set while partial.
  };

  WriteBuffer(Runtime& runtime, uint64_t capacity, SendWindow& window)
      : runtime_(runtime), capacity_(capacity), window_(window), room_available_(runtime) {}

  // While this is true, one more block of a batch may be allocated. For a file without stalled
  // batches, those of other files count only as far as they exceed the capacity.
  [[nodiscard]] bool has_room(FileId file_id = 0) const;
  internal::WaitAwaiter wait_for_room(Duration timeout) { return room_available_.wait(timeout); }
  void seal_excess_batches();
  // Seals the partial batches of at least `min_age`, oldest first, up to half of the send window.
  void seal_older_batches(Duration min_age);
  // Call it before each write, with a callback that seals the partial batches of `file_id`. A
  // program that switches files has usually finished the previous one, so that file's callback is
  // invoked. It is also cleared, so a program that alternates between files does not seal at every
  // switch.
  void select_file(FileId file_id, const std::shared_ptr<Callback>& seal_batches);

  // The rings of staging buffers have a budget of their own, half of the capacity. Returns the size
  // for a new one that takes records of `record_size` and is one of `expected_count`, or 0.
  [[nodiscard]] uint64_t select_ring_size(uint64_t record_size, size_t expected_count) const;
  void add_ring(uint64_t size) {
    ring_bytes_ += size;
    ++ring_count_;
  }
  void remove_ring(uint64_t size) {
    ring_bytes_ -= size;
    --ring_count_;
  }

 private:
  [[nodiscard]] uint64_t get_sealed_bytes() const { return used_bytes_ - partial_bytes_; }
  // Tiny batches cost processor time and almost no transfer time, so they are not sealed by age. At
  // the commit they are larger, and are sent in groups. See journal/small-batches.md. The same
  // holds for much larger erasure-coded batches, each of which has a fragment for many servers.
  [[nodiscard]] bool has_many_tiny_batches() const;
  void seal_oldest_batch();
  void handle_age_timer();

  Runtime& runtime_;
  uint64_t capacity_;
  SendWindow& window_;
  uint64_t used_bytes_ = 0;
  uint64_t partial_bytes_ = 0;
  uint64_t stalled_bytes_ = 0;
  absl::flat_hash_map<FileId, size_t> stalled_batch_counts_;
  uint64_t total_tiny_size_ = 0;  // Of the partial batches.
  uint64_t ring_bytes_ = 0;
  size_t ring_count_ = 0;
  std::list<Reservation*> partial_batches_;  // Oldest first.
  FileId selected_file_id_ = 0;
  std::weak_ptr<Callback> seal_selected_file_;
  Condition room_available_;
  std::optional<Timer> age_timer_;
};

}  // namespace leasefs::client
