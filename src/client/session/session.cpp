#include "client/session/session.h"

#include "client/session/open_file.h"

namespace leasefs::client {
namespace {

class ConnectedSession final : public Session {
 public:
  ConnectedSession(Runtime& runtime, rpc::Network& network, std::shared_ptr<DataServerPool> pool,
                   SessionOptions options)
      : commits_for_sizes_(!options.commits_by_age),
        state_(runtime, network, std::move(pool), std::move(options)) {}

  Task<Status> wait_until_connected(Duration timeout) {
    CO_ASSIGN_OR_RETURN(const std::shared_ptr<Lease> lease, state_.get_lease());
    co_return co_await lease->wait_until_connected(timeout);
  }

  [[nodiscard]] ClientId get_client_id() const override { return state_.get_client_id(); }
  [[nodiscard]] uint64_t get_lock_loss_count() override {
    return state_.get_locks().get_loss_count();
  }
  [[nodiscard]] std::map<FileId, uint64_t> list_lost_locks() override {
    return state_.get_locks().list_lost_locks();
  }
  [[nodiscard]] uint64_t count_transfers() override {
    DataServerPool& pool = state_.get_pool();
    return pool.get_read_permits().get_release_count() +
           pool.get_replication_permits().get_release_count();
  }
  NameLeases& get_name_leases() override { return state_.get_name_leases(); }
  OriginClock& get_origin_clock() override { return state_.get_origin_clock(); }
  void enable_timeouts() override { state_.enable_timeouts(); }
  Task<Status> disconnect() override { return state_.disconnect(); }
  Task<> connect_to_data_servers() override { return state_.get_pool().connect_to_servers(); }

  Task<Result<std::shared_ptr<File>>> open(pb::Open::Request request,
                                           OpenOptions options) override {
    return state_.run_with_origin(open_descriptor(std::move(request), options));
  }

  Task<Result<bool>> migrate_file(MigrationRequest request) override {
    return client::migrate_file(state_, std::move(request));
  }

  Task<Result<pb::Stat::Reply>> call(pb::Stat::Request request) override {
    if (auto reply = co_await state_.get_name_leases().find_attributes(request)) {
      co_return std::move(*reply);
    }
    for (bool has_waited = false;;) {
      CO_ASSIGN_OR_RETURN(auto reply, co_await state_.call<pb::Stat>(request));
      const auto file = state_.find_file(reply.attributes().file_id());
      if (file && !std::exchange(has_waited, true) &&
          co_await commit_for_size(*file, reply.attributes().size())) {
        continue;
      }
      include_own_writes(*reply.mutable_attributes(), commits_for_sizes_);
      co_return reply;
    }
  }
  Task<Result<pb::Stat::Reply>> stat_committed(pb::Stat::Request request) override {
    if (auto reply = co_await state_.get_name_leases().find_attributes(request)) {
      co_return std::move(*reply);
    }
    co_return co_await state_.call<pb::Stat>(std::move(request));
  }
  Task<Result<pb::StatPath::Reply>> call(pb::StatPath::Request request) override {
    return complete_path(state_.stat_path(std::move(request)));
  }
  Task<Result<pb::StatPath::Reply>> call(pb::OpenPath::Request request) override {
    return complete_path(state_.look_up_path(std::move(request)));
  }
  Task<Result<pb::MakeNode::Reply>> call(pb::MakeNode::Request request) override {
    return state_.call<pb::MakeNode>(std::move(request));
  }
  Task<Result<pb::Link::Reply>> call(pb::Link::Request request) override {
    return call_for_attributes<pb::Link>(std::move(request));
  }
  Task<Result<pb::Remove::Reply>> call(pb::Remove::Request request) override {
    return state_.run_with_origin(state_.call<pb::Remove>(std::move(request)));
  }
  Task<Result<pb::Rename::Reply>> call(pb::Rename::Request request) override {
    return state_.run_with_origin(rename_entry(std::move(request)));
  }
  Task<Result<pb::GetExtendedAttributes::Reply>> call(
      pb::GetExtendedAttributes::Request request) override {
    return state_.call<pb::GetExtendedAttributes>(std::move(request));
  }
  Task<Result<pb::SetExtendedAttribute::Reply>> call(
      pb::SetExtendedAttribute::Request request) override {
    return state_.run_with_origin(state_.call<pb::SetExtendedAttribute>(std::move(request)));
  }
  Task<Result<pb::StatFileSystem::Reply>> call(pb::StatFileSystem::Request request) override {
    return state_.call<pb::StatFileSystem>(std::move(request));
  }

  Task<Result<pb::ReadDirectory::Reply>> call(pb::ReadDirectory::Request request) override {
    CO_ASSIGN_OR_RETURN(auto reply, co_await state_.get_name_leases().read_directory(request));
    if (commits_for_sizes_) {
      bool has_committed = false;
      for (const pb::DirectoryEntry& entry : reply.entries()) {
        const auto file = state_.find_file(entry.attributes().file_id());
        if (file && co_await commit_for_size(*file, entry.attributes().size()))
          has_committed = true;
      }
      if (has_committed) {
        CO_ASSIGN_OR_RETURN(reply, co_await state_.get_name_leases().read_directory(request));
      }
    }
    for (pb::DirectoryEntry& entry : *reply.mutable_entries()) {
      include_own_writes(*entry.mutable_attributes(), commits_for_sizes_);
    }
    co_return reply;
  }

  Task<Result<pb::SetAttributes::Reply>> call(pb::SetAttributes::Request request) override {
    return state_.run_with_origin(set_attributes(std::move(request)));
  }

 private:
  Task<Result<std::shared_ptr<File>>> open_descriptor(pb::Open::Request request,
                                                      OpenOptions options) {
    if (request.truncate() && !request.must_create()) co_await commit_before_truncate(request);
    if (auto deferred = co_await state_.get_deferred_opens().try_open(request, options)) {
      CO_RETURN_IF_ERROR(check_precondition(co_await get_precondition()));
      co_return deferred;
    }
    CO_ASSIGN_OR_RETURN(auto opened, co_await open_file(state_, std::move(request), options));
    const auto file = state_.find_file(opened->get_file_id());
    const bool has_waited = co_await wait_for_extending_commits(*file, file->view.get_size());
    if (has_waited || file->view.get_unseen_end() > file->view.get_size()) {
      co_await refresh_view(opened->get_file_id());
    }
    co_return opened;
  }

  Task<Result<pb::Rename::Reply>> rename_entry(pb::Rename::Request request) {
    LossReporter& reporter = state_.get_loss_reporter();
    const uint64_t reopen_count = reporter.get_finished_reopen_count();
    auto reply = co_await state_.call<pb::Rename>(request);
    if (!has_error(reply, ErrorCode::kDataLost)) co_return reply;
    // The request may have overtaken the empty report that follows a reopen of the source.
    co_await reporter.wait_until_reopened();
    if (reporter.get_finished_reopen_count() == reopen_count) co_return reply;
    co_return co_await state_.call<pb::Rename>(std::move(request));
  }

  Task<Result<pb::SetAttributes::Reply>> set_attributes(pb::SetAttributes::Request request) {
    const bool changes_size = request.has_size();
    if (changes_size) {
      co_await commit_before_truncate(request);
    } else if (request.location().path().empty()) {
      co_await commit_writes(request.location().base_id());
    }
    CO_ASSIGN_OR_RETURN(auto reply, co_await state_.call<pb::SetAttributes>(std::move(request)));
    if (changes_size) co_await refresh_view(reply.attributes().file_id());
    include_own_writes(*reply.mutable_attributes());
    co_return reply;
  }

  Task<Result<pb::StatPath::Reply>> complete_path(Task<Result<pb::StatPath::Reply>> lookup) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await lookup);
    if (reply.steps().empty()) co_return reply;
    pb::Attributes& last_step = *reply.mutable_steps()->rbegin();
    const auto file = state_.find_file(last_step.file_id());
    if (file && file->get_uncommitted_end() > 0) {
      reply.mutable_steps()->RemoveLast();
    } else {
      include_own_writes(last_step);
    }
    co_return reply;
  }

  template <typename M>
  Task<Result<typename M::Reply>> call_for_attributes(typename M::Request request) {
    CO_ASSIGN_OR_RETURN(auto reply, co_await state_.call<M>(std::move(request)));
    include_own_writes(*reply.mutable_attributes());
    co_return reply;
  }

  // A commit whose reply is outstanding may have been applied and then truncated by another client,
  // so its writes prove no size. Returns true if one that ends beyond `size` was running.
  static Task<bool> wait_for_extending_commits(const SharedFile& file, uint64_t size) {
    const bool is_running = std::ranges::any_of(file.handles, [&](Handle* handle) {
      const Writer& writer = handle->get_writer();
      return writer.is_commit_running() && writer.get_uncommitted_range().end > size;
    });
    if (is_running) co_await file.commit_writes({size, kMaxFileSize});
    co_return is_running;
  }

  // A size that a program has seen must survive the loss of the lease. Returns true if a commit may
  // have outdated `size`.
  Task<bool> commit_for_size(const SharedFile& file, uint64_t size) const {
    if (!commits_for_sizes_) co_return co_await wait_for_extending_commits(file, size);
    if (file.get_uncommitted_end() <= size) co_return false;
    co_await file.commit_writes({size, kMaxFileSize});
    co_return true;
  }

  Task<> commit_writes(FileId file_id) {
    if (const auto file = state_.find_file(file_id)) co_await file->commit_writes(kWholeFile);
  }

  // A truncate removes only committed bytes.
  template <typename Request>
  Task<> commit_before_truncate(const Request& request) {
    if (request.location().path().empty()) {
      co_await commit_writes(request.location().base_id());
    } else if (state_.has_uncommitted_writes()) {
      pb::Stat::Request lookup;
      *lookup.mutable_context() = request.context();
      *lookup.mutable_location() = request.location();
      const auto reply = co_await state_.call<pb::Stat>(std::move(lookup));
      if (reply) co_await commit_writes(reply->attributes().file_id());
    }
  }

  void include_own_writes(pb::Attributes& attributes, bool must_be_committed = false) const {
    const auto file = state_.find_file(attributes.file_id());
    if (!file) return;
    // A commit may have overtaken the reply.
    if (file->view.get_change_count() > attributes.change_count()) {
      attributes.set_size(file->view.get_size());
      attributes.clear_hole_bytes();
    }
    if (must_be_committed) return;
    attributes.set_size(std::max(attributes.size(), file->get_uncommitted_end()));
  }

  Task<> refresh_view(FileId file_id) {
    const auto file = state_.find_file(file_id);
    if (!file) co_return;
    const auto found = std::ranges::find_if(file->handles, [](Handle* handle) {
      return handle->get_layout().get_status().has_value();
    });
    if (found == file->handles.end()) co_return;
    const std::shared_ptr<Handle> handle = (*found)->shared_from_this();
    // If the layout has ended, the handle gets the view when it reopens.
    std::ignore = co_await handle->get_layout().refresh();
  }

  bool commits_for_sizes_;
  SessionState state_;
};

}  // namespace

Task<Result<std::unique_ptr<Session>>> Session::connect(Runtime& runtime, rpc::Network& network,
                                                        std::shared_ptr<DataServerPool> pool,
                                                        SessionOptions options, Duration timeout) {
  if (options.metadata_addresses.empty()) {
    co_return make_error(ErrorCode::kInvalidArgument, "metadata_addresses is empty");
  }
  if (!pool) pool = create_data_server_pool(runtime, network);
  auto session =
      std::make_unique<ConnectedSession>(runtime, network, std::move(pool), std::move(options));
  CO_RETURN_IF_ERROR(co_await session->wait_until_connected(timeout));
  co_return std::move(session);
}

}  // namespace leasefs::client
