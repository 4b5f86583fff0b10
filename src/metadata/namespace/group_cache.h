// Caches the groups of the users who have per-user keys. The groups in their requests are not
// trusted.
#pragma once

#include <map>

#include "metadata/term.h"

namespace leasefs::metadata {

class GroupCache {
 public:
  static constexpr Duration kEntryLifetime = 30s;

  explicit GroupCache(Term& term) : term_(term) {}

  // Replaces the groups in `credentials` with those from MetadataServerOptions::look_up_groups.
  // The claimed primary group stays first if the user is a member. Fails with kRetryLater while
  // the user database has given no answer within kEntryLifetime.
  Task<Status> assign_groups(pb::Credentials& credentials);

 private:
  struct Entry {
    explicit Entry(Runtime& runtime) : lookup_finished(runtime) {}

    Result<std::vector<uint32_t>> group_ids;
    std::optional<LocalTime> expiry;
    bool has_answer = false;                   // From any lookup so far.
    std::optional<LocalTime> lookup_deadline;  // Set while a lookup is running.
    Condition lookup_finished;
  };

  Task<> refresh_entry(uint32_t user_id, Entry& entry);

  Term& term_;
  std::map<uint32_t, Entry> entries_;         // By user id, and so at most one for each issued key.
  Semaphore lookup_mutex_{term_.runtime, 1};  // A hung lookup occupies one background thread.
  TaskScope scope_;
};

}  // namespace leasefs::metadata
