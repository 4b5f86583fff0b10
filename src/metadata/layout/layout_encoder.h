// Builds the pb::Layout of a reply, with a fresh ticket.
#pragma once

#include "metadata/layout/grace.h"
#include "metadata/layout/recalls.h"
#include "metadata/layout/stamp_leases.h"
#include "metadata/layout/view_leases.h"
#include "protocol/layout.pb.h"

namespace leasefs::metadata {

class LayoutEncoder {
 public:
  LayoutEncoder(Term& term, const Sessions& sessions, Recalls& recalls, const Grace& grace,
                StampLeases& stamp_leases);

  // The view leases that encode_layout() grants.
  ViewLeases& get_view_leases() { return view_leases_; }

  // Sets everything but the placement and the view.
  void encode_state(const Layout& layout, pb::Layout& message);
  // Adds the result of encode_state() to `lease` in serialized form, so only the receiver sees it
  // in layouts().
  size_t append_state(const Layout& layout, pb::Lease& lease);
  // Also adds the view with its lease, and the placement unless `known_epoch` is the current one.
  // Both are in serialized form.
  void encode_layout(const Layout& layout, uint64_t known_epoch, pb::Layout& message);
  // The same without a view lease.
  void encode_unleased_layout(const Layout& layout, uint64_t known_epoch, pb::Layout& message);

  // Returns a reply whose `layout` is the current state of one of the caller's layouts.
  template <typename Reply>
  Result<Reply> make_layout_reply(const Caller& caller, LayoutId layout_id, uint64_t known_epoch) {
    ASSIGN_OR_RETURN(const Layout* layout, sessions_.get_own_layout(caller, layout_id));
    Reply reply;
    encode_layout(*layout, known_epoch, *reply.mutable_layout());
    return reply;
  }

 private:
  // The serialized parts that the replies to all holders of a file have in common.
  struct SharedParts {
    std::string placement;  // Empty until it is needed.
    std::string view;
    std::optional<uint64_t> view_change_count;
  };

  // Sets `state_`.
  void build_state(const Layout& layout);

  Term& term_;
  const Sessions& sessions_;
  const Recalls& recalls_;
  const Grace& grace_;
  StampLeases& stamp_leases_;
  ViewLeases& view_leases_;
  // Reused, so that RENEW does not allocate for each layout. Both messages hold `segments_`.
  pb::Ticket ticket_;
  pb::Layout state_;
  SegmentSet segments_;
  // Of files with several layouts.
  absl::flat_hash_map<FileId, SharedParts> shared_parts_;
};

}  // namespace leasefs::metadata
