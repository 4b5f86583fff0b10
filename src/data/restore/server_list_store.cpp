#include "data/restore/server_list_store.h"

#include <set>

#include "data/disk/directory.h"
#include "data/service/message_file.h"

namespace leasefs::data {
namespace {

Task<Status> update_file(DiskPointer disk, std::string content) {
  const Result<std::string> stored = co_await load_message_file(disk, kServerListName);
  if (stored && *stored == content) co_return Status();
  co_return co_await save_message_file(disk, kServerListName, content);
}

}  // namespace

Task<Result<rpc::Response<pb::SaveServerList>>> ServerListStore::save_list(
    rpc::Call<pb::SaveServerList> call) {
  // The caller repeats its request, so none queues behind a disk that hangs.
  const pb::DiskIdentity& identity = disks_.get_identity();
  if (identity.cluster_id() == 0 || !mutex_.can_acquire(1)) {
    co_return make_error(ErrorCode::kRetryLater, "the server list cannot be saved yet");
  }
  const auto permit = co_await mutex_.acquire();
  const std::string content = call.request.servers().SerializeAsString();
  Status status = make_error(ErrorCode::kNotReady, "no disk is available");
  for (const DiskPointer& disk : router_.list_disks()) {
    if (disk->is_stalled()) continue;
    Status result = co_await update_file(disk, content);
    if (!status) status = std::move(result);
  }
  CO_RETURN_IF_ERROR(status);
  co_return pb::SaveServerList::Reply();
}

Task<Result<pb::ServerList>> ServerListStore::load_lists() {
  pb::ServerList merged;
  std::set<std::string> seen_members;
  for (const DiskPointer& disk : router_.list_disks()) {
    const Result<std::string> content = co_await load_message_file(disk, kServerListName);
    if (!content) {
      co_return make_error(ErrorCode::kIo,
                           "cannot read {}/{}: {}; repair the disk, or remove the file",
                           disk->get_path(), kServerListName, content.error().message);
    }
    pb::ServerList list;
    if (!list.ParseFromString(*content) ||
        list.cluster_id() != disks_.get_identity().cluster_id()) {
      continue;
    }
    for (const pb::ServerList::Member& member : list.members()) {
      if (seen_members.insert(member.name()).second) *merged.add_members() = member;
    }
  }
  co_return merged;
}

}  // namespace leasefs::data
