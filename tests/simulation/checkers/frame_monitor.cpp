#include "simulation/checkers/frame_monitor.h"

#include <google/protobuf/descriptor.h>
#include <spdlog/spdlog.h>

#include <regex>

#include "protocol/admin.pb.h"
#include "protocol/data.pb.h"
#include "protocol/link.pb.h"
#include "protocol/open_path.pb.h"

namespace leasefs::simulation {
namespace {

using google::protobuf::Descriptor;

const Descriptor* find_method(uint16_t method) {
  for (const Descriptor* sample :
       {pb::Stat::descriptor(), pb::Open::descriptor(), pb::Read::descriptor(),
        pb::Register::descriptor(), pb::Recall::descriptor(), pb::Locate::descriptor()}) {
    for (int index = 0; index < sample->file()->message_type_count(); ++index) {
      const Descriptor* type = sample->file()->message_type(index);
      const auto* id = type->FindEnumValueByName("ID");
      if (id != nullptr && id->number() == method) return type;
    }
  }
  return nullptr;
}

std::string format_body(const Descriptor* method, const rpc::Frame& frame) {
  if (frame.kind == rpc::FrameKind::kError) {
    return "ERROR " + parse_message<pb::ErrorReply>(frame.body).ShortDebugString();
  }
  const char* kind = frame.kind == rpc::FrameKind::kRequest ? "Request" : "Reply";
  if (method == nullptr) return kind;
  auto* factory = google::protobuf::MessageFactory::generated_factory();
  const std::unique_ptr<google::protobuf::Message> message(
      factory->GetPrototype(method->FindNestedTypeByName(kind))->New());
  message->ParseFromString(frame.body);
  static const std::regex ticket_pattern(R"(tickets?: "(\\.|[^"\\])*" )");
  return fmt::format("{} {}", kind,
                     std::regex_replace(message->ShortDebugString(), ticket_pattern, ""));
}

void log_frame(const ObservedCall& call, const FrameEvent& event) {
  if (call.method == pb::Probe::ID || call.method == pb::Ping::ID) return;
  const Descriptor* method = find_method(call.method);
  spdlog::trace("-> {} #{}.{} {} {}", event.destination.get_name(), event.connection_id,
                event.frame.call_id,
                method != nullptr ? method->name() : std::to_string(call.method),
                format_body(method, event.frame));
}

template <typename... Methods>
void observe_layout_replies(FrameMonitor& monitor,
                            const std::function<void(const pb::Layout&)>& observer) {
  const auto forward_layouts = [observer](auto&, const auto&, const auto& reply, auto&) {
    if constexpr (requires { reply.lease().layouts(); }) {
      for (const pb::Layout& layout : reply.lease().layouts()) observer(layout);
    } else if (reply.has_layout()) {
      observer(reply.layout());
    }
  };
  (monitor.observe_replies<Methods>(forward_layouts), ...);
}

ObservedPart get_write_part(const pb::Write::Request& request, int index) {
  const pb::Write::Part& part = request.parts(index);
  return {request.tickets(static_cast<int>(part.ticket_index())), part.stripe(), part.batch()};
}

}  // namespace

FrameMonitor::FrameMonitor(Simulator& simulator, SimulatedNetwork& network)
    : simulator_(simulator) {
  network.add_send_observer([this](const FrameEvent& event) { record_sent_frame(event); });
  network.add_receive_observer([this](const FrameEvent& event) {
    if (event.frame.kind != rpc::FrameKind::kRequest) return;
    ObservedCall& call = calls_.at(get_call_key(event));
    if (++call.receive_count == 1) call.receive_time = simulator_.get_time();
  });
}

void FrameMonitor::observe_layouts(std::function<void(const pb::Layout&)> observer) {
  observe_replies<pb::OpenPath>(
      [observer](const auto&, const auto&, const auto& reply, const auto&) {
        if (reply.open().has_layout()) observer(reply.open().layout());
      });
  observe_requests<pb::LayoutChanged>([observer](const auto& request, const auto&) {
    if (request.has_layout()) observer(request.layout());
  });
  observe_layout_replies<pb::Connect, pb::Renew, pb::Open, pb::LayoutGet, pb::LayoutCommit,
                         pb::LayoutReturn, pb::SyncRead, pb::StatPath>(*this, observer);
}

void FrameMonitor::observe_sent_parts(
    std::function<void(const ObservedPart&, const Buffer& payload)> observer) {
  add_observer(pb::Write::ID, rpc::FrameKind::kRequest,
               [observer = std::move(observer)](const auto& call, const auto& frame) {
                 const auto request = parse_message<pb::Write::Request>(call.body);
                 const BufferList payloads = split_payload(frame);
                 for (int index = 0; index < request.parts_size(); ++index)
                   observer(get_write_part(request, index), payloads.at(index));
               });
}

void FrameMonitor::observe_acknowledged_parts(
    std::function<void(const ObservedCall&, const ObservedPart&)> observer) {
  observe_replies<pb::Write>(
      [observer = std::move(observer)](auto& call, const auto& request, const auto& reply, auto&) {
        for (int index = 0; index < request.parts_size(); ++index) {
          if (std::ranges::count(reply.failures(), index, &pb::Write::Failure::part_index) == 0) {
            observer(call, get_write_part(request, index));
          }
        }
      });
}

const ObservedCall& FrameMonitor::get_call(const FrameEvent& event) const {
  return calls_.at(get_call_key(event));
}

FrameMonitor::CallKey FrameMonitor::get_call_key(const FrameEvent& event) {
  const Node& caller =
      event.frame.kind == rpc::FrameKind::kRequest ? event.source : event.destination;
  return {event.connection_id, caller.get_index(), event.frame.call_id};
}

void FrameMonitor::add_observer(uint16_t method, rpc::FrameKind kind, CallObserver observer) {
  observers_.emplace(std::pair{method, kind}, std::move(observer));
}

void FrameMonitor::record_sent_frame(const FrameEvent& event) {
  ObservedCall& call = calls_[get_call_key(event)];
  if (event.frame.kind == rpc::FrameKind::kRequest) {
    call = {&event.source, &event.destination, event.frame.method, event.frame.body,
            simulator_.get_time()};
  }
  if (spdlog::should_log(spdlog::level::trace)) log_frame(call, event);
  auto [position, end] = observers_.equal_range({call.method, event.frame.kind});
  for (; position != end; ++position) position->second(call, event.frame);
}

}  // namespace leasefs::simulation
