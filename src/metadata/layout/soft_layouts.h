// The read-only layouts that have no journal record. See journal/soft-layouts.md.
#pragma once

#include <functional>
#include <map>

#include "metadata/state/state.h"

namespace leasefs::metadata {

// A soft layout permits reading the whole file, and its file has a name or is retained. It keeps
// its id when it moves into the journal.
class SoftLayouts {
 public:
  explicit SoftLayouts(uint64_t term) : term_(term) {}

  [[nodiscard]] size_t get_count() const { return layouts_.size(); }
  [[nodiscard]] const Layout* find_layout(LayoutId id) const { return find_value(layouts_, id); }
  [[nodiscard]] size_t count_client_layouts(ClientId client_id) const;
  [[nodiscard]] bool has_layout(FileId file_id, ClientId client_id) const;
  [[nodiscard]] bool has_file_layout(FileId file_id) const;
  [[nodiscard]] std::vector<const Layout*> list_file_layouts(FileId file_id) const;
  [[nodiscard]] std::vector<const Layout*> list_client_layouts(ClientId client_id) const;

  // Returns null if the ids of this term are exhausted.
  const Layout* create_layout(FileId file_id, ClientId client_id);
  const Layout& add_layout(LayoutId id, FileId file_id, ClientId client_id);
  // Returns false if `id` is not a soft layout.
  bool remove_layout(LayoutId id);
  // Removes the layout, and adds its journaled form to `record`.
  void move_to_record(const Layout& layout, stored::Record& record);
  // Neither the open nor the close of such a layout is a use of its file; see AccessTimes. The mark
  // lasts for this term, also in the journal.
  void mark_unused(LayoutId id) { unused_ids_.insert(id); }
  [[nodiscard]] bool is_unused(LayoutId id) const { return unused_ids_.contains(id); }
  // Returns false if the layout had no mark.
  bool remove_unused_mark(LayoutId id) { return unused_ids_.erase(id) > 0; }
  // `observer` is called for each removed layout.
  void set_removal_observer(std::function<void(FileId, LayoutId)> observer) {
    removal_observer_ = std::move(observer);
  }

 private:
  const uint64_t term_;
  uint64_t created_count_ = 0;
  std::map<LayoutId, Layout> layouts_;
  absl::btree_set<std::tuple<FileId, ClientId, LayoutId>> by_file_;
  absl::flat_hash_map<ClientId, absl::btree_set<LayoutId>> by_client_;
  absl::btree_set<LayoutId> unused_ids_;
  std::function<void(FileId, LayoutId)> removal_observer_;
};

}  // namespace leasefs::metadata
