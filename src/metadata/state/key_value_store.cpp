#include "metadata/state/key_value_store.h"

#include <google/protobuf/io/coded_stream.h>

#include <algorithm>
#include <array>
#include <utility>

namespace leasefs::metadata {
namespace {

constexpr size_t kMaxLengthSize = 5;

void append_length(std::string& bytes, size_t length) {
  std::array<uint8_t, kMaxLengthSize> buffer{};
  bytes.append(buffer.data(), google::protobuf::io::CodedOutputStream::WriteVarint32ToArray(
                                  length, buffer.data()));
}

std::optional<size_t> take_length(std::string_view& bytes) {
  google::protobuf::io::CodedInputStream input(
      reinterpret_cast<const uint8_t*>(bytes.data()),
      static_cast<int>(std::min(bytes.size(), kMaxLengthSize)));
  uint32_t length = 0;
  if (!input.ReadVarint32(&length)) return std::nullopt;
  bytes.remove_prefix(input.CurrentPosition());
  return length;
}

}  // namespace

// A change has three varints, then the rest of the key and the value. The varints are the length of
// the prefix that the key shares with the previous one, the length of its rest, and 1 plus the
// length of the value, or 0.
void BatchEncoder::add_change(std::string_view key, std::optional<std::string_view> value) {
  const size_t shared_length = std::ranges::mismatch(key, last_key_).in1 - key.begin();
  append_length(bytes_, shared_length);
  append_length(bytes_, key.size() - shared_length);
  append_length(bytes_, value ? value->size() + 1 : 0);
  bytes_.append(key.substr(shared_length)).append(value.value_or(""));
  last_key_ = key;
}

std::string BatchEncoder::take_bytes() {
  last_key_.clear();
  return std::exchange(bytes_, {});
}

Status decode_batch(std::string_view batch, ChangeVisitor visit) {
  std::string key;
  while (!batch.empty()) {
    const std::optional<size_t> shared_length = take_length(batch);
    const std::optional<size_t> rest_length = take_length(batch);
    const std::optional<size_t> value_code = take_length(batch);
    if (!shared_length || !rest_length || !value_code || *shared_length > key.size() ||
        *rest_length + std::max<size_t>(*value_code, 1) - 1 > batch.size()) {
      return make_error(ErrorCode::kCorrupt, "a batch is malformed {} bytes before its end",
                        batch.size());
    }
    key.resize(*shared_length);
    key.append(batch.substr(0, *rest_length));
    batch.remove_prefix(*rest_length);
    std::optional<std::string_view> value;
    if (*value_code > 0) {
      value = batch.substr(0, *value_code - 1);
      batch.remove_prefix(value->size());
    }
    if (!visit(key, value)) break;
  }
  return {};
}

}  // namespace leasefs::metadata
