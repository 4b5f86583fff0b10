// Grants and reclaims soft layouts, and keeps their files from being deleted.
#pragma once

#include "metadata/layout/grace.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

// Soft and journaled ones per client, so that one RENEW reply holds them all.
inline constexpr size_t kMaxLayoutCount = 65'536;

size_t count_layouts(const Term& term, const Client& client);
// Returns null if the open needs a journaled layout. The caller has checked the read permission.
// It may journal the access time, for which the reply must wait.
const Layout* grant_soft_layout(Term& term, const Inode& inode, ClientId client_id,
                                bool keeps_access_time = false);
// Restores the soft layouts of earlier terms. Call it before grace releases `client`.
void reclaim_soft_layouts(Term& term, const Client& client, const pb::Connect::Request& request);
// Moves `layout_id` into the journal if it is a soft layout, which invalidates pointers to it.
void journal_soft_layout(Term& term, LayoutId layout_id);

// Before a file loses its last name, moves its soft layouts into the journal. After a failover some
// are unknown, so it also retains the file while Grace::has_unknown_readers().
class UnlinkedFileGuard {
 public:
  UnlinkedFileGuard(Term& term, const Grace& grace);

 private:
  void prepare_record(const stored::Record& record);
  Task<> release_after_grace();

  Term& term_;
  const Grace& grace_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
