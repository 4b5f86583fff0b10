// Read-only opens of leased files that a mount has read before. They get a layout only if the data
// cache cannot answer a call, if the lease is revoked, or after a few seconds. See
// journal/deferred-opens.md.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "client/session/session.h"

namespace leasefs::client {

class DeferredFile;
class Lease;
class SessionState;

class DeferredOpens {
 public:
  // An open gets its layout after one or two intervals. The deferral ends after one without opens.
  static constexpr Duration kInterval = 2s;

  DeferredOpens(Runtime& runtime, SessionState& session) : runtime_(runtime), session_(session) {}

  // Call it at the close of a read-only handle of a leased file.
  void record_ticket(const Lease& lease, FileId file_id, const std::string& ticket);
  // Returns null if the open needs a request. It checks no permission; a mount's kernel has.
  Task<std::shared_ptr<File>> try_open(const pb::Open::Request& request, OpenOptions options);
  // Returns once each open of a file that is no longer leased has its layout, or has failed to get
  // one.
  Task<> complete_revoked_opens() { return complete_opens(LocalTime::min()); }
  // Their earlier tickets keep the files of the opens after a failover.
  void add_tickets(pb::Connect::Request& request) const;
  // True if an open of the file has no layout. The one that its ticket has reclaimed must stay.
  [[nodiscard]] bool has_open(FileId file_id) const;

 private:
  friend class DeferredFile;
  struct ClosedLayout {
    std::string ticket;
    LocalTime close_time;
  };

  [[nodiscard]] bool is_enabled() const;
  // Also completes the opens from before `open_time`.
  Task<> complete_opens(LocalTime open_time);
  Task<> run_deferral();

  Runtime& runtime_;
  SessionState& session_;
  ClientId ticket_client_id_ = 0;
  absl::flat_hash_map<FileId, ClosedLayout> tickets_;
  std::map<uint64_t, DeferredFile*> files_;  // Those without a layout, by the number of their open.
  uint64_t open_count_ = 0;
  uint64_t request_count_ = 0;
  bool is_requested_ = false;                         // By an open since the last DEFEROPENS.
  std::pair<ClientId, uint64_t> enabled_term_{0, 0};  // With the client id.
  TaskScope scope_;
};

}  // namespace leasefs::client
