// Keeps a delayed or duplicated request of a command from undoing a later command. Such requests
// have no lease, and so no request id. See journal/bugs/late-operator-request.md.
#pragma once

#include "common/checksum.h"
#include "metadata/loss_time.h"
#include "metadata/term.h"

namespace leasefs::metadata {

class CommandOrder {
 public:
  explicit CommandOrder(Term& term);

  // Fails with kRetryLater if the subject of `request` may have changed since its send_time. A
  // command that still waits then sends it again, with a new time.
  template <typename Request>
  Status admit_request(const Request& request) {
    // Only a new loss outdates an ACCEPTLOSS.
    constexpr bool kAcceptsLoss = std::is_same_v<Request, pb::AcceptLoss::Request>;
    const ClusterTime change_time = kAcceptsLoss ? loss_time_.get_time() : get_change_time(request);
    if (request.has_send_time() && request.send_time() <= change_time) {
      return make_error(ErrorCode::kRetryLater,
                        "send_time {} precedes another change of the request's subject at {}",
                        request.send_time(), change_time);
    }
    if (!kAcceptsLoss) get_change_time(request) = term_.get_time();
    return {};
  }

  // Returns the reply to an earlier copy of `request` that has succeeded in any term.
  template <typename M>
  [[nodiscard]] std::optional<typename M::Reply> find_reply(
      const typename M::Request& request) const {
    const auto& replies = term_.state.command_replies;
    const auto entry = replies.find(get_request_key(request));
    typename M::Reply reply;
    if (entry == replies.end() || !reply.ParseFromString(entry->second.reply())) {
      return std::nullopt;
    }
    return reply;
  }
  // True if an earlier copy of `request` has made its change, and has no journaled reply.
  template <typename Request>
  [[nodiscard]] bool is_reply_pending(const Request& request) const {
    const auto* entry = find_value(term_.state.command_replies, get_request_key(request));
    return entry != nullptr && entry->reply() == kPendingReply;
  }
  // Call them around the handler, which must write its change before it first waits.
  template <typename Request>
  void start_execution(const Request& request) {
    if (!has_valid_send_time(request)) return;
    term_.attach_mutation(make_reply_mutation(get_request_key(request), kPendingReply));
  }
  void finish_execution() { term_.attach_mutation(std::nullopt); }
  template <typename M>
  void record_reply(const typename M::Request& request, const typename M::Reply& reply) {
    if (!has_valid_send_time(request)) return;
    write_reply(get_request_key(request), reply.SerializeAsString());
  }

 private:
  using RequestKey = std::pair<ClusterTime, uint32_t>;  // The send_time and a checksum.

  // Subjects share slots, so the times are upper bounds.
  static constexpr size_t kSlotCount = 256;
  // No message has this encoding, so every release parses it as no reply.
  static constexpr std::string_view kPendingReply = "\xff";

  template <typename Request>
  [[nodiscard]] bool has_valid_send_time(const Request& request) const {
    return request.has_send_time() && request.send_time() <= term_.get_time();
  }
  template <typename Request>
  static RequestKey get_request_key(const Request& request) {
    return {request.send_time(),
            compute_crc32c(request.GetTypeName() + request.SerializeAsString())};
  }
  template <typename Request>
  ClusterTime& get_change_time(const Request& request) {
    if constexpr (requires { request.server_name(); }) {
      return get_slot(request.server_name());
    } else if constexpr (requires { request.name(); }) {
      return get_slot(request.name());
    } else {
      return get_slot(Request::descriptor()->full_name());
    }
  }
  ClusterTime& get_slot(std::string_view subject);
  static stored::Mutation make_reply_mutation(RequestKey key, std::string_view reply);
  void write_reply(RequestKey key, std::string_view reply);

  Term& term_;
  LossTime loss_time_;
  std::vector<ClusterTime> change_times_;
};

}  // namespace leasefs::metadata
