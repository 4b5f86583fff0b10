#include "metadata/state/change_history.h"

#include "metadata/state/state.h"

namespace leasefs::metadata {

void ChangeHistory::add_change(ClientId changing_client_id, ClusterTime change_time) {
  if (changing_client_id != client_id) other_client_time = time;
  client_id = changing_client_id;
  time = change_time;
}

stored::ChangeHistory ChangeHistory::encode() const {
  stored::ChangeHistory message;
  message.set_client_id(client_id);
  message.set_time(time);
  message.set_other_client_time(other_client_time);
  return message;
}

FileId find_modified_inode(const State& state, const stored::Mutation& mutation) {
  switch (mutation.kind_case()) {
    case stored::Mutation::kAddEntry:
      return mutation.add_entry().file_id();
    case stored::Mutation::kAddLayout: {
      // A reopen after an eviction has a first_layout_id, and is no new writer.
      const stored::Layout& layout = mutation.add_layout();
      return layout.may_write() && layout.first_layout_id() == 0 ? layout.file_id() : 0;
    }
    case stored::Mutation::kCommit: {
      // With a report_id it only records which bytes are lost.
      const Layout* layout = state.find_layout(mutation.commit().layout_id());
      return layout != nullptr && mutation.commit().report_id() == 0 ? layout->file_id : 0;
    }
    case stored::Mutation::kSetSize:
      return mutation.set_size().file_id();
    case stored::Mutation::kSetAttributes:
      return mutation.set_attributes().file_id();
    case stored::Mutation::kSetExtendedAttribute:
      return mutation.set_extended_attribute().file_id();
    case stored::Mutation::kSetTrashRetention:
      return mutation.set_trash_retention().directory_id();
    default:
      return 0;
  }
}

HistoryUpdate::HistoryUpdate(State& state, const stored::Record& record)
    : state_(state), record_(record) {
  if (record.time() == 0) return;
  for (const stored::Mutation& mutation : record.mutations()) {
    if (mutation.has_add_outcome()) client_id_ = mutation.add_outcome().client_id();
    const FileId file_id = find_modified_inode(state, mutation);
    if (file_id == 0) continue;
    file_ids_.push_back(file_id);
    if (mutation.has_commit())
      client_id_ = state.find_layout(mutation.commit().layout_id())->client_id;
  }
}

void HistoryUpdate::update_state() const {
  for (const FileId file_id : file_ids_) {
    if (Inode* inode = find_value(state_.inodes, file_id)) {
      inode->changes.add_change(client_id_, record_.time());
    }
  }
  for (const stored::Mutation& mutation : record_.mutations()) {
    if (mutation.create_inode().has_changes()) {
      const stored::ChangeHistory& changes = mutation.create_inode().changes();
      if (Inode* inode =
              find_value(state_.inodes, mutation.create_inode().attributes().file_id())) {
        inode->changes = {changes.client_id(), changes.time(), changes.other_client_time()};
      }
    } else if (const auto& silence = mutation.set_client_silence(); silence.silence_time() != 0) {
      if (Client* client = find_value(state_.clients, silence.client_id())) {
        client->identity.set_last_silence_time(silence.silence_time());
      }
    }
  }
}

}  // namespace leasefs::metadata
