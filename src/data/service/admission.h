// Decides whether a ticket is valid now, and drains the writes that a fence covers.
#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/btree_set.h>

#include "protocol/clock_readings.pb.h"
#include "protocol/limits.h"
#include "protocol/ticket.h"
#include "rpc/metadata_link.h"

namespace leasefs::data {

class Admission {
 public:
  using WriteKey = std::tuple<FileId, uint32_t, uint64_t>;  // With the stripe and the epoch.

  // Counts a write as running until it is destroyed.
  class [[nodiscard]] WriteGuard {
   public:
    WriteGuard(Admission& admission, const pb::Ticket& ticket, uint32_t stripe);
    WriteGuard(const WriteGuard&) = delete;
    ~WriteGuard();

   private:
    Admission& admission_;
    WriteKey key_;
    ClientId client_id_;
  };

  Admission(Runtime& runtime, const TicketKey& key)
      : runtime_(runtime), key_(key), write_finished_(runtime) {}

  // For a short time afterwards, kNotReady errors have is_progressing set, so that clients restart
  // their timeouts during a long startup.
  void record_startup_progress() { startup_progress_time_ = runtime_.get_time(); }
  // Starts to admit tickets, by the clock of `link`.
  void start_serving(const rpc::MetadataLink& link, uint64_t incarnation);
  void stop_serving() { link_ = nullptr; }
  // Null while the server admits nothing.
  [[nodiscard]] const rpc::MetadataLink* get_link() const { return link_; }
  [[nodiscard]] uint64_t get_incarnation() const { return incarnation_; }
  // A later term replaces the limit; the same term can only extend it.
  void extend_service(uint64_t term, ClusterTime serve_until);

  // Checks the MAC and `stripe`, then does check_ticket(), and raises the file's epoch.
  Result<pb::Ticket> admit_ticket(std::string_view bytes, uint32_t stripe);
  // A WRITE, which is expensive to repeat, is refused only by a fence and not by every later epoch.
  // This checks the fences of whole files, and raises the file's epoch.
  Status admit_write_ticket(const pb::Ticket& ticket);
  // Each part of a WRITE must also pass the fences of its stripe: kFenced.
  [[nodiscard]] Status check_stripe_fence(const pb::Ticket& ticket, uint32_t stripe) const;
  // Returns null if the ticket `bytes` has no renewal.
  [[nodiscard]] const pb::Ticket* find_renewal(const std::string& bytes) const;
  // See pb::RenewTicket.
  Status renew_ticket(const std::string& old_bytes, const std::string& new_bytes);
  // Checks the epoch, the fences, the expiry and the server's own time limit: kFenced or kNotReady.
  [[nodiscard]] Status check_ticket(const pb::Ticket& ticket) const;
  // Fails with kNotReady while the server admits nothing.
  [[nodiscard]] Result<pb::ReadClocks::Reply> read_clocks() const;

  void set_key_revocation(const std::string& key_name, bool is_revoked);
  // For requests without a ticket. Fails with kAccessDenied if the key of `peer` is revoked.
  [[nodiscard]] Status check_key(const rpc::Peer& peer) const;

  void apply_fence(const pb::Fence& fence);
  // Refuses the file's tickets below `epoch`, which must be journaled, except for WRITEs.
  void raise_epoch(FileId file_id, uint64_t epoch);
  // The highest epoch recently seen for the file, or 0.
  [[nodiscard]] uint64_t get_epoch(FileId file_id) const;
  // Waits until no write that `fence` covers is running. The fence must have been applied.
  Task<> drain_writes(pb::Fence fence);
  Task<> drain_all_writes();
  // Forgets fences whose tickets have all expired, and renewals that are no longer valid.
  void prune_fences();

 private:
  struct FileFence {
    uint64_t epoch = 0;
    // The lowest epochs that WRITEs need, for all stripes and by stripe.
    uint64_t write_epoch = 0;
    absl::btree_map<uint32_t, uint64_t> stripe_epochs;
    LocalTime expiry;
  };

  FileFence& raise_epoch(FileId file_id, uint64_t epoch, Duration retention);
  [[nodiscard]] Status check_ticket(const pb::Ticket& ticket, uint64_t min_epoch) const;
  [[nodiscard]] Status check_write_ticket(const pb::Ticket& ticket) const;
  [[nodiscard]] bool has_running_write(const pb::Fence& fence) const;

  Runtime& runtime_;
  TicketKey key_;
  const rpc::MetadataLink* link_ = nullptr;  // Null while the server admits nothing.
  uint64_t incarnation_ = 0;
  LocalTime startup_progress_time_;
  std::pair<uint64_t, ClusterTime> service_limit_;  // A term and a time on its clock.
  absl::btree_map<FileId, FileFence> file_fences_;
  absl::btree_map<ClientId, LocalTime> client_fence_expiries_;
  absl::btree_map<WriteKey, size_t> write_counts_by_epoch_;
  absl::btree_map<ClientId, size_t> write_counts_by_client_;
  absl::btree_map<std::string, pb::Ticket> renewals_;  // By the old ticket.
  absl::btree_set<std::string> revoked_key_names_;
  Condition write_finished_;
};

}  // namespace leasefs::data
