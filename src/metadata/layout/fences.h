// Delivers the journaled fences to every data server and tracks their completion.
#pragma once

#include "metadata/servers/data_servers.h"

namespace leasefs::metadata {

class Fences {
 public:
  Fences(Term& term, const DataServers& servers);

  // Sends every fence again, because the server may have restarted.
  void restart_delivery(ServerId server_id);
  // Adds the fences that the server has not acknowledged to `reply`. If they exceed the size limit,
  // it removes serve_until instead, which must not reach the server before them.
  void add_pending_fences(ServerId server_id, pb::Heartbeat::Reply& reply) const;

  // Advances the epoch of the file, which may be deleted, and returns the id of the fence for its
  // earlier tickets.
  uint64_t fence_file(FileId file_id);
  // Call it before another process takes the name of the server. The present one gets no further
  // fences, so until its serve_until has passed, they complete only by expiry.
  void fence_server(ServerId server_id);
  // True once no data server admits a ticket that the fence covers.
  [[nodiscard]] bool is_complete(uint64_t fence_id) const { return fence_id <= complete_id_; }
  Task<> wait_until_complete(uint64_t fence_id);
  // Returns once the fence of the client, if it has been evicted, is complete.
  Task<> wait_for_eviction(ClientId client_id);

 private:
  using Messages = google::protobuf::RepeatedPtrField<pb::Fence>;

  struct Delivery {
    uint64_t acknowledged_id = 0;
    const rpc::Channel* sending_channel = nullptr;
  };

  [[nodiscard]] uint64_t get_last_id() const;
  // Adds unacknowledged fences until `max_bytes` is reached. Returns the id up to which `messages`
  // has all of them.
  uint64_t encode_pending_fences(ServerId server_id, const SizeLimit& max_bytes,
                                 Messages& messages) const;
  void start_delivery(ServerId server_id);
  Task<> deliver_fences(ServerId server_id, rpc::ChannelPointer channel);
  void update_completion();
  Task<> expire_fences();

  Term& term_;
  const DataServers& servers_;
  std::deque<Delivery> deliveries_;  // Indexed by server id - 1.
  uint64_t complete_id_ = 0;
  ClusterTime replaced_serve_until_ = 0;  // The latest of any process that has lost its name.
  Condition completed_;
  TaskScope scope_;
};

}  // namespace leasefs::metadata
