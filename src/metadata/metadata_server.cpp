#include "metadata/metadata_server.h"

#include <spdlog/spdlog.h>

#include "metadata/active_service.h"
#include "metadata/restore/restore_service.h"
#include "metadata/servers/handover_policy.h"
#include "metadata/state/snapshot.h"
#include "metadata/term_clocks.h"
#include "protocol/link.pb.h"
#include "rpc/server.h"

namespace leasefs::metadata {
namespace {

constexpr Duration kLocateTimeout = 2s;

Status check_options(const MetadataServerOptions& options) {
  if (options.lease <= 0s || options.failure_timeout <= 0s || options.mirror_count == 0 ||
      options.stripe_unit == 0) {
    return make_error(ErrorCode::kInvalidArgument,
                      "lease, failure_timeout, mirror_count and stripe_unit must be positive");
  }
  pb::StripingOptions striping;
  striping.set_stripe_unit(options.stripe_unit);
  striping.set_mirror_count(options.mirror_count);
  return check_striping(striping);
}

class JournaledServer final : public MetadataServer, private journal::StateMachine {
 public:
  JournaledServer(Runtime& runtime, journal::Store& store, prometheus::Registry& metrics,
                  MetadataServerOptions options)
      : runtime_(runtime),
        options_(std::move(options)),
        metrics_(metrics),
        activated_(runtime),
        handover_policy_(runtime),
        journal_(runtime, store, *this, options_.journal),
        dispatcher_(std::in_place),
        server_(runtime, *dispatcher_, [this](rpc::Channel& channel) {
          if (service_) service_->handle_closed_channel(channel);
        }) {
    add_link_handlers();
  }

  Status listen(rpc::Network& network) {
    // A heartbeat that waited behind thousands of clients would make its server count as down.
    network.enable_priorities();
    network.enable_arrival_times();
    RETURN_IF_ERROR(server_.listen(network, options_.listen_address));
    return {};
  }

  [[nodiscard]] bool is_active() const override { return term_ != nullptr; }
  void update_gauges() override {
    if (service_) service_->update_gauges();
    if (restore_service_) restore_service_->update_gauges();
  }

 private:
  // The clock of a term had reached `time` at `receive_time`.
  Status apply_record(std::string_view record) override {
    RETURN_IF_ERROR(apply_serialized_record(state_, record));
    return state_.legacy.check_exact();
  }
  std::string serialize_state() override { return serialize_snapshot(state_); }
  // The first record of this format converts the state of an earlier one.
  [[nodiscard]] bool can_serialize_state() const override {
    return state_.format_version == kFormatVersion;
  }
  Status restore_state(std::string_view bytes) override {
    RETURN_IF_ERROR(restore_snapshot(bytes, state_));
    return state_.legacy.check_exact();
  }

  void start_term(uint64_t term) override {
    spdlog::info("{} is active in term {} with {} inodes, {} clients and {} layouts", options_.name,
                 term, state_.inodes.size(), state_.clients.size(), state_.layouts.size());
    handover_policy_.record_term_start();
    if (state_.settings.has_pending_restore()) {
      restore_service_.emplace(runtime_, journal_, state_, options_, metrics_, term, *dispatcher_);
      term_ = &restore_service_->get_term();
    } else {
      service_.emplace(runtime_, journal_, state_, options_, metrics_, term, *dispatcher_);
      term_ = &service_->get_term();
    }
    activated_.notify_all();
  }

  void end_term() override {
    spdlog::warn("{} is no longer active", options_.name);
    handover_policy_.record_term_end();
    server_.close_channels();
    // Cancels every running request. The new dispatcher has the address that `server_` refers to.
    dispatcher_.emplace();
    term_ = nullptr;
    service_.reset();
    restore_service_.reset();
    metrics_.reset_gauges();
    add_link_handlers();
  }

  uint32_t prepare_handover_offer() override {
    if (!service_) return 0;
    return handover_policy_.prepare_offer(service_->get_term(), service_->get_data_servers());
  }
  [[nodiscard]] bool is_offer_speculative() const override {
    return handover_policy_.is_offer_speculative();
  }
  size_t count_waiting_peers() override { return handover_policy_.count_waiting_peers(); }

  int64_t get_leader_time() override { return term_ ? term_->get_time() : 0; }
  void record_leader_time(uint64_t term, int64_t time) override {
    term_clocks_.record_leader_time(term, time);
  }

  void add_link_handlers() {
    dispatcher_->add_handler(rpc::Role::kClient, this, &JournaledServer::locate_server);
    dispatcher_->add_handler(rpc::Role::kClient, this, &JournaledServer::probe_clock);
    dispatcher_->add_handler(rpc::Role::kClient, this, &JournaledServer::read_clocks);
  }

  [[nodiscard]] auto make_standby_error() const {
    return make_error(ErrorCode::kNotActive, "metadata server {} is a standby", options_.name);
  }

  Task<Result<rpc::Response<pb::Locate>>> locate_server(rpc::Call<pb::Locate> call) {
    if (!term_) co_await activated_.wait(kLocateTimeout);
    if (!term_) {
      handover_policy_.record_failed_locate(call.channel);
      co_return make_standby_error();
    }
    co_await journal_.wait_until_durable();
    pb::Locate::Reply reply;
    reply.set_term(term_->number);
    co_return reply;
  }

  Task<Result<rpc::Response<pb::Probe>>> probe_clock(rpc::Call<pb::Probe> call) {
    if (!term_) co_return make_standby_error();
    pb::Probe::Reply reply;
    reply.set_term(term_->number);
    reply.set_is_clock_trusted(runtime_.is_clock_trusted());
    reply.set_client_count(state_.clients.size());
    reply.set_residence_ns((runtime_.get_time() - call.channel->get_last_arrival_time()).count());
    reply.set_time(term_->get_time());
    if (reply.time() > state_.settings.time_ceiling()) {
      co_return make_error(ErrorCode::kRetryLater, "the cluster time has passed its ceiling");
    }
    if (call.request.should_confirm_term()) {
      service_->get_term().write_record({});
      co_await journal_.wait_until_durable();
    }
    co_return reply;
  }

  Task<Result<rpc::Response<pb::ReadClocks>>> read_clocks(rpc::Call<pb::ReadClocks> /*call*/) {
    co_return term_clocks_.read_clocks(state_.settings);
  }

  Runtime& runtime_;
  const MetadataServerOptions options_;
  Metrics metrics_;
  State state_;
  Condition activated_;
  HandoverPolicy handover_policy_;
  TermClockReader term_clocks_{runtime_};
  journal::Journal journal_;
  std::optional<ActiveService> service_;
  std::optional<RestoreService> restore_service_;
  Term* term_ = nullptr;  // Of the service that is running.
  std::optional<rpc::Dispatcher> dispatcher_;
  rpc::Server server_;
};

}  // namespace

Result<std::unique_ptr<MetadataServer>> MetadataServer::start(Runtime& runtime,
                                                              rpc::Network& network,
                                                              journal::Store& store,
                                                              prometheus::Registry& metrics,
                                                              MetadataServerOptions options) {
  RETURN_IF_ERROR(check_options(options));
  auto server = std::make_unique<JournaledServer>(runtime, store, metrics, std::move(options));
  RETURN_IF_ERROR(server->listen(network));
  return server;
}

}  // namespace leasefs::metadata
