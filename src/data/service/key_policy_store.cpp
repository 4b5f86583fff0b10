#include "data/service/key_policy_store.h"

#include <spdlog/spdlog.h>

#include "data/disk/fixed_header.h"

namespace leasefs::data {
namespace {

constexpr const char* kFileName = "key-policies";
constexpr const char* kTemporaryName = "key-policies.tmp";

struct KeyPolicyHeader {
  static constexpr uint32_t kMagic = make_magic("LFSK");

  HeaderPrefix prefix;
  uint32_t body_size;
  uint32_t body_checksum;
};

}  // namespace

void KeyPolicyStore::merge_policies(
    const google::protobuf::RepeatedPtrField<pb::KeyPolicy>& policies) {
  for (const pb::KeyPolicy& policy : policies) {
    if (auto merged = merge_key_policy(policies_, policy)) {
      server_.admission.set_key_revocation(policy.name(), merged->is_revoked());
      policies_[policy.name()] = std::move(*merged);
    }
  }
}

Task<Result<std::string>> KeyPolicyStore::load_file(DiskPointer disk) {
  const auto opened =
      co_await disk->get_storage().get_disk().open_file(kFileName, Disk::OpenMode::kExisting);
  if (has_error(opened, ErrorCode::kNotFound)) co_return "";
  CO_RETURN_IF_ERROR(opened);
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await opened->file->read(0, opened->size));
  const auto header = read_header<KeyPolicyHeader>(bytes.get_view());
  const std::string body(header ? bytes.get_view().substr(sizeof(*header), header->body_size) : "");
  pb::StoredKeyPolicies stored;
  if (!header || compute_crc32c(body) != header->body_checksum || !stored.ParseFromString(body)) {
    spdlog::error("the file '{}' in {} is corrupt", kFileName, disk->get_path());
    co_return "";
  }
  if (stored.cluster_id() != disks_.get_identity().cluster_id()) co_return "";
  merge_policies(stored.policies());
  co_return body;
}

Task<Status> KeyPolicyStore::save_file(DiskPointer disk, std::string content) {
  const size_t size = round_up(sizeof(KeyPolicyHeader) + content.size(), kBlockSize);
  Buffer blocks = Buffer::allocate(size);
  std::memset(blocks.data(), 0, size);
  write_header(KeyPolicyHeader{.body_size = static_cast<uint32_t>(content.size()),
                               .body_checksum = compute_crc32c(content)},
               blocks.data());
  std::ranges::copy(content, blocks.data() + sizeof(KeyPolicyHeader));
  Disk& directory = disk->get_storage().get_disk();
  CO_ASSIGN_OR_RETURN(
      const OpenedFile opened,
      co_await directory.open_file(kTemporaryName, Disk::OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(co_await opened.file->write(0, BufferList(1, blocks)));
  CO_RETURN_IF_ERROR(co_await opened.file->sync());
  CO_RETURN_IF_ERROR(co_await directory.rename_file(kTemporaryName, kFileName));
  co_return co_await disk->get_storage().sync_directory();
}

Task<Result<rpc::Response<pb::ExchangeKeyPolicies>>> KeyPolicyStore::exchange_policies(
    rpc::Call<pb::ExchangeKeyPolicies> call) {
  // The caller repeats its request, so none queues behind a disk that hangs.
  if (disks_.get_identity().cluster_id() == 0 || !mutex_.can_acquire(1)) {
    co_return make_error(ErrorCode::kRetryLater, "the key policies cannot be saved yet");
  }
  const auto permit = co_await mutex_.acquire();
  merge_policies(call.request.policies());
  Status status = make_error(ErrorCode::kNotReady, "no disk is available");
  std::vector<std::pair<DiskPointer, std::string>> contents;
  for (const DiskPointer& disk : router_.list_disks()) {
    if (disk->is_stalled()) continue;
    auto content = co_await load_file(disk);
    if (content) {
      contents.emplace_back(disk, std::move(*content));
    } else {
      status = tl::unexpected(content.error());
    }
  }
  pb::StoredKeyPolicies stored;
  stored.set_cluster_id(disks_.get_identity().cluster_id());
  encode_key_policies(policies_, *stored.mutable_policies());
  const std::string merged = stored.SerializeAsString();
  for (const auto& [disk, content] : contents) {
    Status result;
    if (content != merged && !policies_.empty()) result = co_await save_file(disk, merged);
    if (!status) status = std::move(result);
  }
  CO_RETURN_IF_ERROR(status);
  pb::ExchangeKeyPolicies::Reply reply;
  reply.mutable_policies()->Swap(stored.mutable_policies());
  co_return reply;
}

}  // namespace leasefs::data
