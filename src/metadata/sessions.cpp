#include "metadata/sessions.h"

namespace leasefs::metadata {
namespace {

// A command without a lease probes the server within 1.4 s while it waits for a reply.
constexpr Duration kMaxCommandSilence = 3s;

auto make_expired_error(ClientId client_id) {
  return make_error(ErrorCode::kExpired, "the lease of client {} has expired or was evicted",
                    client_id);
}

}  // namespace

Result<Caller> identify_caller(rpc::ChannelPointer channel, const pb::RequestContext& context) {
  Caller caller{.channel = std::move(channel), .credentials = context.credentials()};
  if (const std::optional<uint32_t> user_id = caller.channel->get_peer().user_id) {
    if (context.has_credentials() && context.credentials().user_id() != *user_id) {
      return make_error(ErrorCode::kNotPermitted, "the key of user {} may not act as user {}",
                        *user_id, context.credentials().user_id());
    }
    caller.credentials.set_user_id(*user_id);
    caller.credentials.clear_may_read_all();
  }
  return caller;
}

Status Sessions::start_request(Caller& caller, const pb::RequestContext& context) {
  caller.client_id = caller.channel->get_owner_id();
  caller.request_id = context.request_id();
  if (context.has_caller_deadline()) caller.deadline = context.caller_deadline();
  caller.origin = context.origin();
  RETURN_IF_ERROR(check_channel(caller));
  ClientSession& session = sessions_.at(caller.client_id);
  session.disconnect_next_id = 0;
  const Client& client = term_.state.clients.at(caller.client_id);
  session.completed_below =
      std::max({session.completed_below, context.completed_below(), client.completed_below});
  session.attempts.erase(session.attempts.begin(),
                         session.attempts.lower_bound(session.completed_below));
  if (const RequestOutcome* outcome = find_value(client.outcomes, caller.request_id)) {
    caller.outcome = outcome->result_id;
    caller.outcome_file_id = outcome->file_id;
    return {};
  }
  RETURN_IF_ERROR(check_caller(caller));
  return caller.request_id == 0 ? Status() : start_attempt(caller, session);
}

Status Sessions::start_attempt(Caller& caller, ClientSession& session) {
  if (const std::optional<Error>* attempt = find_value(session.attempts, caller.request_id)) {
    if (*attempt) return tl::unexpected(**attempt);
    return make_error(ErrorCode::kRetryLater, "request {} is still running", caller.request_id);
  }
  const auto& outcomes = term_.state.clients.at(caller.client_id).outcomes;
  const bool is_about_to_shrink =
      !outcomes.empty() && outcomes.begin()->first < session.completed_below;
  if (session.attempts.size() + (is_about_to_shrink ? 0 : outcomes.size()) >= kMaxOutcomeCount &&
      caller.request_id != session.completed_below) {
    return make_error(ErrorCode::kRetryLater, "client {} has {} requests above completed_below {}",
                      caller.client_id, kMaxOutcomeCount, session.completed_below);
  }
  session.attempts.emplace(caller.request_id, std::nullopt);
  return {};
}

void Sessions::finish_request(const Caller& caller, const Error* error) {
  if (caller.request_id == 0 || caller.outcome || !check_channel(caller)) return;
  ClientSession& session = sessions_.at(caller.client_id);
  // A delayed duplicate must not succeed after the client has seen the request fail.
  if (error != nullptr && error->code != ErrorCode::kRetryLater) {
    session.attempts[caller.request_id] = *error;
  } else {
    session.attempts.erase(caller.request_id);
  }
}

Status Sessions::check_channel(const Caller& caller) const {
  if (caller.client_id == 0) {
    return make_error(ErrorCode::kInvalidArgument, "the request needs a preceding CONNECT");
  }
  const ClientSession* session = find_value(sessions_, caller.client_id);
  if (session == nullptr) return make_expired_error(caller.client_id);
  if (session->channel != caller.channel || !caller.channel->is_open()) {
    return make_error(ErrorCode::kDisconnected, "client {} has left the channel of the request",
                      caller.client_id);
  }
  return {};
}

Status Sessions::check_caller(const Caller& caller) const {
  RETURN_IF_ERROR(check_channel(caller));
  if (caller.is_abandoned) {
    return make_error(ErrorCode::kInterrupted, "the program has left request {}",
                      caller.request_id);
  }
  if (term_.state.clients.at(caller.client_id).identity.is_expired()) {
    return make_expired_error(caller.client_id);
  }
  const uint64_t completed_below = sessions_.at(caller.client_id).completed_below;
  if (caller.request_id != 0 && caller.request_id < completed_below) {
    return make_error(ErrorCode::kInvalidArgument, "request {} is below completed_below {}",
                      caller.request_id, completed_below);
  }
  return {};
}

Status Sessions::check_origin(const Caller& caller, const pb::Location& location,
                              ChangeScope scope) const {
  const pb::CallOrigin& origin = caller.origin;
  const bool is_late =
      origin.client_id() != 0 &&
      (origin.client_id() != caller.client_id ||
       term_.state.clients.at(caller.client_id).identity.last_silence_time() >= origin.time());
  if (!is_late || !recent_changes_.may_have_foreign_change(caller.credentials, location, origin,
                                                           caller.client_id, scope)) {
    return {};
  }
  return make_error(ErrorCode::kDataLost,
                    "client {} was silent or evicted during the call, and another client has "
                    "changed a file or directory of request {} meanwhile",
                    origin.client_id(), caller.request_id);
}

Status Sessions::check_deadline(const Caller& caller, const pb::Location& location,
                                ChangeScope scope) const {
  RETURN_IF_ERROR(check_origin(caller, location, scope));
  if (!caller.deadline ||
      !recent_changes_.may_have_changed(caller.credentials, location, *caller.deadline, scope)) {
    return {};
  }
  return make_error(ErrorCode::kFenced,
                    "a file of request {} has changed since its caller_deadline",
                    caller.request_id);
}

void Sessions::write_outcome(const Caller& caller, stored::Record record, uint64_t result_id,
                             FileId file_id) {
  if (caller.request_id != 0) {
    stored::Outcome& outcome = *record.add_mutations()->mutable_add_outcome();
    outcome.set_client_id(caller.client_id);
    outcome.set_request_id(caller.request_id);
    outcome.set_completed_below(sessions_.at(caller.client_id).completed_below);
    outcome.set_result_id(result_id);
    outcome.set_file_id(file_id);
  }
  if (!record.mutations().empty()) term_.write_record(std::move(record));
}

Result<const Layout*> Sessions::get_own_layout(const Caller& caller, LayoutId layout_id) const {
  const Layout* layout = term_.state.find_layout(layout_id);
  if (layout == nullptr) layout = term_.soft_layouts.find_layout(layout_id);
  if (layout != nullptr && layout->client_id == caller.client_id) return layout;
  RETURN_IF_ERROR(check_caller(caller));
  return make_error(ErrorCode::kBadStateid, "layout {} of client {} is unknown, closed or revoked",
                    layout_id, caller.client_id);
}

std::optional<std::string> Sessions::describe_waiting_request(const Caller& caller) const {
  if (caller.client_id == 0) {
    const Duration silence = term_.runtime.get_time() - caller.channel->get_last_receive_time();
    if (!caller.channel->is_open() || silence > kMaxCommandSilence) return std::nullopt;
    return fmt::format("{} from {}", caller.method_name, caller.channel->get_peer().address);
  }
  if (!check_caller(caller)) return std::nullopt;
  caller.is_abandoned =
      sessions_.at(caller.client_id).abandoned_request_ids.contains(caller.request_id);
  if (caller.is_abandoned || !lease_timers_.is_renewing(caller.client_id)) return std::nullopt;
  return fmt::format("{} of {}", caller.method_name,
                     describe_client(term_.state.clients.at(caller.client_id)));
}

void Sessions::record_conflict(ClientId holder_id, const Caller& caller) {
  if (lease_timers_.record_attempt(holder_id, caller.client_id)) {
    evict_silent_holder(holder_id, caller);
  }
}

void Sessions::evict_silent_holder(ClientId holder_id, const Caller& caller) {
  if (lease_timers_.is_renewing(holder_id)) return;
  if (auto request = describe_waiting_request(caller)) {
    lease_timers_.end_lease_early(holder_id, std::move(*request));
  }
}

void Sessions::record_killed_writer(const File& file) {
  // The other ranks of the job follow at once, and would each visit all layouts again.
  const LocalTime now = term_.runtime.get_time();
  const LocalTime min_time = now - term_.options.lease / 4;
  if (file.open_transaction_count <= 1) return;
  absl::erase_if(kill_times_, [&](const auto& entry) { return entry.second < min_time; });
  if (!kill_times_.emplace(file.id, now).second) return;
  const State& state = term_.state;
  const auto is_of_other_job = [&](LayoutId layout_id) {
    const Layout& layout = state.layouts.at(layout_id);
    return layout.sets_loss_state() && !kill_times_.contains(layout.file_id);
  };
  for (const Layout* layout : state.prefetch_layouts(file.layout_ids)) {
    uint64_t& next_id = sessions_.at(layout->client_id).disconnect_next_id;
    if (layout->may_write && next_id == 0 &&
        std::ranges::none_of(state.clients.at(layout->client_id).layout_ids, is_of_other_job)) {
      next_id = last_disconnect_id_ = state.next_id;
    }
  }
}

rpc::ChannelPointer Sessions::find_channel(ClientId client_id) const {
  const ClientSession* session = find_value(sessions_, client_id);
  const bool is_open = session != nullptr && session->channel && session->channel->is_open();
  return is_open ? session->channel : nullptr;
}

}  // namespace leasefs::metadata
