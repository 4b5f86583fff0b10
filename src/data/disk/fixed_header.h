// Fixed-size stored headers: a struct with a constant kMagic and a HeaderPrefix named `prefix` as
// its first member.
#pragma once

#include <bit>
#include <cstring>

#include "common/checksum.h"

namespace leasefs::data {

static_assert(std::endian::native == std::endian::little, "stored integers are little-endian");

// Each version includes the earlier ones. 2 adds compressed payloads and segments, and 3 shards.
inline constexpr uint32_t kFormatVersion = 3;

struct HeaderPrefix {
  uint32_t magic;
  uint32_t format_version;
  uint32_t checksum;  // CRC32C of the whole header, with this field zero.
};

constexpr uint32_t make_magic(std::string_view text) {
  return text[0] | text[1] << 8 | text[2] << 16 | text[3] << 24;
}

template <typename Header>
uint32_t compute_header_checksum(Header header) {
  static_assert(std::has_unique_object_representations_v<Header>, "a header must have no padding");
  header.prefix.checksum = 0;
  return compute_crc32c({reinterpret_cast<const char*>(&header), sizeof(header)});
}

// Fills in the prefix and copies `header` to `target`.
template <typename Header>
void write_header(Header header, char* target) {
  header.prefix = {.magic = Header::kMagic, .format_version = kFormatVersion};
  header.prefix.checksum = compute_header_checksum(header);
  std::memcpy(target, &header, sizeof(header));
}

// Fails with kCorrupt, or with kNotSupported for an intact header of an unknown format version.
template <typename Header>
Result<Header> read_header(std::string_view bytes) {
  Header header{};
  if (bytes.size() >= sizeof(header)) bytes.copy(reinterpret_cast<char*>(&header), sizeof(header));
  if (header.prefix.magic != Header::kMagic ||
      header.prefix.checksum != compute_header_checksum(header)) {
    return make_error(ErrorCode::kCorrupt, "invalid header");
  }
  if (header.prefix.format_version == 0 || header.prefix.format_version > kFormatVersion) {
    return make_error(ErrorCode::kNotSupported,
                      "format version {} is not supported; expected 1 to {}",
                      header.prefix.format_version, kFormatVersion);
  }
  return header;
}

}  // namespace leasefs::data
