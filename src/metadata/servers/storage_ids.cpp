#include "metadata/servers/storage_ids.h"

#include <algorithm>

namespace leasefs::metadata {
namespace {

template <typename Entry>
void translate_entries(const State& state, google::protobuf::RepeatedPtrField<Entry>& entries) {
  int kept_count = 0;
  for (int index = 0; index < entries.size(); ++index) {
    const File* file = state.find_stored_file(entries[index].file_id());
    if (file == nullptr) continue;
    entries[index].set_file_id(file->id);
    entries.SwapElements(kept_count++, index);
  }
  entries.DeleteSubrange(kept_count, entries.size() - kept_count);
}

}  // namespace

void translate_storage_ids(const State& state, pb::Heartbeat::Request& request) {
  if (state.file_ids_by_storage_id.empty()) return;
  translate_entries(state, *request.mutable_reports());
  pb::SpaceReport& space = *request.mutable_space();
  translate_entries(state, *space.mutable_resized_replicas());
  auto& limits = *space.mutable_file_limits();
  translate_entries(state, limits);
  std::sort(limits.begin(), limits.end(),
            [](const auto& left, const auto& right) { return left.file_id() < right.file_id(); });
}

}  // namespace leasefs::metadata
