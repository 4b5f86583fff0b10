#include "metadata/state/legacy_records.h"

#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

// The replicas of those releases saved a record within this time. An earlier trim may exclude the
// last records although its version reaches the lower bound.
constexpr Duration kLegacyRecordFlushDelay = 1s;

}  // namespace

Status LegacyReplay::check_exact() const {
  if (!has_awaited_server && adopted_file_ids.empty()) return {};
  return make_error(
      ErrorCode::kNotSupported,
      "an earlier release has started a restore, and has saved no snapshot after its end. Nothing "
      "has been changed. Let that release finish it, and run for a minute with snapshot_entries = "
      "100; or use `leasefs metadata backup` and `leasefs metadata restore` of this release");
}

void RecordApplier::pad_legacy_stripe(FileId file_id, uint32_t index, Stripe& stripe) {
  if (!has_unlisted_stripe_records(record_.format_version())) return;
  const auto [position, is_new] = state_.legacy.padded_stripes.try_emplace({file_id, index});
  LegacyReplay::PaddedStripe& padded = position->second;
  padded = {is_new ? stripe.version : padded.min_version + 1, record_.wall_time_ns()};
  if (!is_new) return;
  stripe.version += kPaddingRecordCount;
  stripe.records.resize(stripe.records.size() + kPaddingRecordCount);
}

bool RecordApplier::trim_padded_stripe(File& file, uint32_t index, uint64_t version) {
  const auto position = state_.legacy.padded_stripes.find({file.id, index});
  if (!has_unlisted_stripe_records(record_.format_version()) ||
      position == state_.legacy.padded_stripes.end()) {
    return false;
  }
  LegacyReplay::PaddedStripe& padded = position->second;
  Stripe& stripe = file.stripes.edit_element(index);
  if (version >= padded.min_version &&
      record_.wall_time_ns() - kLegacyRecordFlushDelay.count() >= padded.append_time_ns) {
    stripe = {.version = version};
    state_.legacy.padded_stripes.erase(position);
    return true;
  }
  // Each further record that the lower bound omits may stand for a record that is not trimmed.
  padded.min_version = std::max(padded.min_version, version);
  std::erase_if(stripe.records, is_padding);
  const auto kept_count = static_cast<ptrdiff_t>(std::min<uint64_t>(
      stripe.records.size(), padded.min_version - version + kPaddingRecordCount));
  stripe.records.erase(stripe.records.begin(), stripe.records.end() - kept_count);
  stripe.records.insert(stripe.records.begin(), kPaddingRecordCount, StripeRecord());
  stripe.version = version + stripe.records.size();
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
