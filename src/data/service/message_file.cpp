#include "data/service/message_file.h"

#include <spdlog/spdlog.h>

#include "data/disk/fixed_header.h"

namespace leasefs::data {
namespace {

struct MessageHeader {
  static constexpr uint32_t kMagic = make_magic("LFSK");

  HeaderPrefix prefix;
  uint32_t body_size;
  uint32_t body_checksum;
};

Task<Status> write_file(Disk& directory, std::string name, Buffer blocks) {
  CO_ASSIGN_OR_RETURN(const OpenedFile opened,
                      co_await directory.open_file(name, Disk::OpenMode::kCreateIfMissing));
  CO_RETURN_IF_ERROR(co_await opened.file->write(0, BufferList(1, blocks)));
  co_return co_await opened.file->sync();
}

}  // namespace

Buffer encode_message(std::string_view content) {
  const size_t size = round_up(sizeof(MessageHeader) + content.size(), kBlockSize);
  Buffer blocks = Buffer::allocate(size);
  std::memset(blocks.data(), 0, size);
  write_header(MessageHeader{.body_size = static_cast<uint32_t>(content.size()),
                             .body_checksum = compute_crc32c(content)},
               blocks.data());
  std::ranges::copy(content, blocks.data() + sizeof(MessageHeader));
  return blocks;
}

std::optional<std::string> decode_message(std::string_view bytes) {
  const auto header = read_header<MessageHeader>(bytes);
  if (!header) return std::nullopt;
  const std::string_view body = bytes.substr(sizeof(*header), header->body_size);
  if (compute_crc32c(body) != header->body_checksum) return std::nullopt;
  return std::string(body);
}

Task<Status> replace_file(Storage& storage, std::string name, Buffer blocks) {
  const std::string temporary_name = name + ".tmp";
  Disk& directory = storage.get_disk();
  Status status = co_await write_file(directory, temporary_name, blocks);
  if (status) status = co_await directory.rename_file(temporary_name, name);
  if (!status) {
    std::ignore = co_await directory.remove_file(temporary_name);
    co_return status;
  }
  co_return co_await storage.sync_directory();
}

Task<Result<std::string>> load_message_file(DiskPointer disk, std::string name) {
  const auto opened =
      co_await disk->get_storage().get_disk().open_file(name, Disk::OpenMode::kExisting);
  if (has_error(opened, ErrorCode::kNotFound)) co_return "";
  CO_RETURN_IF_ERROR(opened);
  CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await opened->file->read(0, opened->size));
  if (const std::optional<std::string> body = decode_message(bytes.get_view())) co_return *body;
  spdlog::error("the file '{}' in {} is corrupt", name, disk->get_path());
  co_return "";
}

Task<Status> save_message_file(DiskPointer disk, std::string name, std::string content) {
  co_return co_await replace_file(disk->get_storage(), std::move(name), encode_message(content));
}

}  // namespace leasefs::data
