// Lets the opens with O_CREAT of one name share their lookups. The kernel sends those under the
// directory's lock, so each STAT would delay the opens of all later ranks by a round trip.
// See journal/shared-writer.md.
#pragma once

#include <array>
#include <optional>
#include <string>

#include "common/mutex.h"
#include "common/result.h"
#include "common/units.h"
#include "protocol/limits.h"
#include "protocol/namespace.pb.h"

namespace leasefs::fuse {

class Request;

// Thread-safe.
class LockedLookups {
 public:
  // Answers a LOOKUP that its prefetched path cannot. For an open with O_CREAT, it may use another
  // thread's STAT that was sent after the call began.
  Result<pb::Attributes> look_up_name(const Request& request, FileId directory_id,
                                      std::string_view name);

 private:
  struct Lookup {
    FileId directory_id = 0;
    std::string name;
    uint32_t user_id = 0;
    pb::Attributes attributes;
    LocalTime fetch_time;       // This and the next are from before the request.
    uint64_t change_count = 0;  // See PathPrefetcher::get_change_count().
  };

  Mutex mutex_;
  std::array<Lookup, 64> lookups_ ABSL_GUARDED_BY(mutex_);  // By the hash of the entry.
};

}  // namespace leasefs::fuse
