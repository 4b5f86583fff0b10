// The checks that WRITE, CONFIRM and READ share.
#pragma once

#include "data/replica/replica_store.h"
#include "protocol/placement.h"
#include "protocol/segments.h"

namespace leasefs::data {

// Checks byte ranges against the stripes and the segments of a ticket.
class RangeChecker {
 public:
  RangeChecker(const pb::Ticket& ticket, pb::Iomode iomode)
      : striping_{ticket.stripe_unit(), ticket.stripe_count()},
        segments_(SegmentSet::decode_segments(ticket.segments())),
        iomode_(iomode),
        covers_whole_file_(segments_.covers(kWholeFile, iomode)) {}

  // `stripe` must have passed check_ticket_stripe().
  [[nodiscard]] Status check_range(uint32_t stripe, uint64_t offset, uint64_t length) const;
  [[nodiscard]] bool covers(ByteRange range) const {
    return covers_whole_file_ || segments_.covers(range, iomode_);
  }

 private:
  Striping striping_;
  SegmentSet segments_;
  pb::Iomode iomode_;
  bool covers_whole_file_;
};

Status check_ticket_stripe(const pb::Ticket& ticket, uint32_t stripe);
// Returns the scheme of the ticket's file, which is one mirror for any number of them, if it has
// `shard_index`.
Result<RedundancyScheme> check_ticket_shard(const pb::Ticket& ticket, uint32_t shard_index);
// Fails with kDisconnected, so that the client fetches the server map again.
Status check_server_name(const std::string& expected_name, const std::string& own_name);
// Applies the fences that truncate and abort records carry.
Status check_record_fences(const pb::Ticket& ticket, const ReplicaStore& store);

}  // namespace leasefs::data
