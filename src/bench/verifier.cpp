#include "bench/verifier.h"

#include <algorithm>

namespace leasefs::bench {
namespace {

constexpr uint64_t kCallLength = 4 * kMiB;
// Unlike zeros, shows a read that leaves the bytes of a hole untouched.
constexpr char kInitialBufferByte = '\xa5';

tl::unexpected<Error> make_mismatch(const ExpectedFile& file, uint64_t offset, uint8_t actual,
                                    uint8_t expected) {
  return make_error(ErrorCode::kCorrupt, "{}: the byte at offset {} is {:#04x}, expected {:#04x}",
                    file.path, offset, actual, expected);
}

Status compare_data(const ExpectedFile& file, uint64_t offset, std::string_view bytes) {
  const auto expected = file.content->get_bytes(file.file_index, {offset, offset + bytes.size()});
  if (bytes == expected) return {};
  const auto [actual_byte, expected_byte] = std::ranges::mismatch(bytes, expected);
  return make_mismatch(file, offset + (actual_byte - bytes.begin()), *actual_byte, *expected_byte);
}

Status compare_hole(const ExpectedFile& file, uint64_t offset, std::string_view bytes) {
  const size_t index = bytes.find_first_not_of('\0');
  if (index == std::string_view::npos) return {};
  return make_mismatch(file, offset + index, bytes[index], 0);
}

}  // namespace

Status compare_bytes(const ExpectedFile& file, uint64_t offset, std::string_view bytes) {
  if (file.pattern != nullptr) {
    RETURN_IF_ERROR(file.pattern->visit_holes({offset, offset + bytes.size()}, [&](ByteRange hole) {
      const Status status = compare_data(file, offset, bytes.substr(0, hole.offset - offset));
      const auto hole_bytes = bytes.substr(hole.offset - offset, hole.end - hole.offset);
      bytes.remove_prefix(hole.end - offset);
      offset = hole.end;
      return status ? compare_hole(file, hole.offset, hole_bytes) : status;
    }));
  }
  return compare_data(file, offset, bytes);
}

Status Verifier::verify_ranges(FileHandle& handle, const ExpectedFile& file,
                               std::span<const ByteRange> ranges) {
  uint64_t total_length = 0;
  for (const ByteRange range : ranges) total_length += range.end - range.offset;
  if (buffer_.size() < total_length) buffer_.assign(total_length, kInitialBufferByte);
  pieces_.clear();
  char* destination = buffer_.data();
  for (const ByteRange range : ranges) {
    pieces_.push_back({range.offset, {destination, range.end - range.offset}});
    destination += range.end - range.offset;
  }
  ASSIGN_OR_RETURN(const uint64_t read_length, handle.read(pieces_));
  rank_.add_progress(read_length);
  if (read_length != total_length) {
    rank_.record_mismatch(fmt::format("{}: a read at offset {} returned {} bytes, expected {}",
                                      file.path, ranges.front().offset, read_length, total_length));
    return {};
  }
  for (const auto& [offset, bytes, may_stop_at_lost_byte, must_be_committed] : pieces_) {
    const Status status = compare_bytes(file, offset, {bytes.data(), bytes.size()});
    if (!status) rank_.record_mismatch(status.error().message);
  }
  return {};
}

Status Verifier::verify_range(FileHandle& handle, const ExpectedFile& file, ByteRange range) {
  return visit_parts(range, kCallLength,
                     [&](ByteRange part) { return verify_ranges(handle, file, {&part, 1}); });
}

Status Verifier::verify_closed_file(const ExpectedFile& file, ByteRange range,
                                    std::optional<uint64_t> expected_size) {
  ASSIGN_OR_RETURN(const auto handle, rank_.get_client().open_file(file.path, OpenMode::kRead));
  if (expected_size) {
    ASSIGN_OR_RETURN(const uint64_t size, handle->get_size());
    verify_size(file.path, size, *expected_size);
  }
  RETURN_IF_ERROR(verify_range(*handle, file, range));
  return handle->close();
}

void Verifier::verify_size(const std::string& path, uint64_t actual_size, uint64_t expected_size) {
  if (actual_size == expected_size) return;
  rank_.record_mismatch(
      fmt::format("{}: the size is {}, expected {}", path, actual_size, expected_size));
}

Status write_range(FileHandle& handle, const ExpectedFile& file, ByteRange range) {
  return visit_parts(range, kCallLength, [&](ByteRange part) {
    const client::WritePiece piece{part.offset, file.content->get_bytes(file.file_index, part)};
    return handle.write({&piece, 1});
  });
}

}  // namespace leasefs::bench
