// Checks P2, I6 and I7 on the frames of a run, and that clients write only under a current grant.
//
// A ticket is void once a conflicting ticket was issued, an operator's recall or eviction that
// covers it completed, or one lease has passed. No data server may accept I/O that it receives
// later. (A recall counts only if it names a file id.) The checker also sends such I/O itself, as a
// client that ignores the protocol would.
#pragma once

#include "protocol/admin.pb.h"
#include "protocol/batch.h"
#include "protocol/segments.h"
#include "protocol/ticket.h"
#include "rpc/channel.h"
#include "simulation/checkers/frame_monitor.h"
#include "simulation/checkers/report.h"

namespace leasefs::simulation {

struct ReplayedWrite {
  pb::Write::Request request;
  BufferList payload;
};

// Returns a WRITE of one byte at `offset` under `ticket`, in a transaction that is never committed.
ReplayedWrite make_replayed_write(const std::string& ticket, const pb::Ticket& fields,
                                  uint64_t offset);

class FenceChecker {
 public:
  struct Options {
    TicketKey ticket_key{};
    Duration lease{};
    std::vector<std::string> data_server_addresses;
  };

  FenceChecker(Node& node, rpc::Network& network, FrameMonitor& monitor, Report& report,
               Options options);

  // The active metadata server's clock, which measures leases, stops for `duration` from now.
  void record_clock_stop(Duration duration);

 private:
  // From `time` on, I/O on `range` that needs `iomode` or more must be refused.
  struct Revocation {
    ByteRange range;
    pb::Iomode iomode;
    SimulatedTime time;
    const char* cause;
  };
  struct IssuedTicket {
    std::string bytes;
    pb::Ticket fields;
    SegmentSet segments;
    SimulatedTime issue_time;
    SimulatedTime expiry_time;
    std::vector<Revocation> revocations;
    // The ranges that its holder has lowered from IOMODE_EXCLUSIVE to IOMODE_WRITE.
    SegmentSet downgraded;
  };
  struct LayoutState {
    std::pair<uint64_t, uint64_t> version;  // (term, seqid).
    SegmentSet segments;
    // The ranges of the unanswered LAYOUTRETURNs that retain IOMODE_WRITE.
    SegmentSet pending_downgrades;
    bool is_closing = false;  // Its client has sent the LAYOUTCOMMIT that closes it.
    SimulatedTime last_recall_time{};
  };

  void record_layout(const pb::Layout& layout);
  void record_downgrade(LayoutId layout_id, ByteRange range);
  void revoke_conflicting_tickets(const IssuedTicket& granted);
  void record_recall(const ObservedCall& call, const pb::Recall::Request& request);
  void revoke_ticket(IssuedTicket& ticket, ByteRange range, pb::Iomode iomode, const char* cause);
  void schedule_expiry(IssuedTicket& ticket);
  void expire_ticket(IssuedTicket& ticket);
  void replay_ticket(const IssuedTicket& ticket, uint64_t offset, pb::Iomode iomode);
  rpc::Channel& get_channel(const std::string& address);
  void check_admission(const ObservedCall& call, const std::string& ticket, ByteRange range,
                       pb::Iomode iomode);
  void check_new_batch(const ObservedPart& part);

  Node& node_;
  Simulator& simulator_;
  rpc::Network& network_;
  Report& report_;
  Options options_;
  SimulatedTime clock_restart_time_{};  // The end of the last record_clock_stop().
  uint64_t replay_count_ = 0;
  std::map<std::string, IssuedTicket> tickets_;
  std::deque<IssuedTicket*> unexpired_tickets_;  // In issue order.
  std::map<LayoutId, LayoutState> layouts_;
  std::set<std::pair<BatchId, uint32_t>> sent_batches_;
  std::map<std::string, rpc::ChannelPointer> channels_;
};

}  // namespace leasefs::simulation
