#include "metadata/state/server_file_set.h"

namespace leasefs::metadata {

FileId ServerFileSet::find_next(FileId id) const {
  if (pager_ == nullptr) return changed_.added.find_next(id);
  while (true) {
    id = select_lower_id(select_lower_id(changed_.added.find_next(id), saving_.added.find_next(id)),
                         cursor_.find_next(*pager_, id));
    if (id == 0 || changed_.added.contains(id)) return id;
    if (!changed_.removed.contains(id) && !saving_.removed.contains(id)) return id;
  }
}

void ServerFileSet::attach_pager(Pager& pager, ServerId server_id) {
  pager_ = &pager;
  cursor_ = {make_key(KeyKind::kServerFile, server_id), ""};
}

void ServerFileSet::encode_changes(BatchEncoder& batch) const {
  changed_.added.visit_ids([&](FileId id) { batch.add_change(cursor_.get_key(id), ""); });
  changed_.removed.visit_ids(
      [&](FileId id) { batch.add_change(cursor_.get_key(id), std::nullopt); });
}

}  // namespace leasefs::metadata
