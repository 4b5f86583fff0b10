#include "protocol/segments.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <span>

namespace leasefs {
namespace {

constexpr uint64_t kModelSize = 40;

ByteRange generate_range() {
  const auto generator = rc::gen::resize(100, rc::gen::inRange<uint64_t>(0, kModelSize + 1));
  return {*generator, *generator};
}

RC_GTEST_PROP(SegmentSetTest, MatchesAnArrayOfIomodes, ()) {
  SegmentSet set;
  std::vector<pb::Iomode> model(kModelSize, pb::IOMODE_NONE);
  const auto iomodes = rc::gen::element(pb::IOMODE_READ, pb::IOMODE_WRITE, pb::IOMODE_EXCLUSIVE);
  for (int step = 0; step < 30; ++step) {
    const ByteRange range = generate_range();
    const bool is_raise = *rc::gen::arbitrary<bool>();
    const auto iomode = static_cast<pb::Iomode>(*iomodes - (is_raise ? 0 : 1));
    is_raise ? set.raise_iomode(range, iomode) : set.lower_iomode(range, iomode);
    for (uint64_t offset = range.offset; offset < range.end; ++offset) {
      model[offset] = is_raise ? std::max(model[offset], iomode) : std::min(model[offset], iomode);
    }

    const ByteRange query = generate_range();
    const pb::Iomode query_iomode = *iomodes;
    const std::span bytes(model.begin() + query.offset,
                          model.begin() + std::max(query.offset, query.end));
    const auto is_sufficient = [&](pb::Iomode held) { return held >= query_iomode; };
    RC_ASSERT(set.covers(query, query_iomode) == std::ranges::all_of(bytes, is_sufficient));
    RC_ASSERT(set.overlaps(query, query_iomode) == std::ranges::any_of(bytes, is_sufficient));
  }
  SegmentSet::Messages messages;
  set.encode_segments(messages);
  RC_ASSERT(SegmentSet::decode_segments(messages) == set);
}

}  // namespace
}  // namespace leasefs
