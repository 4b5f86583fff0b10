// Streams stripe records, placement changes and deletions to the data servers.
#pragma once

#include <deque>

#include "metadata/placement/replica_tracker.h"
#include "metadata/servers/data_servers.h"
#include "metadata/servers/record_encoder.h"

namespace leasefs::metadata {

class UpdateStream {
 public:
  UpdateStream(Term& term, const DataServers& servers, ReplicaTracker& tracker);

  // Starts the stream on the channel on which the server has just registered.
  void restart_stream(ServerId server_id, bool needs_listing);
  // Sends the server the current state of a file, which may be deleted.
  void queue_file(ServerId server_id, FileId file_id);
  // The server has applied every change of the state that is older than the result.
  [[nodiscard]] ClusterTime get_applied_time(ServerId server_id) const;

 private:
  enum class Listing : uint8_t { kNone, kRunning, kQueued };
  struct Stream {
    uint64_t id = 0;  // Changes whenever sent updates may have been lost.
    uint64_t update_number = 0;
    absl::btree_set<FileId> dirty_file_ids;
    Listing listing = Listing::kNone;
    FileId last_listed_id = 0;  // While kRunning.
    // Written files whose replicas the listing has yet to mark as syncing.
    std::vector<FileId> unsynced_file_ids;
    // Those that are marked after the listing, while Server::may_lack_batches is set.
    std::deque<FileId> deferred_file_ids;
    std::vector<FileId> resyncing_file_ids;  // From the last resync_deferred_files().
    const rpc::Channel* sending_channel = nullptr;
    ClusterTime applied_time = 0;  // See get_applied_time(). As of the last acknowledged update.

    [[nodiscard]] bool has_work() const {
      return !dirty_file_ids.empty() || listing != Listing::kNone;
    }
  };

  void handle_effects(const Effects& effects);
  void queue_stripe(FileId file_id, const StripePlacement& stripe);
  void queue_lagging_replicas(const File& file, bool is_poll);
  void start_listing(ServerId server_id);
  // Processes some of `unsynced_file_ids`.
  void resync_written_files(ServerId server_id);
  // Processes some of `deferred_file_ids`, once the previous ones are in sync.
  void resync_deferred_files(ServerId server_id);
  void set_may_lack_batches(ServerId server_id, bool may_lack_batches);
  Task<> run_deferred_resyncs();
  // Queues the next files of a running listing, until `max_file_count` files are queued.
  void advance_listing(ServerId server_id, size_t max_file_count);
  void request_distribution();
  // Every change that is older than the result has been queued for its servers.
  [[nodiscard]] ClusterTime get_distributed_time() const {
    return undistributed_time_.value_or(term_.get_time());
  }
  Task<> distribute_changes();
  Task<> poll_replicas();

  Task<> send_updates(ServerId server_id, rpc::ChannelPointer channel);
  // Looks up the files that take_update() will need.
  void touch_next_update(ServerId server_id) const;
  pb::UpdateReplicas::Request take_update(ServerId server_id);
  // Each returns the number of stripe records that it has encoded.
  size_t encode_file(ServerId server_id, FileId file_id, pb::FileUpdate& update);
  size_t encode_records(const File& file, ServerId server_id, pb::ReplicaUpdate& update);

  Term& term_;
  const DataServers& servers_;
  ReplicaTracker& tracker_;
  std::deque<Stream> streams_;  // Indexed by server id - 1.
  uint64_t last_stream_id_ = 0;
  absl::btree_set<FileId> changed_file_ids_;  // With records that are not queued yet.
  // Deleted files that may have batches on any stripe, and that are not queued yet.
  std::vector<std::pair<FileId, StripeMap>> deleted_files_;
  std::optional<ClusterTime> undistributed_time_;  // Not after the oldest of those changes.
  bool has_new_stream_ = false;
  bool needs_distribution_ = false;
  size_t change_count_ = 0;  // Of stripe records, since the last round.
  RecordEncoder record_encoder_;
  Condition distribution_requested_;
  // When all servers start together, their pages take turns with other requests.
  Semaphore listing_mutex_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
