#include "data/replica/replica_state.h"

#include <gtest/gtest.h>
#include <rapidcheck.h>

#include "data/replica/state_codec.h"

namespace leasefs::data {
namespace {

constexpr LayoutId kLayoutCount = 30;

void add_batch_to_each_layout(ReplicaState& state, uint64_t transaction) {
  for (LayoutId layout_id = 0; layout_id < kLayoutCount; ++layout_id) {
    state.add_batch(std::make_shared<StoredBatch>(BatchId{layout_id, transaction, 0}));
  }
}

TEST(ReplicaStateTest, AbortDiscardsPresentAndFutureBatchesOfExactlyItsLayouts) {
  EXPECT_TRUE(rc::check([] {
    ReplicaState state;
    add_batch_to_each_layout(state, 1);
    std::vector<bool> is_aborted(kLayoutCount);
    std::vector<IndexChange> changes;
    const auto layout_ids = rc::gen::resize(100, rc::gen::inRange<LayoutId>(0, kLayoutCount));
    for (int count = *rc::gen::inRange(0, 8); count > 0; --count) {
      const LayoutId first = *layout_ids;
      const LayoutId last = *layout_ids;
      RC_ASSERT(state.apply_record({pb::RECORD_ABORT, 0, first, last}, changes));
      std::fill(is_aborted.begin() + first, is_aborted.begin() + std::max(first, last) + 1, true);
    }
    ReplicaState restored;
    restored.set_summary(decode_summary(encode_summary(state.get_summary())).value());
    add_batch_to_each_layout(restored, 2);
    for (LayoutId id = 0; id < kLayoutCount; ++id) {
      const bool is_live = !is_aborted[id];
      RC_ASSERT(state.get_uncommitted_batches().contains({id, 1, 0}) == is_live);
      RC_ASSERT(restored.get_uncommitted_batches().contains({id, 2, 0}) == is_live);
    }
  }));
}

}  // namespace
}  // namespace leasefs::data
