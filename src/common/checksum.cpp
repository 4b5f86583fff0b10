#include "common/checksum.h"

#include <isa-l/crc.h>

#include "common/units.h"

namespace leasefs {

uint32_t compute_crc32c(std::string_view bytes, uint32_t previous_crc) {
  uint32_t state = ~previous_crc;
  while (!bytes.empty()) {
    // ISA-L takes the length as an int, and does not write through the pointer.
    const size_t length = std::min<size_t>(bytes.size(), kGiB);
    state = crc32_iscsi(reinterpret_cast<unsigned char*>(const_cast<char*>(bytes.data())),
                        static_cast<int>(length), state);
    bytes.remove_prefix(length);
  }
  return ~state;
}

std::vector<uint32_t> compute_chunk_checksums(const BufferList& buffers) {
  std::vector<uint32_t> checksums(round_up(get_total_size(buffers), kChecksumChunkSize) /
                                  kChecksumChunkSize);
  size_t offset = 0;
  for (const Buffer& buffer : buffers) {
    for (std::string_view bytes = buffer.get_view(); !bytes.empty();) {
      const std::string_view part =
          bytes.substr(0, kChecksumChunkSize - offset % kChecksumChunkSize);
      uint32_t& checksum = checksums[offset / kChecksumChunkSize];
      checksum = compute_crc32c(part, checksum);
      offset += part.size();
      bytes.remove_prefix(part.size());
    }
  }
  return checksums;
}

bool verify_chunk_checksums(std::string_view bytes, std::span<const uint32_t> checksums) {
  if (checksums.size() * kChecksumChunkSize != round_up(bytes.size(), kChecksumChunkSize))
    return false;
  for (size_t index = 0; index < checksums.size(); ++index) {
    if (compute_crc32c(bytes.substr(index * kChecksumChunkSize, kChecksumChunkSize)) !=
        checksums[index]) {
      return false;
    }
  }
  return true;
}

}  // namespace leasefs
