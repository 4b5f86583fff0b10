#include "data/copy/local_repair.h"

#include "data/copy/batch_matching.h"
#include "data/copy/extent_cursor.h"
#include "data/log/stored_parts.h"
#include "data/replica/fragment_io.h"

namespace leasefs::data {
namespace {

// Returns the extents of `source` that hold bytes of `needed`.
Task<StoredExtents> find_source_extents(ReplicaStore& source, const StoredExtents& needed) {
  const ReplicaImage image = co_await source.capture_image();
  StoredExtents present;
  StoredExtents missing;
  for (const StoredExtent& extent : needed) image.index->match_extent(extent, present, missing);
  std::vector<BatchPointer> batches;
  for (const auto& [id, batch] : image.state.get_uncommitted_batches()) batches.push_back(batch);
  if (!missing.empty()) {
    co_await match_batches(source.get_storage(), std::move(batches), present, missing);
  }
  std::erase_if(present, std::mem_fn(&StoredExtent::is_lost));
  co_return present;
}

void remove_dependent_parts(const std::vector<uint64_t>& corrupt_chunks, StoredExtents& extents) {
  const absl::btree_set<uint64_t> positions(corrupt_chunks.begin(), corrupt_chunks.end());
  for (const StoredExtent& extent : std::exchange(extents, {})) {
    StoredExtents parts;
    find_dependent_parts(positions, extent, parts);
    ByteRange rest = extent.get_range();
    for (const StoredExtent& part : parts) {
      if (part.offset > rest.offset)
        extents.push_back(extent.get_slice({rest.offset, part.offset}));
      rest.offset = part.get_range().end;
    }
    if (!rest.is_empty()) extents.push_back(extent.get_slice(rest));
  }
}

// Reduces `extents` to those that are intact, and returns their bytes.
Task<ChecksummedData> read_intact_extents(Storage& storage, StoredExtents& extents,
                                          bool& has_read_error) {
  while (!extents.empty()) {
    DiskReadPlan plan;
    plan.add_extents(extents);
    ReadOutcome outcome =
        co_await execute_read_plan(storage, std::move(plan), OutputForm::kVerifiedBlocks);
    if (outcome.corrupt_chunks.empty()) co_return std::move(outcome.data);
    has_read_error |= outcome.has_read_error;
    remove_dependent_parts(outcome.corrupt_chunks, extents);
  }
  co_return ChecksummedData();
}

Task<Status> repair_mirror(ReplicaStore& target, StoredExtents corrupt, ReplicaStore& source,
                           bool& has_read_error) {
  const StoredExtents present = co_await find_source_extents(source, corrupt);
  StoredExtents repaired;
  for (ExtentCursor cursor(present); cursor.has_extents();) {
    StoredExtents extents = cursor.take_extents(kTransferSize);
    ChecksummedData data =
        co_await read_intact_extents(source.get_storage(), extents, has_read_error);
    if (extents.empty()) continue;
    CO_RETURN_IF_ERROR(target.get_storage().check_copy_space(get_total_size(data.buffers)));
    CO_ASSIGN_OR_RETURN(extents,
                        co_await target.append_extents(std::move(extents), std::move(data)));
    std::ranges::move(extents, std::back_inserter(repaired));
  }
  if (!repaired.empty()) CO_RETURN_IF_ERROR(co_await target.relocate_extents(std::move(repaired)));
  co_return Status();
}

Task<Status> repair_shard(ReplicaStore& target, ReplicaStore& source, bool& has_read_error) {
  const FragmentPayloads stored =
      co_await list_stored_fragments(source.get_storage(), co_await source.capture_image());
  PayloadReplacements replacements;
  for (FragmentRowsList& transfer :
       divide_fragments(co_await list_damaged_fragments(target), kTransferSize)) {
    std::vector<PayloadPointer> payloads;
    for (const FragmentRows& fragment : transfer) {
      const auto found = stored.find(fragment.payload->fragment->batch_id);
      payloads.push_back(found == stored.end() ? nullptr : found->second);
    }
    FragmentDrafts drafts = create_drafts(std::move(transfer));
    if (&source != &target) co_await add_original_cells(target, drafts);
    has_read_error |= !co_await add_stored_cells(source, std::move(payloads), drafts);
    const uint64_t byte_count = remove_useless_drafts(target, drafts);
    if (drafts.empty()) continue;
    CO_RETURN_IF_ERROR(target.get_storage().check_copy_space(byte_count));
    CO_RETURN_IF_ERROR(co_await append_drafts(target, std::move(drafts), replacements));
  }
  if (replacements.empty()) co_return Status();
  co_return co_await target.replace_payloads(std::move(replacements));
}

}  // namespace

Task<Status> repair_locally(ReplicaStore& target, StoredExtents corrupt, ReplicaStore& source) {
  bool has_read_error = false;
  if (!corrupt.empty() && corrupt.front().payload->fragment) {
    CO_RETURN_IF_ERROR(co_await repair_shard(target, source, has_read_error));
  } else {
    CO_RETURN_IF_ERROR(co_await repair_mirror(target, std::move(corrupt), source, has_read_error));
  }
  if (!has_read_error) co_return Status();
  co_return make_error(ErrorCode::kIo, "log {} has unreadable chunks", source.get_log().get_name());
}

}  // namespace leasefs::data
