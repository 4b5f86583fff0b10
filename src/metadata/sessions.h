// The connections and leases of clients in this term, and exactly-once execution of their requests.
#pragma once

#include "metadata/layout/lease_timers.h"
#include "metadata/recent_changes.h"
#include "metadata/term.h"
#include "rpc/channel.h"

namespace leasefs::metadata {

// The origin of one request.
struct Caller {
  rpc::ChannelPointer channel;
  pb::Credentials credentials;
  std::string_view method_name;
  ClientId client_id = 0;   // 0 for a method that needs no CONNECT.
  uint64_t request_id = 0;  // 0 for a request that may be executed more than once.
  // Set if an earlier attempt succeeded. The handler then only builds the reply from this id.
  std::optional<uint64_t> outcome;
  FileId outcome_file_id = 0;
  std::optional<ClusterTime> deadline;  // See pb::RequestContext::caller_deadline.
  pb::CallOrigin origin;
  bool is_root_squashed = false;  // By the policy of its key, whichever its user.
  // A conflict has found that its program has left. Later calls of that client may wait for it.
  mutable bool is_abandoned = false;

  // True for the holder of a per-user key; see Confinement.
  [[nodiscard]] bool is_confined() const { return channel->get_peer().user_id.has_value(); }
};

// Fails with kNotPermitted if the peer's key may not act as the user in `context`. The groups
// are still those that the request claims.
Result<Caller> identify_caller(rpc::ChannelPointer channel, const pb::RequestContext& context);

struct ClientSession {
  rpc::ChannelPointer channel;  // Null until the client has sent CONNECT in this term.
  uint64_t connection_number = 0;
  ClusterTime ticket_expiry = 0;
  // The id counter when `channel` was found closed or at record_killed_writer(), or 0 after a
  // request. A job that is requeued at once after a crash has higher layout ids.
  uint64_t disconnect_next_id = 0;

  uint64_t completed_below = 0;
  absl::btree_set<uint64_t> abandoned_request_ids;  // From the last RENEW.
  // Requests on `channel` without a journaled outcome: still running (nullopt), or failed.
  absl::btree_map<uint64_t, std::optional<Error>> attempts;
};

// Only a request that waits takes a lease or a layout away early. Empty for background work.
struct Requester {
  // Returns a description of the request that waits for something of client `holder_id`, or nullopt
  // if none does now.
  std::function<std::optional<std::string>(ClientId holder_id)> describe;
  const Caller* caller = nullptr;  // Null unless it is a single request.
};

class Sessions {
 public:
  // Outcomes and failures per client that `completed_below` has not passed.
  static constexpr size_t kMaxOutcomeCount = 262'144;

  explicit Sessions(Term& term) : term_(term) {}

  // Completes `caller` with its client and any earlier outcome. On success, finish_request() must
  // follow.
  Status start_request(Caller& caller, const pb::RequestContext& context);
  void finish_request(const Caller& caller, const Error* error);
  // Checks that the request may still take effect. Required after every suspension.
  [[nodiscard]] Status check_caller(const Caller& caller) const;
  // Fails with kFenced if `location` has changed since the caller's deadline, and as
  // check_origin() does. Call it last before a record that removes or replaces something there.
  [[nodiscard]] Status check_deadline(const Caller& caller, const pb::Location& location,
                                      ChangeScope scope = ChangeScope::kPath) const;
  // Fails with kDataLost if the call is late, and another client has changed `location` since it
  // began; see pb::CallOrigin.
  [[nodiscard]] Status check_origin(const Caller& caller, const pb::Location& location,
                                    ChangeScope scope = ChangeScope::kPath) const;
  // Writes `record` together with the request's outcome.
  void write_outcome(const Caller& caller, stored::Record record, uint64_t result_id = 0,
                     FileId file_id = 0);
  // Returns the layout if it belongs to the caller; else fails with kBadStateid.
  [[nodiscard]] Result<const Layout*> get_own_layout(const Caller& caller,
                                                     LayoutId layout_id) const;

  // Returns nullopt unless the server hears from `caller`, and its program still waits.
  [[nodiscard]] std::optional<std::string> describe_waiting_request(const Caller& caller) const;
  // `caller` must outlive the result.
  [[nodiscard]] Requester make_requester(const Caller& caller) const {
    return {[this, &caller](ClientId /*holder_id*/) { return describe_waiting_request(caller); },
            &caller};
  }
  // For a request that is repeated while `holder_id` has what it needs. Ends the lease of a silent
  // holder once the attempts span one lease.
  void record_conflict(ClientId holder_id, const Caller& caller);
  // `caller` has waited one lease for `holder_id`, whose lease ends if it is silent.
  void evict_silent_holder(ClientId holder_id, const Caller& caller);

  // Returns null if the client has no open channel.
  [[nodiscard]] rpc::ChannelPointer find_channel(ClientId client_id) const;
  // One entry for each client of the state.
  absl::node_hash_map<ClientId, ClientSession>& get_sessions() { return sessions_; }
  [[nodiscard]] const ClientSession& get_session(ClientId id) const { return sessions_.at(id); }
  LeaseTimers& get_lease_timers() { return lease_timers_; }
  // The id counter when a client with layouts was last found disconnected or silent, or else at the
  // start of the term.
  [[nodiscard]] uint64_t get_last_disconnect_id() const { return last_disconnect_id_; }
  void record_disconnect(const Client& client) {
    if (!client.layout_ids.empty()) last_disconnect_id_ = term_.state.next_id;
  }
  // A program was killed with `file` open for writing, as a job is after the loss of a node. So a
  // client that writes only such files, and sends no further request, counts as disconnected.
  void record_killed_writer(const File& file);

 private:
  [[nodiscard]] Status check_channel(const Caller& caller) const;
  Status start_attempt(Caller& caller, ClientSession& session);

  Term& term_;
  RecentChanges recent_changes_{term_};
  LeaseTimers lease_timers_{term_};
  absl::node_hash_map<ClientId, ClientSession> sessions_;
  uint64_t last_disconnect_id_ = term_.state.next_id;
  absl::flat_hash_map<FileId, LocalTime> kill_times_;  // Of the recent record_killed_writer().
};

}  // namespace leasefs::metadata
