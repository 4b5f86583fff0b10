#include "simulation/checkers/fence_checker.h"

#include <absl/container/flat_hash_set.h>

#include <numeric>

#include "common/checksum.h"
#include "protocol/erasure/batch_split.h"
#include "protocol/erasure/fragment_geometry.h"
#include "protocol/layout.pb.h"
#include "protocol/open_request.h"
#include "protocol/placement.h"
#include "protocol/write_request.h"

namespace leasefs::simulation {
namespace {

// No client reaches this transaction number.
constexpr uint64_t kFirstReplayTransaction = 1'000'000'000;
constexpr double kExpiredReplayProbability = 0.02;
// Every grant conflicts with many earlier tickets, so replays grow with the square of the grants.
// After this many, a ticket is not replayed for a range within one that was revoked before.
constexpr uint64_t kMaxUnfilteredReplayCount = 20'000;

ByteRange get_range(const Extent& extent) {
  return {extent.offset, extent.offset + extent.length};
}

std::vector<Extent> decode_extents(const pb::Batch& batch) {
  if (batch.has_lost_writes()) return {};
  if (batch.has_fragment()) {
    const auto geometry = FragmentGeometry::from_message(batch.fragment());
    return decode_batch(batch, geometry.get_fragment_size(batch.fragment().shard_index())).value();
  }
  if (!batch.has_blocks()) return decode_batch(batch, sum_extent_lengths(batch)).value();
  const auto& sizes = batch.blocks().stored_sizes();
  return decode_batch(batch, std::accumulate(sizes.begin(), sizes.end(), size_t{0})).value();
}

}  // namespace

ReplayedWrite make_replayed_write(const std::string& ticket, const pb::Ticket& fields,
                                  uint64_t offset) {
  ReplayedWrite write{.payload = {Buffer::copy_from("x")}};
  const EncodedBatch batch{
      encode_batch({fields.layout_id(), kFirstReplayTransaction + offset, 0},
                   std::array{Extent{offset, 1, 1}}, compute_chunk_checksums(write.payload)),
      write.payload};
  // The first fragment of one byte is that byte.
  add_write_part(write.request, ticket,
                 Striping{fields.stripe_unit(), fields.stripe_count()}.get_stripe(offset),
                 split_batch(batch, decode_scheme(fields.scheme()).value()).front().descriptor);
  return write;
}

FenceChecker::FenceChecker(Node& node, rpc::Network& network, FrameMonitor& monitor, Report& report,
                           Options options)
    : node_(node),
      simulator_(node.get_simulator()),
      network_(network),
      report_(report),
      options_(std::move(options)) {
  monitor.observe_layouts([this](const pb::Layout& layout) { record_layout(layout); });
  monitor.observe_replies<pb::Recall>([this](auto& call, const auto& request, const auto&, auto&) {
    record_recall(call, request);
  });
  monitor.observe_replies<pb::Evict>([this](auto&, const auto& request, const auto&, auto&) {
    for (IssuedTicket* ticket : unexpired_tickets_) {
      if (ticket->fields.client_id() != request.client_id()) continue;
      revoke_ticket(*ticket, kWholeFile, pb::IOMODE_READ, "eviction");
    }
  });
  monitor.observe_requests<pb::LayoutRecall>([this](const auto& request, auto&) {
    layouts_[request.layout_id()].last_recall_time = simulator_.get_time();
  });
  monitor.observe_requests<pb::LayoutReturn>([this](const auto& request, auto&) {
    if (request.retained_iomode() != pb::IOMODE_WRITE) return;
    record_downgrade(request.layout_id(), decode_range(request.range()));
  });
  monitor.observe_replies<pb::LayoutReturn>([this](auto&, const auto& request, const auto&, auto&) {
    layouts_[request.layout_id()].pending_downgrades.lower_iomode(decode_range(request.range()),
                                                                  pb::IOMODE_NONE);
  });
  monitor.observe_requests<pb::LayoutCommit>([this](const auto& request, auto&) {
    if (request.close()) layouts_[request.layout_id()].is_closing = true;
  });
  // A client that closes a soft layout during an outage omits it here, and sends the close later.
  monitor.observe_requests<pb::Connect>([this](const auto& request, auto&) {
    absl::flat_hash_set<LayoutId> open_ids;
    for (const std::string& bytes : request.soft_layout_tickets()) {
      open_ids.insert(tickets_.at(bytes).fields.layout_id());
    }
    for (const IssuedTicket* ticket : unexpired_tickets_) {
      const LayoutId id = ticket->fields.layout_id();
      if (ticket->fields.client_id() == request.client_id() && is_soft_layout_id(id) &&
          !open_ids.contains(id)) {
        layouts_[id].is_closing = true;
      }
    }
  });
  monitor.observe_sent_parts([this](const ObservedPart& part, const Buffer&) {
    if (part.batch.transaction() < kFirstReplayTransaction) check_new_batch(part);
  });
  monitor.observe_acknowledged_parts([this](const ObservedCall& call, const ObservedPart& part) {
    for (const Extent& extent : decode_extents(part.batch)) {
      check_admission(call, part.ticket, get_range(extent), pb::IOMODE_WRITE);
    }
  });
  monitor.observe_replies<pb::Read>([this](auto& call, const auto& request, const auto&, auto&) {
    for (int index = 0; index < request.offsets_size(); ++index) {
      const Extent extent{request.offsets(index), request.lengths(index)};
      check_admission(call, request.ticket(), get_range(extent), pb::IOMODE_READ);
    }
  });
}

void FenceChecker::record_clock_stop(Duration duration) {
  clock_restart_time_ = std::max(clock_restart_time_, simulator_.get_time()) + duration;
  for (IssuedTicket* ticket : unexpired_tickets_) ticket->expiry_time += duration;
}

void FenceChecker::record_layout(const pb::Layout& layout) {
  LayoutState& state = layouts_[layout.layout_id()];
  const std::pair version{layout.term(), layout.seqid()};
  if (version >= state.version) {
    state.version = version;
    state.segments = SegmentSet::decode_segments(layout.segments());
  }
  if (layout.ticket().empty() || tickets_.contains(layout.ticket())) return;

  const pb::Ticket fields = verify_ticket(layout.ticket(), options_.ticket_key).value();
  IssuedTicket& ticket = tickets_[layout.ticket()];
  const SimulatedTime now = simulator_.get_time();
  ticket = {layout.ticket(), fields, SegmentSet::decode_segments(fields.segments()), now,
            std::max(now, clock_restart_time_) + options_.lease + get_max_drift(options_.lease)};
  ticket.downgraded = state.pending_downgrades;
  revoke_conflicting_tickets(ticket);
  unexpired_tickets_.push_back(&ticket);
  schedule_expiry(ticket);
}

void FenceChecker::record_downgrade(LayoutId layout_id, ByteRange range) {
  layouts_[layout_id].pending_downgrades.raise_iomode(range, pb::IOMODE_WRITE);
  for (IssuedTicket* ticket : unexpired_tickets_) {
    if (ticket->fields.layout_id() != layout_id) continue;
    ticket->downgraded.raise_iomode(range, pb::IOMODE_WRITE);
  }
}

void FenceChecker::revoke_conflicting_tickets(const IssuedTicket& granted) {
  for (IssuedTicket* ticket : unexpired_tickets_) {
    // A paused server may send a reply of its own term after its successor's.
    if (ticket->fields.file_id() != granted.fields.file_id() ||
        ticket->fields.layout_id() == granted.fields.layout_id() ||
        ticket->fields.term() > granted.fields.term()) {
      continue;
    }
    for (const auto& segment : granted.segments.get_segments()) {
      for (const auto& held : ticket->segments.get_segments()) {
        const ByteRange overlap = segment.range.intersect(held.range);
        // After a downgrade the old ticket permits no more than its holder has retained.
        const bool is_held_exclusively = held.iomode == pb::IOMODE_EXCLUSIVE &&
                                         !ticket->downgraded.overlaps(overlap, pb::IOMODE_WRITE);
        if (std::min(segment.iomode, held.iomode) >= pb::IOMODE_WRITE &&
            (segment.iomode == pb::IOMODE_EXCLUSIVE || is_held_exclusively)) {
          revoke_ticket(*ticket, overlap, pb::IOMODE_WRITE, "a conflicting grant");
        }
      }
    }
  }
}

void FenceChecker::record_recall(const ObservedCall& call, const pb::Recall::Request& request) {
  const FileId file_id = request.location().path().empty() ? request.location().base_id() : 0;
  const ByteRange range = request.has_range() ? decode_range(request.range()) : kWholeFile;
  for (IssuedTicket* ticket : unexpired_tickets_) {
    // The recall of a client covers the layouts that are open when the request arrives.
    const LayoutState& layout = layouts_[ticket->fields.layout_id()];
    const bool was_open = !layout.is_closing || (call.receive_count == 1 &&
                                                 layout.last_recall_time >= *call.receive_time);
    const bool is_covered = request.client_id() == 0
                                ? ticket->fields.file_id() == file_id
                                : ticket->fields.client_id() == request.client_id() && was_open;
    if (is_covered && ticket->issue_time < call.send_time) {
      revoke_ticket(*ticket, range, pb::IOMODE_READ, "a completed recall");
    }
  }
}

void FenceChecker::revoke_ticket(IssuedTicket& ticket, ByteRange range, pb::Iomode iomode,
                                 const char* cause) {
  // check_admission() reports any I/O that a redundant revocation forbids under the earlier one.
  const auto makes_redundant = [&](const Revocation& earlier) {
    return earlier.iomode <= iomode && earlier.range.intersect(range) == range &&
           (earlier.range == range || replay_count_ >= kMaxUnfilteredReplayCount);
  };
  if (range.is_empty() || std::ranges::any_of(ticket.revocations, makes_redundant)) return;
  ticket.revocations.push_back({range, iomode, simulator_.get_time(), cause});
  for (const auto& segment : ticket.segments.get_segments()) {
    const ByteRange overlap = segment.range.intersect(range);
    if (overlap.is_empty() || segment.iomode < iomode) continue;
    // A later replay reaches data servers that have restarted, or that follow a new term.
    ++replay_count_;
    Random& random = simulator_.get_random();
    const Duration delay = random.draw_boolean() ? 0s : random.draw_duration({0s, options_.lease});
    node_.schedule_timer(
        delay, [=, this, &ticket] { replay_ticket(ticket, overlap.offset, segment.iomode); });
    return;
  }
}

void FenceChecker::schedule_expiry(IssuedTicket& ticket) {
  simulator_.schedule_event(ticket.expiry_time - simulator_.get_time(),
                            [this, &ticket] { expire_ticket(ticket); });
}

void FenceChecker::expire_ticket(IssuedTicket& ticket) {
  if (simulator_.get_time() < ticket.expiry_time) return schedule_expiry(ticket);
  unexpired_tickets_.erase(std::ranges::find(unexpired_tickets_, &ticket));
  if (simulator_.get_random().draw_boolean(kExpiredReplayProbability)) {
    revoke_ticket(ticket, kWholeFile, pb::IOMODE_READ, "expiry");
  } else {
    ticket.revocations.push_back({kWholeFile, pb::IOMODE_READ, simulator_.get_time(), "expiry"});
  }
}

void FenceChecker::replay_ticket(const IssuedTicket& ticket, uint64_t offset, pb::Iomode iomode) {
  report_.increment_counter("void tickets replayed");
  const auto [write, payload] = make_replayed_write(ticket.bytes, ticket.fields, offset);
  pb::Read::Request read;
  read.set_ticket(ticket.bytes);
  read.set_stripe(write.parts(0).stripe());
  read.add_offsets(offset);
  read.add_lengths(1);
  for (const std::string& address : options_.data_server_addresses) {
    if (iomode >= pb::IOMODE_WRITE) {
      std::ignore = get_channel(address).call<pb::Write>(write, 10s, payload);
    } else {
      std::ignore = get_channel(address).call<pb::Read>(read, 10s);
    }
  }
}

rpc::Channel& FenceChecker::get_channel(const std::string& address) {
  rpc::ChannelPointer& channel = channels_[address];
  if (channel == nullptr || !channel->is_open()) {
    channel = rpc::Channel::create(node_, network_.connect(address), nullptr);
  }
  return *channel;
}

void FenceChecker::check_admission(const ObservedCall& call, const std::string& ticket,
                                   ByteRange range, pb::Iomode iomode) {
  const IssuedTicket& issued = tickets_.at(ticket);
  const char* operation = iomode == pb::IOMODE_READ ? "READ" : "WRITE";
  if (!issued.segments.covers(range, iomode)) {
    report_.add_violation("I6: {} accepted a {} of [{}, {}) outside its ticket {}",
                          call.callee->get_name(), operation, range.offset, range.end,
                          issued.fields.ShortDebugString());
  }
  for (const Revocation& revocation : issued.revocations) {
    if (iomode < revocation.iomode || !range.overlaps(revocation.range) ||
        *call.receive_time <= revocation.time) {
      continue;
    }
    report_.add_violation(
        "P2: {} accepted a {} of [{}, {}) from {} after {} at {:.6f} s; ticket {}",
        call.callee->get_name(), operation, range.offset, range.end, call.caller->get_name(),
        revocation.cause, convert_to_seconds(revocation.time), issued.fields.ShortDebugString());
    return;
  }
}

// A client commits before it returns a range, so every new batch lies in the server's latest state.
void FenceChecker::check_new_batch(const ObservedPart& part) {
  const BatchId id = get_batch_id(part.batch);
  if (!sent_batches_.emplace(id, part.stripe).second) return;
  for (const Extent& extent : decode_extents(part.batch)) {
    if (layouts_[id.layout_id].segments.covers(get_range(extent), pb::IOMODE_WRITE)) continue;
    report_.add_violation("stale grant: layout {} wrote {} bytes at {}, a range it had returned",
                          id.layout_id, extent.length, extent.offset);
  }
}

}  // namespace leasefs::simulation
