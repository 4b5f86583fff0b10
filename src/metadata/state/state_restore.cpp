// The mutations of a restore from a backup, and its effects on later stripe records.
#include "metadata/state/record_applier.h"

namespace leasefs::metadata {
namespace {

void set_restore_number(File& file, uint32_t stripe, uint32_t number) {
  if (number == file.get_restore_number(stripe)) return;
  file.restore_numbers.resize(file.stripes.size());
  file.restore_numbers[stripe] = static_cast<uint8_t>(number);
}

uint64_t estimate_lost_file_bytes(const pb::LostFile& lost_file) {
  constexpr uint64_t kBytesPerLostFile = 32;
  return kBytesPerLostFile + lost_file.path().size();
}

}  // namespace

void RecordApplier::add_restore_fields(File& file, std::span<const IndexedCount> stripes,
                                       StripeRecord& record) {
  if (record_.format_version() < kFirstRestoreNumberFormatVersion) return;
  const uint32_t number = state_.settings.restore().number();
  record.stripe_unit = file.placement.stripe_unit;
  record.stripe_count = static_cast<uint16_t>(file.stripes.size());
  record.restore_number = static_cast<uint16_t>(file.id / kRestoreIdGap < number ? number : 0);
  if (record.restore_number != 0 || !file.restore_numbers.empty()) {
    for (const IndexedCount entry : stripes)
      set_restore_number(file, entry.index, record.restore_number);
  }
  if (!std::exchange(file.has_stale_batches, false)) return;
  // No layout has either id. One abort record covers those between them.
  queue_abort_record(file, kRootId);
  queue_abort_record(file, std::max(number * kRestoreIdGap, kRootId + 1) - 1);
}

Status RecordApplier::add_change_marker(const stored::ChangeMarker& marker) {
  ASSIGN_OR_RETURN(File * file, get_file(marker.file_id()));
  const auto& stripes = file->stripes.get_entries();
  if (stripes.empty()) return {};
  append_records(*file, {.kind = pb::RECORD_ABORT, .first_operand = marker.unused_id()},
                 std::array{IndexedCount{stripes.front().index}});
  ++file->change_count;
  effects_.files_with_new_records.push_back(file->id);
  return {};
}

Status RecordApplier::adopt_replicas(const stored::AdoptReplicas& change) {
  ASSIGN_OR_RETURN(File * file, get_file(change.file_id()));
  std::map<uint32_t, Stripe> stripes;
  for (const auto& [index, stripe] : file->stripes.get_entries()) stripes[index] = stripe;
  for (const stored::AdoptReplicas::Stripe& adopted : change.stripes()) {
    if (adopted.stripe() >= file->stripes.size()) {
      return make_error(ErrorCode::kCorrupt, "file {} has no stripe {}", file->id,
                        adopted.stripe());
    }
    stripes[adopted.stripe()] = {.version = adopted.version()};
    set_restore_number(*file, adopted.stripe(), adopted.restore_number());
  }
  for (const uint32_t index : change.stale_stripes()) {
    if (index < file->stripes.size()) continue;
    return make_error(ErrorCode::kCorrupt, "file {} has no stripe {}", file->id, index);
  }
  const UsageUpdate update(state_, file->id);
  remove_stripes(*file);
  file->stale_stripes.assign(change.stale_stripes().begin(), change.stale_stripes().end());
  normalize_stripe_list(file->stale_stripes);
  file->stripes = SparseArray<Stripe>(file->stripes.size());
  bool has_records = false;
  for (auto& [index, stripe] : stripes) {
    has_records |= !stripe.records.empty();
    if (stripe.version > 0) file->stripes.edit_element(index) = std::move(stripe);
  }
  compact_record_table(*file);
  if (change.has_size()) {
    file->size = std::min(change.size(), kMaxFileSize);
    file->allocation = {.hole_bytes = std::min(change.hole_bytes(), file->size)};
  }
  add_stripes(*file);
  state_.file_ids_with_records.set_membership(file->id, has_records);
  file->has_stale_batches |= change.has_stale_batches();
  if (change.has_later_writer()) {
    change_losses(*file, [&](LossState& losses) {
      losses.unreported_layout_ids.insert(kRootId);  // No layout has this id, so no report ends it.
      losses.first_later_layout_id = state_.next_id;
    });
  }
  ++file->change_count;
  return {};
}

Status RecordApplier::put_lost_file(const pb::LostFile& lost_file) {
  RETURN_IF_ERROR(get_file(lost_file.file_id()));
  remove_lost_file(lost_file.file_id());
  state_.lost_files[lost_file.file_id()] = lost_file;
  state_.namespace_bytes += estimate_lost_file_bytes(lost_file);
  return {};
}

void RecordApplier::remove_lost_file(FileId file_id) {
  const auto removed = state_.lost_files.extract(file_id);
  if (!removed) return;
  state_.namespace_bytes -= estimate_lost_file_bytes(removed.mapped());
  deletion_candidates_.push_back(file_id);
}

}  // namespace leasefs::metadata
