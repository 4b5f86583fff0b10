#include "data/service/notice_relay.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include "data/service/message_file.h"

namespace leasefs::data {
namespace {

constexpr size_t kMaxNoticeCount = 32'768;
constexpr Duration kRelayCallTimeout = 5s;

template <typename Notices, typename Message>
void encode_notices(const Notices& notices, Message& message) {
  for (const auto& [key, announced_end] : notices) {
    pb::ForwardNotices::Notice& notice = *message.add_notices();
    notice.set_layout_id(key.first);
    notice.set_announced_transaction(key.second);
    notice.set_announced_end(announced_end);
  }
}

}  // namespace

NoticeRelay::NoticeRelay(SharedContext& server, DiskRouter& router, const DiskManager& disks,
                         rpc::Dispatcher& dispatcher)
    : server_(server), router_(router), disks_(disks) {
  dispatcher.add_handler(rpc::Role::kClient, this, &NoticeRelay::handle_notice);
}

Task<Result<rpc::Response<pb::RelayNotice>>> NoticeRelay::handle_notice(
    rpc::Call<pb::RelayNotice> call) {
  CO_RETURN_IF_ERROR(server_.admission.check_key(call.channel->get_peer()));
  CO_ASSIGN_OR_RETURN(const pb::Ticket ticket,
                      verify_ticket(call.request.ticket(), server_.options.ticket_key));
  const Notices::key_type key{ticket.layout_id(), call.request.announced_transaction()};
  if (notices_.size() >= kMaxNoticeCount && !notices_.contains(key)) {
    co_return make_error(ErrorCode::kRetryLater, "the data server already has {} write notices",
                         kMaxNoticeCount);
  }
  uint64_t& announced_end = notices_[key];
  announced_end = std::max(announced_end, call.request.announced_end());
  start_disk_updates();
  co_return pb::RelayNotice::Reply();
}

void NoticeRelay::start_forwarding(const rpc::ChannelPointer& channel) {
  if (!notices_.empty() && scope_.get_task_count() == 0) scope_.spawn(forward_notices(channel));
}

Task<> NoticeRelay::forward_notices(rpc::ChannelPointer channel) {
  pb::ForwardNotices::Request request;
  encode_notices(notices_, request);
  const auto response = co_await channel->call<pb::ForwardNotices>(request, kRelayCallTimeout);
  if (!response && !has_error(response, ErrorCode::kNotSupported)) co_return;
  for (const pb::ForwardNotices::Notice& notice : request.notices()) {
    const Notices::key_type key{notice.layout_id(), notice.announced_transaction()};
    if (notices_.at(key) == notice.announced_end()) notices_.erase(key);
  }
}

void NoticeRelay::start_disk_updates() {
  if (disks_.get_identity().cluster_id() == 0) return;
  for (const DiskPointer& disk : router_.list_disks()) {
    DiskState& state = disk_states_[disk->get_path()];
    if (!state.is_updating && !disk->is_stalled()) disk_scope_.spawn(update_disk(disk, state));
  }
}

// The notices that arrive during one save share the next one.
Task<> NoticeRelay::update_disk(DiskPointer disk, DiskState& state) {
  state.is_updating = true;
  const absl::Cleanup on_exit = [&] { state.is_updating = false; };
  if (state.loaded_disk.lock() != disk) {
    Result<Notices> loaded = co_await load_notices(disk);
    if (!loaded) co_return;
    merge_notices(*loaded);
    state.loaded_disk = disk;
    state.reserve = ReservedMessageFile(kReservedNoticesName);
    state.saved_notices = std::move(*loaded);
    // The file is corrupt, or of another cluster.
    if (disk->has_notice_file() && state.saved_notices->empty()) state.saved_notices.reset();
  }
  if (!state.reserve.is_loaded()) {
    const Result<std::string> body = co_await state.reserve.load_message(disk->get_storage());
    if (body) merge_notices(parse_notices(*body));
  }
  Notices notices;
  do {
    notices = notices_;
    co_await update_files(disk, state, notices);
  } while (notices != notices_);
}

Task<> NoticeRelay::update_files(DiskPointer disk, DiskState& state, const Notices& notices) {
  Status status;
  if (state.saved_notices != notices) {
    state.saved_notices.reset();
    status = co_await save_notices(disk, notices);
    if (status) state.saved_notices = notices;
  }
  co_await state.reserve.allocate_file(disk->get_storage());
  std::string content = status ? std::string() : serialize_notices(notices);
  const Status reserve_status =
      co_await state.reserve.save_message(disk->get_storage(), std::move(content));
  if (!status && !state.has_save_failed) {
    spdlog::warn("cannot save {} write notices in {}: {}; using the file '{}'", notices.size(),
                 disk->get_path(), status.error().message, kReservedNoticesName);
  }
  if (!status && !reserve_status && !state.has_reserve_failed) {
    spdlog::error("a restart would lose write notices of {}: {}", disk->get_path(),
                  reserve_status.error().message);
  }
  state.has_save_failed = !status;
  state.has_reserve_failed = !status && !reserve_status;
}

Task<Result<NoticeRelay::Notices>> NoticeRelay::load_notices(DiskPointer disk) {
  if (!disk->has_notice_file()) co_return Notices();
  CO_ASSIGN_OR_RETURN(const std::string body, co_await load_message_file(disk, kWriteNoticesName));
  co_return parse_notices(body);
}

Task<Status> NoticeRelay::save_notices(DiskPointer disk, const Notices& notices) {
  if (notices.empty()) {
    // A crash may undo the removal. The metadata server ignores repeated notices.
    const Status status = co_await disk->get_storage().get_disk().remove_file(kWriteNoticesName);
    co_return has_error(status, ErrorCode::kNotFound) ? Status() : status;
  }
  co_return co_await save_message_file(disk, kWriteNoticesName, serialize_notices(notices));
}

void NoticeRelay::merge_notices(const Notices& notices) {
  for (const auto& [key, loaded_end] : notices) {
    uint64_t& announced_end = notices_[key];
    announced_end = std::max(announced_end, loaded_end);
  }
}

NoticeRelay::Notices NoticeRelay::parse_notices(const std::string& body) const {
  Notices notices;
  pb::StoredNotices stored;
  if (stored.ParseFromString(body) && stored.cluster_id() == disks_.get_identity().cluster_id()) {
    for (const pb::ForwardNotices::Notice& notice : stored.notices()) {
      notices[{notice.layout_id(), notice.announced_transaction()}] = notice.announced_end();
    }
  }
  return notices;
}

std::string NoticeRelay::serialize_notices(const Notices& notices) const {
  if (notices.empty()) return "";
  pb::StoredNotices stored;
  stored.set_cluster_id(disks_.get_identity().cluster_id());
  encode_notices(notices, stored);
  return stored.SerializeAsString();
}

}  // namespace leasefs::data
