#include "client/session/space_grant_table.h"

#include "client/write/space_grant.h"

namespace leasefs::client {

void SpaceGrantTable::add_reclaims(uint64_t term, pb::Connect::Request& request) {
  term_ = std::max(term_, term);
  for (const auto& [layout_id, grant] : grants_) {
    grant->encode_reclaim(*request.add_reclaimed_space());
  }
}

void SpaceGrantTable::add_stored_bytes(pb::LayoutCommit::Request& request) const {
  if (!request.close() || request.abort()) return;
  if (const auto found = grants_.find(request.layout_id()); found != grants_.end()) {
    request.set_max_stored_bytes(found->second->get_max_stored_bytes());
  }
}

void SpaceGrantTable::handle_recall(const pb::SpaceRecall::Request& recall) const {
  for (const LayoutId layout_id : recall.layout_ids()) {
    if (const auto found = grants_.find(layout_id); found != grants_.end()) {
      if (recall.needs_no_answer()) {
        found->second->handle_shortage();
      } else {
        found->second->handle_recall(recall.commit_round_time());
      }
    }
  }
}

}  // namespace leasefs::client
