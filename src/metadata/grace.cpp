#include "metadata/grace.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {

Grace::Grace(Term& term) : term_(term), file_released_(term.runtime) {
  for (const auto& [client_id, client] : term.state.clients) {
    if (!client.identity.is_expired()) unreclaimed_client_ids_.insert(client_id);
  }
  for (FileId file_id : term.state.written_file_ids) {
    const auto& writer_ids = term.state.files.at(file_id).writer_ids;
    unreclaimed_writers_[file_id].insert(writer_ids.begin(), writer_ids.end());
  }
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      release_layout(removed.file_id, removed.layout_id);
    }
  });
}

void Grace::release_client(const Client& client) {
  if (unreclaimed_client_ids_.erase(client.identity.client_id()) == 0) return;
  for (LayoutId layout_id : client.layout_ids) {
    release_layout(term_.state.layouts.at(layout_id).file_id, layout_id);
  }
  if (unreclaimed_client_ids_.empty()) {
    duration_ = term_.get_age();
    spdlog::info("grace has ended after {:.3f} s", convert_to_seconds(duration_));
  }
}

Task<> Grace::wait_until_may_stamp(FileId file_id) {
  while (!may_stamp(file_id)) co_await file_released_.wait(file_id);
}

void Grace::release_layout(FileId file_id, LayoutId layout_id) {
  auto* writer_ids = find_value(unreclaimed_writers_, file_id);
  if (writer_ids == nullptr) return;
  writer_ids->erase(layout_id);
  if (!writer_ids->empty()) return;
  unreclaimed_writers_.erase(file_id);
  file_released_.notify_key(file_id);
}

}  // namespace leasefs::metadata
