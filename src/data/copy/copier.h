// Schedules the copies that complete and repair replicas, and chooses their sources.
#pragma once

#include "data/copy/copy_session.h"
#include "data/copy/shard_copy.h"

namespace leasefs::data {

class Copier {
 public:
  explicit Copier(DiskContext& server);
  ~Copier();

  // Records the addresses of the peers that `update` names, and retries the copies that it may
  // help.
  void update_peers(const pb::FileUpdate& update);
  // The size of the running transfers.
  [[nodiscard]] uint64_t get_backlog_bytes() const { return transfer_budget_.get_used_count(); }

 private:
  struct Peer {
    pb::ServerAddress address;
    rpc::ChannelPointer channel;
  };
  // What survives from one round of a replica to the next.
  struct Job {
    enum class State { kQueued, kQueuedUrgently, kRunning };

    State state = State::kQueued;
    Duration retry_delay{};
    uint64_t epoch = 0;                         // Of the assignment in the last round.
    std::optional<Promise<bool>> retry_signal;  // Ends the retry delay.
    ExtentIndex staged;                         // Fetched into `staged_store` by failed rounds.
    std::weak_ptr<ReplicaStore> staged_store;
    bool has_freed_segments = false;  // Of `staged_store`.
  };
  // A peer's reply to OpenCopy.
  struct Source {
    ServerId server_id = 0;
    std::string server_name;
    bool is_up = false;
    uint32_t shard_index = 0;
    rpc::ChannelPointer channel;
    Result<pb::OpenCopy::Reply> reply;
  };
  struct Round;

  // Returns true if the peer has a new address or has come up.
  bool update_peer(const pb::ServerAddress& address);
  void request_copy(ReplicaKey key);
  void schedule_start();
  void start_jobs(std::deque<ReplicaKey>& queue, size_t& running_count, size_t max_count);
  Task<> run_job(ReplicaKey key, size_t& running_count);
  Task<Status> run_round(Replica& replica, Job& job);
  Task<> open_source(ServerId peer_id, pb::OpenCopy::Request request, std::weak_ptr<Round> round);
  // These two return the error of a peer, if there was one.
  Task<Status> copy_from_mirrors(Round& round, size_t peer_count);
  Task<Status> copy_from_shards(Round& round, size_t peer_count);
  Task<Status> copy_from_peer(Round& round, Source source);
  // Sets the round's result from the peers that have answered.
  static Task<Status> copy_shard_batches(Round& round, ShardCopy& copy, ShardSources& sources,
                                         const std::vector<Source>& peers);
  // Frees, once, what was fetched before a restart, and is not staged.
  Task<> free_abandoned_segments(Job& job);

  DiskContext& server_;
  Semaphore transfer_budget_;
  std::map<ServerId, Peer> peers_;
  std::map<ReplicaKey, Job> jobs_;
  // In FIFO order. A job whose urgency rose is in both; the second entry is skipped.
  std::deque<ReplicaKey> urgent_queue_;
  std::deque<ReplicaKey> normal_queue_;
  size_t urgent_count_ = 0;
  size_t normal_count_ = 0;
  Timer start_timer_;
  TaskScope scope_;
};

}  // namespace leasefs::data
