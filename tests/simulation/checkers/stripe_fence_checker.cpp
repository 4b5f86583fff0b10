#include "simulation/checkers/stripe_fence_checker.h"

#include "protocol/control.pb.h"

namespace leasefs::simulation {
namespace {

std::set<ServerId> list_writable_servers(const StripePlacement& stripe) {
  std::set<ServerId> server_ids;
  for (const ReplicaPlacement& replica : stripe.replicas) {
    if (replica.is_writable()) server_ids.insert(replica.server_id);
  }
  return server_ids;
}

}  // namespace

StripeFenceChecker::StripeFenceChecker(Simulator& simulator, FrameMonitor& monitor, Report& report,
                                       TicketKey ticket_key)
    : report_(report), ticket_key_(ticket_key) {
  monitor.observe_layouts(std::bind_front(&StripeFenceChecker::record_layout, this));
  monitor.observe_replies<pb::ApplyFences>([this, &simulator](auto& call, const auto& request,
                                                              const auto&, auto&) {
    for (const pb::Fence& fence : request.fences()) {
      files_[fence.file_id()].fence_times[call.callee].emplace(fence.epoch(), simulator.get_time());
    }
  });
  monitor.observe_acknowledged_parts(std::bind_front(&StripeFenceChecker::check_part, this));
}

void StripeFenceChecker::record_layout(const pb::Layout& layout) {
  if (!layout.has_placement()) return;
  File& file = files_[verify_ticket(layout.ticket(), ticket_key_).value().file_id()];
  if (file.placements.contains(layout.epoch())) return;
  file.placements.emplace(layout.epoch(), decode_placement(layout.placement()).value());
}

void StripeFenceChecker::check_part(const ObservedCall& call, const ObservedPart& part) {
  const pb::Ticket ticket = verify_ticket(part.ticket, ticket_key_).value();
  File& file = files_[ticket.file_id()];
  const auto used = file.placements.find(ticket.epoch());
  if (used == file.placements.end()) return;
  for (const auto& [epoch, time] : file.fence_times[call.callee]) {
    if (epoch <= ticket.epoch() || *call.receive_time <= time || !file.placements.contains(epoch))
      continue;
    const StripePlacement later = file.placements.at(epoch).stripes[part.stripe];
    if (later.changed_epoch <= ticket.epoch() &&
        list_writable_servers(later) == list_writable_servers(used->second.stripes[part.stripe])) {
      continue;
    }
    return report_.add_violation(
        "I6: {} accepted a WRITE of epoch {} to stripe {} of file {} after the fence of epoch {}",
        call.callee->get_name(), ticket.epoch(), part.stripe, ticket.file_id(), epoch);
  }
}

}  // namespace leasefs::simulation
