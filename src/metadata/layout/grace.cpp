#include "metadata/layout/grace.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {

Grace::Grace(Term& term) : term_(term), file_released_(term.runtime) {
  for (const auto& [client_id, client] : term.state.clients) {
    if (client.identity.is_expired()) continue;
    if (client.is_silent()) {
      unknown_reader_ids_.insert(client_id);
      continue;
    }
    unreclaimed_client_ids_.insert(client_id);
    for (const Layout* layout : term.state.prefetch_layouts(client.layout_ids)) {
      if (layout->is_writer()) ++unreclaimed_writer_counts_[layout->file_id];
    }
  }
  term.add_observer([this](const Effects& effects) {
    for (const Effects::RemovedLayout& removed : effects.removed_layouts) {
      if (removed.was_writer && unreclaimed_client_ids_.contains(removed.client_id)) {
        release_writer(removed.file_id);
      }
    }
  });
}

void Grace::release_client(const Client& client) {
  const ClientId client_id = client.identity.client_id();
  retention_end_time_ = get_retention_end_time();
  unknown_reader_ids_.erase(client_id);
  if (client.identity.is_expired()) deferring_reader_ids_.erase(client_id);
  if (unreclaimed_client_ids_.erase(client_id) == 0) return;
  if (client.is_silent() && !client.identity.is_expired()) unknown_reader_ids_.insert(client_id);
  for (const Layout* layout : term_.state.prefetch_layouts(client.layout_ids)) {
    if (layout->is_writer()) release_writer(layout->file_id);
  }
  if (unreclaimed_client_ids_.empty()) {
    duration_ = term_.get_age();
    spdlog::info("grace has ended after {:.3f} s", convert_to_seconds(duration_));
  }
}

void Grace::forget_silent_readers() {
  if (!unreclaimed_client_ids_.empty() || term_.state.retained_file_ids.empty()) return;
  retention_end_time_ = get_retention_end_time();
  unknown_reader_ids_.clear();
  absl::erase_if(deferring_reader_ids_, [this](ClientId client_id) {
    const Client* client = term_.state.find_client(client_id);
    return client == nullptr || client->is_silent();
  });
}

void Grace::remove_deferring_reader(ClientId client_id) {
  if (!deferring_reader_ids_.contains(client_id)) return;
  if (!term_.state.retained_file_ids.empty()) retention_end_time_ = term_.runtime.get_time();
  deferring_reader_ids_.erase(client_id);
}

Task<> Grace::wait_until_may_stamp(FileId file_id) {
  while (!may_stamp(file_id)) co_await file_released_.wait(file_id);
}

void Grace::release_writer(FileId file_id) {
  if (--unreclaimed_writer_counts_.at(file_id) > 0) return;
  unreclaimed_writer_counts_.erase(file_id);
  file_released_.notify_key(file_id);
}

}  // namespace leasefs::metadata
