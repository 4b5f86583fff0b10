// The ids of the files that one data server stores. With a Pager, it holds only the changes.
#pragma once

#include "metadata/state/file_id_set.h"
#include "metadata/state/pager.h"

namespace leasefs::metadata {

class ServerFileSet final : public FileIdSource {
 public:
  void set_membership(FileId id, bool is_member) {
    changed_.added.set_membership(id, is_member);
    if (pager_ != nullptr) changed_.removed.set_membership(id, !is_member);
  }
  [[nodiscard]] FileId find_next(FileId id) const override;

  // As in EntryTable.
  void attach_pager(Pager& pager, ServerId server_id);
  void encode_changes(BatchEncoder& batch) const;
  void start_generation() { saving_ = std::exchange(changed_, {}); }
  void finish_saving() { saving_ = {}; }

 private:
  struct Changes {
    FileIdSet added;
    FileIdSet removed;
  };

  Changes changed_;
  Changes saving_;
  Pager* pager_ = nullptr;
  mutable StoredIdCursor cursor_;
};

}  // namespace leasefs::metadata
