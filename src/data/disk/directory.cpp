#include "data/disk/directory.h"

#include "data/disk/fixed_header.h"
#include "data/disk/replica_key.h"

namespace leasefs::data {
namespace {

// One block each, so that one corrupt block does not keep the server from starting.
constexpr size_t kIdentityCopyCount = 2;

struct IdentityHeader {
  static constexpr uint32_t kMagic = make_magic("LFSI");

  HeaderPrefix prefix;
  uint32_t body_size;
  uint32_t body_checksum;
};

Buffer encode_identity(const pb::DiskIdentity& identity) {
  const std::string body = identity.SerializeAsString();
  LEASEFS_CHECK(sizeof(IdentityHeader) + body.size() <= kBlockSize);
  Buffer block = Buffer::allocate(kBlockSize);
  std::memset(block.data(), 0, kBlockSize);
  write_header(IdentityHeader{.body_size = static_cast<uint32_t>(body.size()),
                              .body_checksum = compute_crc32c(body)},
               block.data());
  std::ranges::copy(body, block.data() + sizeof(IdentityHeader));
  return block;
}

Result<pb::DiskIdentity> decode_identity(std::string_view block) {
  ASSIGN_OR_RETURN(const auto header, read_header<IdentityHeader>(block));
  const std::string_view body = block.substr(sizeof(header), header.body_size);
  pb::DiskIdentity identity;
  if (compute_crc32c(body) != header.body_checksum ||
      !identity.ParseFromArray(body.data(), body.size())) {
    return make_error(ErrorCode::kCorrupt, "checksum mismatch");
  }
  return identity;
}

Task<Result<pb::DiskIdentity>> load_identity(Storage& storage) {
  CO_ASSIGN_OR_RETURN(
      const OpenedFile opened,
      co_await storage.get_disk().open_file(std::string(kIdentityName), Disk::OpenMode::kExisting));
  for (size_t copy = 0;; ++copy) {
    const Result<Buffer> block = co_await opened.file->read(copy * kBlockSize, kBlockSize);
    auto identity =
        block.and_then([](const Buffer& bytes) { return decode_identity(bytes.get_view()); });
    // Storing the current format version makes older programs refuse to start. They would discard
    // groups of that version.
    if (identity &&
        (copy > 0 ||
         read_header<IdentityHeader>(block->get_view())->prefix.format_version < kFormatVersion)) {
      CO_RETURN_IF_ERROR(co_await save_identity(storage, *identity));
    }
    if (identity || copy + 1 == kIdentityCopyCount) co_return identity;
  }
}

bool is_log(const DiskEntry& file) {
  return ReplicaKey::parse_log_name(file.name) || SegmentId::parse_file_name(file.name);
}

bool is_temporary(std::string_view name) {
  if (name.starts_with("write-notices")) return true;  // Only earlier releases use these files.
  if (!name.ends_with(kTemporarySuffix)) return false;
  name.remove_suffix(kTemporarySuffix.size());
  return name == kIdentityName || name == kKeyPoliciesName || name == kServerListName ||
         name.starts_with(SegmentPool::kSparePrefix) || ReplicaKey::parse_log_name(name);
}

}  // namespace

Task<Result<DirectoryContents>> open_directory(Storage& storage, std::string server_name) {
  DirectoryContents contents;
  CO_ASSIGN_OR_RETURN(contents.files, co_await storage.get_disk().list_files());
  for (const DiskEntry& file : contents.files) {
    // Recovery would take the file for missing, and discard what depends on it.
    if (!file.status && is_log(file)) {
      co_return make_error(ErrorCode::kIo, "{}", file.status.error().message);
    }
  }
  const Result<pb::DiskIdentity> identity = co_await load_identity(storage);
  if (identity) {
    contents.identity = *identity;
  } else if (has_error(identity, ErrorCode::kNotFound) &&
             std::ranges::none_of(contents.files, is_log)) {
    contents.identity.set_server_name(server_name);
  } else if (has_error(identity, ErrorCode::kNotFound)) {
    co_return make_error(ErrorCode::kNotFound,
                         "the data directory has replicas but no file '{}'; empty it to have them "
                         "copied from their mirrors",
                         kIdentityName);
  } else {
    co_return make_error(identity.error().code,
                         "cannot read the file '{}' of the data directory: {}", kIdentityName,
                         identity.error().message);
  }
  if (contents.identity.server_name() != server_name) {
    co_return make_error(ErrorCode::kInvalidArgument,
                         "the data directory belongs to server '{}', not to '{}'",
                         contents.identity.server_name(), server_name);
  }
  for (const DiskEntry& file : contents.files) {
    if (is_temporary(file.name)) CO_RETURN_IF_ERROR(co_await storage.remove_file(file.name));
  }
  // A killed process may have left names that are only in the page cache.
  CO_RETURN_IF_ERROR(co_await storage.sync_directory());
  co_return contents;
}

Task<Result<bool>> verify_identity(Storage& storage) {
  CO_ASSIGN_OR_RETURN(
      const OpenedFile opened,
      co_await storage.get_disk().open_file(std::string(kIdentityName), Disk::OpenMode::kUncached));
  for (size_t copy = 0;; ++copy) {
    const Result<Buffer> block = co_await opened.file->read(copy * kBlockSize, kBlockSize);
    const auto identity =
        block.and_then([](const Buffer& bytes) { return decode_identity(bytes.get_view()); });
    if (identity) co_return copy == 0;
    if (copy + 1 == kIdentityCopyCount) co_return tl::unexpected(identity.error());
  }
}

Task<Status> save_identity(Storage& storage, pb::DiskIdentity identity) {
  Disk& disk = storage.get_disk();
  const std::string temporary_name = fmt::format("{}{}", kIdentityName, kTemporarySuffix);
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await disk.open_file(temporary_name, Disk::OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(
      co_await opened.file->write(0, BufferList(kIdentityCopyCount, encode_identity(identity))));
  CO_RETURN_IF_ERROR(co_await opened.file->sync());
  CO_RETURN_IF_ERROR(co_await disk.rename_file(temporary_name, std::string(kIdentityName)));
  co_return co_await storage.sync_directory();
}

}  // namespace leasefs::data
