#include "data/service/reserved_message_file.h"

#include <spdlog/spdlog.h>

#include <cstring>

#include "data/service/message_file.h"

namespace leasefs::data {
namespace {

constexpr Duration kAllocationRetryDelay = 10s;

}  // namespace

Task<Result<std::string>> ReservedMessageFile::load_message(Storage& storage) {
  const auto opened = co_await storage.get_disk().open_file(name_, Disk::OpenMode::kExisting);
  if (!has_error(opened, ErrorCode::kNotFound)) CO_RETURN_IF_ERROR(opened);
  std::string content;
  if (opened) {
    CO_ASSIGN_OR_RETURN(const Buffer bytes, co_await opened->file->read(0, kFileSize));
    for (size_t offset = 0; offset < bytes.size(); offset += kSlotSize) {
      const std::optional<std::string> body =
          decode_message(bytes.get_view().substr(offset, kSlotSize));
      uint64_t sequence_number = 0;
      if (!body || body->size() < sizeof(sequence_number)) continue;
      std::memcpy(&sequence_number, body->data(), sizeof(sequence_number));
      if (sequence_number < sequence_number_) continue;
      sequence_number_ = sequence_number;
      content = body->substr(sizeof(sequence_number));
    }
    is_allocated_ = bytes.size() == kFileSize;
  }
  is_loaded_ = true;
  content_ = content;
  co_return content;
}

Task<> ReservedMessageFile::allocate_file(Storage& storage) {
  const LocalTime now = storage.get_runtime().get_time();
  if (!is_loaded_ || is_allocated_ || storage.get_file_system_free_bytes() < kFileSize ||
      now < allocation_retry_time_) {
    co_return;
  }
  // Written blocks, unlike those of DiskFile::allocate(), need no space when they are overwritten.
  Buffer zeros = Buffer::allocate(kFileSize);
  std::memset(zeros.data(), 0, kFileSize);
  const Status status = co_await replace_file(storage, name_, zeros);
  if (status) {
    is_allocated_ = true;
    content_ = "";
    co_return;
  }
  if (!allocation_retry_time_) {
    spdlog::warn("cannot preallocate the file '{}': {}", name_, status.error().message);
  }
  allocation_retry_time_ = now + kAllocationRetryDelay;
}

Task<Status> ReservedMessageFile::save_message(Storage& storage, std::string content) {
  if (content_ == content) co_return Status();
  if (!is_allocated_) co_return make_error(ErrorCode::kNotReady, "'{}' is not available", name_);
  const uint64_t sequence_number = sequence_number_ + 1;
  std::string body(sizeof(sequence_number), '\0');
  std::memcpy(body.data(), &sequence_number, sizeof(sequence_number));
  const Buffer blocks = encode_message(body + content);
  if (blocks.size() > kSlotSize) {
    co_return make_error(ErrorCode::kNoSpace, "{} bytes exceed the {} bytes of a slot of '{}'",
                         blocks.size(), kSlotSize, name_);
  }
  const auto opened = co_await storage.get_disk().open_file(name_, Disk::OpenMode::kExisting);
  if (has_error(opened, ErrorCode::kNotFound)) is_allocated_ = false;
  CO_RETURN_IF_ERROR(opened);
  // After a failure, the next save overwrites the same slot.
  content_.reset();
  CO_RETURN_IF_ERROR(
      co_await opened->file->write(sequence_number % 2 * kSlotSize, BufferList(1, blocks)));
  CO_RETURN_IF_ERROR(co_await opened->file->sync());
  sequence_number_ = sequence_number;
  content_ = std::move(content);
  co_return Status();
}

}  // namespace leasefs::data
