// The space grants under one lease, for the messages that concern all of them or name one by id.
#pragma once

#include <absl/container/btree_map.h>

#include "protocol/layout.pb.h"
#include "protocol/limits.h"

namespace leasefs::client {

class SpaceGrant;

class SpaceGrantTable {
 public:
  void add_grant(LayoutId layout_id, SpaceGrant& grant) { grants_[layout_id] = &grant; }
  void remove_grant(LayoutId layout_id) { grants_.erase(layout_id); }
  // The term of the last CONNECT.
  [[nodiscard]] uint64_t get_term() const { return term_; }
  // Counts the requests of write calls that got much less than they desired.
  void record_shortage() { ++shortage_count_; }
  [[nodiscard]] uint64_t get_shortage_count() const { return shortage_count_; }

  void add_reclaims(uint64_t term, pb::Connect::Request& request);
  // Sets max_stored_bytes if `request` closes a layout whose writes are all durable.
  void add_stored_bytes(pb::LayoutCommit::Request& request) const;
  void handle_recall(const pb::SpaceRecall::Request& recall) const;

 private:
  absl::btree_map<LayoutId, SpaceGrant*> grants_;
  uint64_t term_ = 0;
  uint64_t shortage_count_ = 0;
};

}  // namespace leasefs::client
