#include "metadata/state/legacy_records.h"

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {

Status LegacyReplay::check_exact() const {
  if (!has_awaited_server && adopted_file_ids.empty()) return {};
  return make_error(
      ErrorCode::kNotSupported,
      "an earlier release has started a restore, and has saved no snapshot after its end. Nothing "
      "has been changed. Let that release finish it, and run for a minute with snapshot_entries = "
      "100; or use `leasefs metadata backup` and `leasefs metadata restore` of this release");
}

void RecordApplier::pad_legacy_stripe(FileId file_id, uint32_t index, Stripe& stripe) {
  if (!has_unlisted_stripe_records(record_.format_version()) ||
      !state_.legacy.padded_stripes.emplace(file_id, index).second) {
    return;
  }
  stripe.version += kPaddingRecordCount;
  stripe.records.resize(stripe.records.size() + kPaddingRecordCount);
}

bool RecordApplier::trim_padded_stripe(File& file, uint32_t index, uint64_t version) {
  if (!has_unlisted_stripe_records(record_.format_version()) ||
      !state_.legacy.padded_stripes.contains({file.id, index})) {
    return false;
  }
  Stripe& stripe = file.stripes.edit_element(index);
  if (version + kPaddingRecordCount >= stripe.version) {
    stripe = {.version = version};
    state_.legacy.padded_stripes.erase({file.id, index});
  }
  return true;
}

// Later records of the journal may name the replica, so it must join the placement.
Status RecordApplier::adopt_legacy_replica(const stored::LegacyAdoption& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  const uint32_t index = change.stripe();
  if (index >= file->stripes.size() || !state_.has_server(change.server_id())) {
    return make_error(ErrorCode::kCorrupt, "file {} cannot adopt stripe {} on server {}", file->id,
                      index, change.server_id());
  }
  if (change.has_newer() || change.has_permissions()) {
    state_.legacy.adopted_file_ids.insert(file->id);
  }
  ++file->placement.epoch;
  StripePlacement stripe = file->placement.stripes[index];
  if (std::ranges::count(stripe.replicas, change.server_id(), &ReplicaPlacement::server_id) == 0) {
    stripe.replicas.push_back({change.server_id(), pb::REPLICA_RETIRED});
    change_stripe(*file, index, [&] { file->placement.stripes.set_stripe(index, stripe); });
  }
  return {};
}

}  // namespace leasefs::metadata
