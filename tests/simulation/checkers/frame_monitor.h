// Pairs the request and reply frames of a simulated network, and passes them on as messages.
// LEASEFS_SIMULATION_LOG=trace prints every call except the periodic ones.
#pragma once

#include "protocol/data.pb.h"
#include "protocol/types.pb.h"
#include "simulation/network.h"

namespace leasefs::simulation {

struct ObservedCall {
  const Node* caller = nullptr;
  const Node* callee = nullptr;
  uint16_t method = 0;
  std::string body;
  SimulatedTime send_time{};
  std::optional<SimulatedTime> receive_time;  // Of the first copy.
  uint32_t receive_count = 0;
};

// One part of a WRITE.
struct ObservedPart {
  const std::string& ticket;
  uint32_t stripe;
  const pb::Batch& batch;
};

template <typename Message>
Message parse_message(const std::string& body) {
  Message message;
  LEASEFS_CHECK(message.ParseFromString(body));
  return message;
}

// Observers are invoked when the frame is sent, whether or not it arrives.
class FrameMonitor {
 public:
  using CallObserver = std::function<void(const ObservedCall&, const rpc::Frame&)>;

  FrameMonitor(Simulator& simulator, SimulatedNetwork& network);

  // Invokes `observer(request, payload)`.
  template <typename M, typename Observer>
  void observe_requests(Observer observer) {
    add_observer(M::ID, rpc::FrameKind::kRequest, [=](const auto& call, const auto& frame) {
      observer(parse_message<typename M::Request>(call.body), frame.payload);
    });
  }
  // Invokes `observer(call, request, reply, payload)`.
  template <typename M, typename Observer>
  void observe_replies(Observer observer) {
    add_observer(M::ID, rpc::FrameKind::kReply, [=](const auto& call, const auto& frame) {
      observer(call, parse_message<typename M::Request>(call.body),
               parse_message<typename M::Reply>(frame.body), frame.payload);
    });
  }
  // Invokes `observer(request, error_code)`.
  template <typename M, typename Observer>
  void observe_errors(Observer observer) {
    add_observer(M::ID, rpc::FrameKind::kError, [=](const auto& call, const auto& frame) {
      observer(parse_message<typename M::Request>(call.body),
               static_cast<ErrorCode>(parse_message<pb::ErrorReply>(frame.body).code()));
    });
  }
  void observe_sent_parts(std::function<void(const ObservedPart&, const Buffer& payload)> observer);
  void observe_acknowledged_parts(
      std::function<void(const ObservedCall&, const ObservedPart&)> observer);
  // Invokes `observer` for each layout state in any message of a metadata server.
  void observe_layouts(std::function<void(const pb::Layout&)> observer);

  // Returns the request that a frame carries or answers.
  [[nodiscard]] const ObservedCall& get_call(const FrameEvent& event) const;

 private:
  using CallKey = std::tuple<uint64_t, uint32_t, uint64_t>;

  static CallKey get_call_key(const FrameEvent& event);
  void add_observer(uint16_t method, rpc::FrameKind kind, CallObserver observer);
  void record_sent_frame(const FrameEvent& event);

  Simulator& simulator_;
  std::map<CallKey, ObservedCall> calls_;
  std::multimap<std::pair<uint16_t, rpc::FrameKind>, CallObserver> observers_;
};

}  // namespace leasefs::simulation
