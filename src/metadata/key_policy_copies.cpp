#include "metadata/key_policy_copies.h"

#include <spdlog/spdlog.h>

namespace leasefs::metadata {
namespace {

constexpr Duration kPollInterval = 100ms;
constexpr Duration kRetryDelay = 500ms;
constexpr Duration kExchangeTimeout = 10s;
// After a restore, how long the first data server's reply waits for those of the others.
constexpr Duration kRecoveryTimeout = 10s;

}  // namespace

KeyPolicyCopies::KeyPolicyCopies(Term& term, const DataServers& servers,
                                 std::function<void(const pb::KeyPolicy&)> adopt_policy)
    : term_(term), servers_(servers), adopt_policy_(std::move(adopt_policy)) {
  if (!term.state.key_policies.empty() || term.state.settings.restore().number() != 0) {
    start_loop();
  }
}

void KeyPolicyCopies::start_loop() {
  if (!std::exchange(is_loop_running_, true)) scope_.spawn(run_exchanges());
}

void KeyPolicyCopies::record_change() {
  ++version_;
  start_loop();
}

Task<> KeyPolicyCopies::run_exchanges() {
  while (true) {
    co_await sleep_for(term_.runtime, kPollInterval);
    start_exchanges();
    if (!term_.state.settings.awaits_key_policies() || !is_recovery_complete()) continue;
    stored::Settings settings = term_.state.settings;
    settings.clear_awaits_key_policies();
    term_.write_settings(settings);
    spdlog::info("the key policies from before the restore are recovered");
  }
}

void KeyPolicyCopies::start_exchanges() {
  for (const RegisteredServer& server : servers_.get_servers()) {
    Copy& copy = copies_[server.id];
    if (!server.is_connected() || copy.is_exchanging ||
        (copy.version == version_ && copy.channel.lock() == server.channel)) {
      continue;
    }
    copy.is_exchanging = true;
    scope_.spawn(exchange_policies(server.id, server.channel));
  }
}

Task<> KeyPolicyCopies::exchange_policies(ServerId server_id, rpc::ChannelPointer channel) {
  const uint64_t version = version_;
  pb::ExchangeKeyPolicies::Request request;
  encode_key_policies(term_.state.key_policies, *request.mutable_policies());
  co_await term_.wait_until_durable();
  const auto response = co_await channel->call<pb::ExchangeKeyPolicies>(request, kExchangeTimeout);
  if (!response) {
    co_await sleep_for(term_.runtime, kRetryDelay);
    copies_[server_id].is_exchanging = false;
    co_return;
  }
  for (const pb::KeyPolicy& policy : response->reply.policies()) {
    if (const auto merged = merge_key_policy(term_.state.key_policies, policy)) {
      adopt_policy_(*merged);
    }
  }
  copies_[server_id] = {.channel = channel, .version = version};
  if (!first_reply_time_) first_reply_time_ = term_.runtime.get_time();
}

bool KeyPolicyCopies::has_version(ServerId server_id, uint64_t version) const {
  const Copy* copy = find_value(copies_, server_id);
  return copy != nullptr && copy->version >= version;
}

bool KeyPolicyCopies::is_recovery_complete() const {
  if (first_reply_time_ && term_.runtime.get_time() - *first_reply_time_ >= kRecoveryTimeout) {
    return true;
  }
  return std::ranges::all_of(servers_.get_servers(), [this](const RegisteredServer& server) {
    return has_version(server.id, 1) || term_.state.get_server(server.id).is_removed();
  });
}

Task<> KeyPolicyCopies::wait_until_saved() {
  const uint64_t version = version_;
  const auto is_awaited = [&](const RegisteredServer& server) {
    return server.health != Health::kDown && !has_version(server.id, version);
  };
  const LocalTime deadline = term_.runtime.get_time() + kExchangeTimeout;
  start_exchanges();
  while (std::ranges::any_of(servers_.get_servers(), is_awaited) &&
         term_.runtime.get_time() < deadline) {
    co_await sleep_for(term_.runtime, kPollInterval);
  }
}

}  // namespace leasefs::metadata
