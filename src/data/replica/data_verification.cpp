#include "data/replica/data_verification.h"

#include "common/task_group.h"
#include "data/copy/extent_cursor.h"
#include "data/replica/fragment_io.h"

namespace leasefs::data {
namespace {

constexpr size_t kVerificationPipelineDepth = 4;

// Always succeeds, so that the pipeline goes on.
Task<Status> verify_plan(ReplicaStore& store, DiskReadPlan plan,
                         const std::function<Task<>(uint64_t)>& pace, uint64_t& corrupt_count) {
  co_await pace(plan.get_size());
  if (store.get_log().is_closed()) co_return Status();
  if (!co_await store.read(std::move(plan), OutputForm::kVerifiedBlocks, ReadSource::kDevice)) {
    ++corrupt_count;
  }
  co_return Status();
}

using PlanVisitor = std::function<Task<>(DiskReadPlan)>;

Task<> visit_extent_plans(ReplicaStore& store, uint64_t end_offset, const PlanVisitor& visit) {
  for (uint64_t offset = 0; offset < end_offset;) {
    DiskReadPlan plan;
    {
      const ReplicaStore::View view = co_await store.get_view();
      const StoredExtents extents = ExtentCursor(*view.index, offset).take_extents(kTransferSize);
      if (extents.empty()) break;
      offset = extents.back().get_range().end;
      plan.add_extents(extents);
    }
    co_await visit(std::move(plan));
  }
}

// The extents of one row can be far apart in the file, so fragments are read in log order.
Task<> visit_fragment_plans(ReplicaStore& store, const PlanVisitor& visit) {
  SegmentStarts starts = {kNoSegment};
  for (const auto& [start, segment] : store.get_log().get_segments()) starts.insert(start);
  for (const uint64_t start : starts) {
    FragmentRowsList fragments = (co_await store.get_view()).index->list_fragments(start);
    for (const FragmentRowsList& transfer : divide_fragments(std::move(fragments), kTransferSize)) {
      DiskReadPlan plan;
      for (const FragmentRows& fragment : transfer) plan.add_rows(fragment);
      co_await visit(std::move(plan));
    }
  }
}

}  // namespace

Task<uint64_t> verify_file_data(Runtime& runtime, ReplicaStore& store,
                                std::function<Task<>(uint64_t)> pace) {
  uint64_t corrupt_count = 0;
  TaskGroup pipeline(runtime, kVerificationPipelineDepth);
  const PlanVisitor verify = [&](DiskReadPlan plan) {
    return pipeline.start_task(verify_plan(store, std::move(plan), pace, corrupt_count));
  };
  // Only the running transfers hold extents, so that a slow scrub keeps no dead segment. Batches
  // go first, because a commit moves their bytes to the index.
  const auto& batches = store.get_state().get_uncommitted_batches();
  for (auto next = batches.begin(); next != batches.end();) {
    const BatchId id = next->first;
    DiskReadPlan plan;
    plan.add_payload(next->second->payload);
    co_await verify(std::move(plan));
    next = batches.upper_bound(id);
  }
  ReplicaStore::View view = co_await store.get_view();
  const uint64_t end_offset = view.index->get_end_offset();
  const bool has_fragments = view.index->has_fragments();
  view.index = nullptr;
  if (has_fragments) {
    co_await visit_fragment_plans(store, verify);
  } else {
    co_await visit_extent_plans(store, end_offset, verify);
  }
  std::ignore = co_await pipeline.finish();
  store.finish_verification();
  co_return corrupt_count;
}

}  // namespace leasefs::data
