// The client side of one copy session: fetches from one peer what one replica lacks.
#pragma once

#include "data/copy/fetch_window.h"
#include "data/copy/peer.pb.h"
#include "data/server_context.h"

namespace leasefs::data {

// Closes the session when it is destroyed.
class CopySession {
 public:
  struct Target {
    DiskContext& server;
    Semaphore& transfer_budget;  // In bytes, shared by all sessions.
    Replica& replica;
    ReplicaStore& store;
  };

  CopySession(Target target, rpc::ChannelPointer channel, uint64_t session_id)
      : target_(target), channel_(std::move(channel)), session_id_(session_id) {}
  CopySession(const CopySession&) = delete;
  ~CopySession();

  // Copies the peer's uncommitted batches that the store lacks.
  Task<Status> copy_batches();
  // Brings the store to the peer's `summary` and visible extents, and fetches only the bytes that
  // neither the store nor `staged` holds. After a failure, `staged` has those that were fetched.
  Task<Status> copy_committed_state(RecordSummary summary, ExtentIndex& staged);
  // Replaces visible extents whose stored bytes are corrupt, as far as the peer has them.
  Task<Status> repair_extents(StoredExtents extents);

  // True if the peer has refused bytes that it might supply later.
  [[nodiscard]] bool may_have_missed_bytes() const { return may_have_missed_bytes_; }

  // Ends a session that was opened and not used.
  static void close_session(rpc::Channel& channel, uint64_t session_id);

 private:
  struct BatchTransfer {
    std::vector<std::pair<uint64_t, pb::ListBatches::Entry>> batches;  // With session indexes.
    uint64_t byte_count = 0;
    uint64_t extent_count = 0;
  };

  template <typename M>
  Future<Result<rpc::Response<M>>> call_source(typename M::Request request);
  // For the requests whose reply has a payload of about `byte_count` bytes.
  template <typename M>
  Task<Result<rpc::Response<M>>> fetch_from_source(typename M::Request request,
                                                   uint64_t byte_count);
  [[nodiscard]] uint64_t get_transfer_size() const;
  void count_copied_bytes(uint64_t byte_count) const;
  // Waits for the rate limit and for memory, and repeats `attempt` while the source defers it.
  Task<Status> run_transfer(uint64_t byte_count, std::function<Task<Status>()> attempt);
  Task<Result<std::vector<BatchTransfer>>> plan_batch_transfers();
  Task<Status> transfer_batches(const BatchTransfer& transfer);
  Task<Status> store_batch(pb::Batch batch, Buffer payload);
  // Returns every stored extent that might be visible at a later version.
  Task<std::shared_ptr<const ExtentIndex>> collect_local_extents(
      std::shared_ptr<const ExtentIndex> staged);
  // Adds the fetched extents to `fetched`, and those that the peer cannot supply as lost extents.
  Task<Status> fetch_extents(const StoredExtents& extents, ExtentIndex& fetched);
  // Moves the unavailable parts of `extents` to `fetched`. The response has the bytes of the rest.
  Task<Result<rpc::Response<pb::FetchExtents>>> fetch_available_extents(StoredExtents& extents,
                                                                        ExtentIndex& fetched);
  Task<Status> transfer_extents(StoredExtents extents, ExtentIndex& fetched);
  Task<Status> assemble_index(const ExtentIndex& local, ExtentIndex& index);

  Target target_;
  rpc::ChannelPointer channel_;
  uint64_t session_id_;
  Status fetch_status_;
  bool may_have_missed_bytes_ = false;
  FetchWindow fetch_window_{target_.server.runtime};
};

}  // namespace leasefs::data
