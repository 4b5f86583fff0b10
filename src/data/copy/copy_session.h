// Fetches from one peer what one mirror lacks.
#pragma once

#include "data/copy/copy_target.h"
#include "data/copy/peer_session.h"

namespace leasefs::data {

// Closes the session when it is destroyed.
class CopySession {
 public:
  CopySession(CopyTarget target, rpc::ChannelPointer channel, uint64_t session_id)
      : target_(target), peer_(target.server.runtime, std::move(channel), session_id) {}

  // Copies the peer's uncommitted batches that the store lacks.
  Task<Status> copy_batches();
  // Brings the store to the peer's `summary` and visible extents, and fetches only the bytes that
  // neither the store nor `staged` holds. After a failure, `staged` has those that were fetched.
  Task<Status> copy_committed_state(RecordSummary summary, ExtentIndex& staged);
  // Replaces visible extents whose stored bytes are corrupt, as far as the peer has them.
  Task<Status> repair_extents(StoredExtents extents);

  // True if the peer, which has `summary`, has applied a truncate or a commit that the store lacks.
  // It compares the content, and not the versions.
  Task<Result<bool>> has_later_content(const RecordSummary& summary);

  // True if the peer has refused bytes that it might supply later.
  [[nodiscard]] bool may_have_missed_bytes() const { return may_have_missed_bytes_; }

 private:
  Task<Status> transfer_batches(const PeerSession::BatchTransfer& transfer);
  // Returns every stored extent that might be visible at a later version.
  Task<std::shared_ptr<const ExtentIndex>> collect_local_extents(
      std::shared_ptr<const ExtentIndex> staged);
  // Adds the fetched extents to `fetched`, and those that the peer cannot supply as lost extents.
  Task<Status> fetch_extents(const StoredExtents& extents, ExtentIndex& fetched);
  // Moves the unavailable parts of `extents` to `fetched`. The response has the bytes of the rest.
  Task<Result<rpc::Response<pb::FetchExtents>>> fetch_available_extents(StoredExtents& extents,
                                                                        ExtentIndex& fetched);
  Task<Status> transfer_extents(StoredExtents extents, ExtentIndex& fetched);
  // Adds a page of the peer's extents to `index`, with the bytes of `local` or fetched ones.
  Task<Status> add_extents(StoredExtents page, const ExtentIndex& local, ExtentIndex& index);

  CopyTarget target_;
  PeerSession peer_;
  bool may_have_missed_bytes_ = false;
};

}  // namespace leasefs::data
