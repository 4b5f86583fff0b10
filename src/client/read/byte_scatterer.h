// Copies a sequence of bytes into a list of destinations.
#pragma once

#include <span>
#include <string_view>

namespace leasefs::client {

class ByteScatterer {
 public:
  explicit ByteScatterer(std::span<const std::span<char>> destinations)
      : destinations_(destinations) {}

  // Drops the bytes beyond the last destination.
  void write_bytes(std::string_view bytes) {
    while (!bytes.empty() && !destinations_.empty()) {
      const std::span<char> destination = destinations_.front().subspan(offset_);
      const size_t length = bytes.copy(destination.data(), destination.size());
      bytes.remove_prefix(length);
      offset_ += length;
      if (length < destination.size()) continue;
      destinations_ = destinations_.subspan(1);
      offset_ = 0;
    }
  }

 private:
  std::span<const std::span<char>> destinations_;
  size_t offset_ = 0;  // In the first of them.
};

}  // namespace leasefs::client
