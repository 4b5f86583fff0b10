// File data, batches and assertions for the data server's tests.
#pragma once

#include <gtest/gtest.h>

#include <cmath>
#include <cstring>
#include <random>

#include "common/checksum.h"
#include "protocol/batch.h"

namespace leasefs::data {

// Returns pseudorandom bytes that depend only on `seed`.
inline std::string generate_bytes(size_t size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string bytes(size, 0);
  for (char& byte : bytes) byte = static_cast<char>(generator());
  return bytes;
}

// Returns smooth floating-point values with 10 noisy bits, which compress to about half.
template <typename Value = float>
std::string generate_field(size_t size, uint64_t seed) {
  std::mt19937_64 generator(seed);
  std::string bytes(round_up(size, sizeof(Value)), 0);
  for (size_t offset = 0; offset < size; offset += sizeof(Value)) {
    const Value value =
        static_cast<float>(280 + 20 * std::sin(static_cast<double>(seed + offset) * 1e-4) +
                           static_cast<double>(generator() % 1024) * 0x1p-15);
    std::memcpy(&bytes[offset], &value, sizeof(value));
  }
  bytes.resize(size);
  return bytes;
}

struct TestBatch {
  // One extent.
  TestBatch(BatchId id, uint64_t offset, const std::string& bytes, ClusterTime stamp)
      : TestBatch(id, {{offset, static_cast<uint32_t>(bytes.size()), stamp}}, bytes) {}
  TestBatch(BatchId id, std::vector<Extent> batch_extents, const std::string& bytes)
      : extents(std::move(batch_extents)),
        payload(Buffer::copy_from(bytes)),
        message(encode_batch(id, extents, compute_chunk_checksums({payload}))) {}

  std::vector<Extent> extents;
  Buffer payload;
  pb::Batch message;
};

// Returns the value, or throws, which fails the test.
template <typename T>
T get_value(Result<T> result) {
  if (!result) throw std::runtime_error("unexpected error: " + result.error().message);
  if constexpr (!std::is_void_v<T>) return std::move(*result);
}

template <typename T>
std::optional<ErrorCode> get_error_code(const Result<T>& result) {
  return result ? std::nullopt : std::optional(result.error().code);
}

// Compares without printing megabytes.
inline testing::AssertionResult has_bytes(const Result<std::string>& actual,
                                          std::string_view expected) {
  if (!actual) return testing::AssertionFailure() << actual.error().message;
  if (*actual == expected) return testing::AssertionSuccess();
  return testing::AssertionFailure()
         << "the first difference is at offset "
         << std::ranges::mismatch(*actual, expected).in1 - actual->begin();
}

}  // namespace leasefs::data
