#include "bench/file_content.h"

#include <sodium.h>

#include <algorithm>
#include <array>

#include "system/files.h"

namespace leasefs::bench {
namespace {

// The period divided by the golden ratio, which spreads the rotations of any number of files.
constexpr uint64_t kFileRotation = 10'368'917;
constexpr uint64_t kValueSize = 8;
constexpr uint64_t kMinDataFileSize = kMiB;

FileContent::Stream make_stream(std::string bytes) {
  const size_t period = bytes.size();
  bytes.resize(period + FileContent::kMaxRangeLength);
  for (size_t offset = period; offset < bytes.size(); offset += period) {
    bytes.copy(&bytes[offset], std::min(period, bytes.size() - offset));
  }
  return std::make_shared<const std::string>(std::move(bytes));
}

}  // namespace

Result<FileContent::Stream> FileContent::load_data_file(const std::string& path) {
  ASSIGN_OR_RETURN(std::string bytes, system::read_file(path));
  if (bytes.size() < kMinDataFileSize) {
    return make_error(ErrorCode::kInvalidArgument, "--data-file {} has {} bytes; the minimum is {}",
                      path, bytes.size(), format_size(kMinDataFileSize));
  }
  // An odd number of values, so that the period is no multiple of a stripe unit.
  bytes.resize(((bytes.size() / kValueSize - 1) | 1) * kValueSize);
  return make_stream(std::move(bytes));
}

FileContent::FileContent(uint64_t seed, uint64_t generation, Stream data_file)
    : stream_(std::move(data_file)), file_rotation_(kFileRotation * (stream_ ? kValueSize : 1)) {
  LEASEFS_CHECK(sodium_init() >= 0);
  const std::array<uint64_t, randombytes_SEEDBYTES / sizeof(uint64_t)> key{seed, generation};
  const auto fill_randomly = [&key](void* bytes, size_t size) {
    randombytes_buf_deterministic(bytes, size, reinterpret_cast<const unsigned char*>(key.data()));
  };
  if (stream_) {
    fill_randomly(&rotation_, sizeof(rotation_));
    rotation_ = rotation_ % kMaxFileSize / kValueSize * kValueSize;
    return;
  }
  std::string bytes;
  bytes.reserve(kPeriod + kMaxRangeLength);
  bytes.resize(kPeriod);
  fill_randomly(bytes.data(), kPeriod);
  stream_ = make_stream(std::move(bytes));
}

std::string_view FileContent::get_bytes(uint64_t file_index, ByteRange range) const {
  const uint64_t length = range.end - range.offset;
  LEASEFS_CHECK(length <= kMaxRangeLength);
  const uint64_t period = stream_->size() - kMaxRangeLength;
  return {&(*stream_)[(range.offset + rotation_ + file_index % period * file_rotation_) % period],
          length};
}

}  // namespace leasefs::bench
