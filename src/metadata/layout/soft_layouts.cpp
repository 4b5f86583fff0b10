#include "metadata/layout/soft_layouts.h"

#include "protocol/open_request.h"

namespace leasefs::metadata {
namespace {

// An id consists of kSoftLayoutBit, the term and a counter.
constexpr int kCounterBitCount = 38;

}  // namespace

size_t SoftLayouts::count_client_layouts(ClientId client_id) const {
  const auto* ids = find_value(by_client_, client_id);
  return ids == nullptr ? 0 : ids->size();
}

bool SoftLayouts::has_layout(FileId file_id, ClientId client_id) const {
  return by_file_.lower_bound({file_id, client_id, 0}) !=
         by_file_.lower_bound({file_id, client_id + 1, 0});
}

bool SoftLayouts::has_file_layout(FileId file_id) const {
  const auto position = by_file_.lower_bound({file_id, 0, 0});
  return position != by_file_.end() && std::get<0>(*position) == file_id;
}

std::vector<const Layout*> SoftLayouts::list_file_layouts(FileId file_id) const {
  std::vector<const Layout*> layouts;
  for (auto position = by_file_.lower_bound({file_id, 0, 0});
       position != by_file_.end() && std::get<0>(*position) == file_id; ++position) {
    layouts.push_back(&layouts_.at(std::get<2>(*position)));
  }
  return layouts;
}

std::vector<const Layout*> SoftLayouts::list_client_layouts(ClientId client_id) const {
  std::vector<const Layout*> layouts;
  if (const auto* ids = find_value(by_client_, client_id)) {
    for (const LayoutId id : *ids) layouts.push_back(&layouts_.at(id));
  }
  return layouts;
}

const Layout* SoftLayouts::create_layout(FileId file_id, ClientId client_id) {
  if (created_count_ >> kCounterBitCount != 0 || term_ >= kSoftLayoutBit >> kCounterBitCount) {
    return nullptr;
  }
  return &add_layout(kSoftLayoutBit | term_ << kCounterBitCount | created_count_++, file_id,
                     client_id);
}

const Layout& SoftLayouts::add_layout(LayoutId id, FileId file_id, ClientId client_id) {
  Layout& layout =
      layouts_[id] = {.id = id, .file_id = file_id, .client_id = client_id, .may_read = true};
  layout.segments.raise_iomode(kWholeFile, pb::IOMODE_READ);
  by_file_.emplace(file_id, client_id, id);
  by_client_[client_id].insert(id);
  return layout;
}

bool SoftLayouts::remove_layout(LayoutId id) {
  const auto node = layouts_.extract(id);
  if (!node) return false;
  const Layout& layout = node.mapped();
  by_file_.erase({layout.file_id, layout.client_id, id});
  const auto client = by_client_.find(layout.client_id);
  client->second.erase(id);
  if (client->second.empty()) by_client_.erase(client);
  if (removal_observer_) removal_observer_(layout.file_id, id);
  return true;
}

void SoftLayouts::move_to_record(const Layout& layout, stored::Record& record) {
  stored::Layout& message = *record.add_mutations()->mutable_add_layout();
  message.set_layout_id(layout.id);
  message.set_file_id(layout.file_id);
  message.set_client_id(layout.client_id);
  message.set_may_read(true);
  layout.segments.encode_segments(*message.mutable_segments());
  const bool was_unused = is_unused(layout.id);
  remove_layout(layout.id);
  if (was_unused) mark_unused(message.layout_id());
}

}  // namespace leasefs::metadata
