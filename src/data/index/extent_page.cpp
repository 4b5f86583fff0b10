#include "data/index/extent_page.h"

#include <google/protobuf/io/coded_stream.h>

#include <array>

namespace leasefs::data {
namespace {

using google::protobuf::io::CodedInputStream;
using google::protobuf::io::CodedOutputStream;

constexpr size_t kFieldCount = 6;
constexpr size_t kMaxVarintSize = 10;

}  // namespace

bool ExtentPage::Reader::read_entry() {
  if (position_ == end_) return false;
  CodedInputStream stream(position_, end_ - position_);
  const auto read_varint = [&stream] {
    uint64_t value = 0;
    stream.ReadVarint64(&value);
    return value;
  };
  entry_.offset = entry_.get_range().end + read_varint();
  entry_.stamp ^= read_varint();
  entry_.layout_id ^= read_varint();
  entry_.length ^= read_varint();
  entry_.payload_offset ^= read_varint();
  entry_.payload_number ^= read_varint();
  position_ += stream.CurrentPosition();
  return true;
}

void ExtentPage::append_entry(const Entry& entry) {
  // Similar values share their high bits, which the exclusive or removes.
  const std::array<uint64_t, kFieldCount> fields = {entry.offset - get_end_offset(),
                                                    last_.stamp ^ entry.stamp,
                                                    last_.layout_id ^ entry.layout_id,
                                                    last_.length ^ entry.length,
                                                    last_.payload_offset ^ entry.payload_offset,
                                                    last_.payload_number ^ entry.payload_number};
  std::array<uint8_t, kFieldCount * kMaxVarintSize> encoded;
  uint8_t* end = encoded.data();
  for (const uint64_t field : fields) end = CodedOutputStream::WriteVarint64ToArray(field, end);
  bytes_.insert(bytes_.end(), encoded.data(), end);
  last_ = entry;
  ++entry_count_;
  if (is_full()) bytes_.shrink_to_fit();
}

}  // namespace leasefs::data
