// An ordered map from ids to large objects. With millions of entries a lookup in std::map misses
// the cache at most levels, and a hash table would stop the server while it grows. It has no
// iterators, because a pass over all objects must be able to pause.
//
// With a Pager, it holds only the changed objects and a cache. Every access through a non-const map
// counts as a change. A reference is valid until the object is erased, or evict_objects() is
// called.
#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "metadata/state/pager.h"

namespace leasefs::metadata {

// Defined in object_codec.cpp for each stored type.
template <typename T>
struct ObjectCodec {
  static char get_key_suffix();
  static std::string encode_object(const T& object);
  static Result<T> decode_object(const State& state, uint64_t id, const std::string& bytes);
};

template <typename T>
class IdMap {
 public:
  using mapped_type = T;

  [[nodiscard]] size_t size() const { return size_; }
  [[nodiscard]] bool contains(uint64_t id) const { return find_object(id) != nullptr; }
  [[nodiscard]] const T& at(uint64_t id) const { return require_object(find_object(id)); }
  T& at(uint64_t id) { return require_object(find_object(id)); }
  // Both return null for an unknown `id`.
  [[nodiscard]] const T* find_object(uint64_t id) const {
    const Slot* slot = load_slot(id);
    return slot != nullptr ? slot->object.get() : nullptr;
  }
  T* find_object(uint64_t id) {
    Slot* slot = load_slot(id);
    if (slot == nullptr || slot->object == nullptr) return nullptr;
    mark_changed(id, *slot);
    return slot->object.get();
  }
  // Returns the lowest id above `id`, or 0. The map may change between calls.
  [[nodiscard]] uint64_t find_next(uint64_t id) const {
    while (true) {
      const uint64_t stored_id = pager_ != nullptr ? cursor_.find_next(*pager_, id) : 0;
      const auto next = slots_.upper_bound(id);
      if (next == slots_.end() || (stored_id != 0 && stored_id < next->first)) return stored_id;
      if (next->second.object != nullptr) return next->first;
      id = next->first;
    }
  }

  // `id` must be new.
  T& emplace(uint64_t id, T value) {
    Slot& slot = slots_.try_emplace(slots_.end(), id)->second;
    slot.object = std::make_unique<T>(std::move(value));
    mark_changed(id, slot);
    ++size_;
    return *slot.object;
  }
  // `id` must exist.
  void erase(uint64_t id) {
    --size_;
    if (pager_ == nullptr) {
      slots_.erase(id);
      return;
    }
    Slot& slot = slots_[id];
    slot.object.reset();
    mark_changed(id, slot);
  }

  // The present objects become changes of an empty disk.
  void attach_pager(Pager& pager) {
    pager_ = &pager;
    cursor_ = {{static_cast<char>(KeyKind::kObject)}, {ObjectCodec<T>::get_key_suffix()}};
    for (auto& [id, slot] : slots_) mark_changed(id, slot);
  }
  // Replaces the present objects with the `size` ones on the disk, whose ids are below `end_id`.
  void adopt_stored_objects(size_t size, uint64_t end_id) {
    slots_.clear();
    changed_ids_.clear();
    size_ = size;
    stored_end_id_ = end_id;
  }
  // Exceeds every id that the disk has, also during the next checkpoint.
  [[nodiscard]] uint64_t get_end_id() const {
    return std::max(stored_end_id_, slots_.empty() ? 0 : slots_.rbegin()->first + 1);
  }
  void encode_changes(BatchEncoder& batch) const {
    std::vector<uint64_t> ids = changed_ids_;
    std::ranges::sort(ids);
    for (const uint64_t id : ids) {
      if (const auto& object = slots_.at(id).object) {
        batch.add_change(cursor_.get_key(id), ObjectCodec<T>::encode_object(*object));
      } else {
        batch.add_change(cursor_.get_key(id), std::nullopt);
      }
    }
  }
  void start_generation() {
    changed_ids_.clear();
    stored_end_id_ = get_end_id();
  }

  [[nodiscard]] size_t get_cached_count() const { return slots_.size(); }
  // Visits up to `visit_count` objects while more than `max_count` are in memory, and drops those
  // that are saved, not pinned, and unused since their last visit.
  void evict_objects(size_t max_count, size_t visit_count,
                     absl::FunctionRef<bool(uint64_t id)> is_pinned) {
    for (visit_count = std::min(visit_count, slots_.size());
         visit_count > 0 && slots_.size() > max_count; --visit_count) {
      auto next = slots_.upper_bound(last_visited_id_);
      if (next == slots_.end()) next = slots_.begin();
      last_visited_id_ = next->first;
      const bool is_needed = std::exchange(next->second.is_recent, false) ||
                             next->second.generation > pager_->saved_generation;
      // `is_pinned` may invalidate `next`.
      if (!is_pinned(last_visited_id_) && !is_needed) slots_.erase(last_visited_id_);
    }
  }
  // Like find_object(), but reads nothing, and does not count as a use.
  [[nodiscard]] const T* find_cached_object(uint64_t id) const {
    const auto position = slots_.find(id);
    return position != slots_.end() ? position->second.object.get() : nullptr;
  }

 private:
  struct Slot {
    std::unique_ptr<T> object;  // Null if it has been erased.
    uint32_t generation = 0;    // Of its last change.
    bool is_recent = false;
  };

  template <typename Object>
  static Object& require_object(Object* object) {
    LEASEFS_CHECK(object != nullptr);
    return *object;
  }

  void mark_changed(uint64_t id, Slot& slot) {
    if (pager_ == nullptr || slot.generation == pager_->generation) return;
    slot.generation = pager_->generation;
    changed_ids_.push_back(id);
  }

  Slot* load_slot(uint64_t id) const {
    if (const auto position = slots_.find(id); position != slots_.end()) {
      if (pager_ != nullptr) position->second.is_recent = true;
      return &position->second;
    }
    if (pager_ == nullptr || id == 0 || id >= stored_end_id_) return nullptr;
    const std::optional<std::string> bytes = pager_->read_value(cursor_.get_key(id));
    if (!bytes) return nullptr;
    Result<T> object = ObjectCodec<T>::decode_object(*pager_->state, id, *bytes);
    if (!object) exit_on_disk_error(object.error());
    Slot& slot = slots_[id];
    slot.object = std::make_unique<T>(std::move(*object));
    slot.is_recent = true;
    return &slot;
  }

  mutable absl::btree_map<uint64_t, Slot> slots_;
  size_t size_ = 0;
  Pager* pager_ = nullptr;
  mutable StoredIdCursor cursor_;
  std::vector<uint64_t> changed_ids_;  // In the present generation.
  uint64_t stored_end_id_ = 0;
  uint64_t last_visited_id_ = 0;
};

}  // namespace leasefs::metadata
