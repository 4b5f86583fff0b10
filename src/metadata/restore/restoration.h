// The history of a file across restores from backups. docs/metadata-format.md has the rules, and
// stored::Restoration the terms.
#pragma once

#include "metadata/state/state.h"

namespace leasefs::metadata {

// A restore advances every epoch by a multiple of this.
constexpr uint64_t kRestoreEpochGap = uint64_t{1} << 32;
// A restore advances the id counter by this for each step of the restore number.
constexpr uint64_t kRestoreIdGap = uint64_t{1} << 40;
// Ids from before the last restore are lower than the result, and later ones are higher.
inline uint64_t get_restore_id_boundary(const State& state) {
  return state.settings.restore().number() * kRestoreIdGap;
}
// See pb::LastGrowth::generation.
constexpr uint32_t get_generation(uint64_t epoch) {
  return static_cast<uint32_t>(epoch / kRestoreEpochGap) + 1;
}

// No layout has this id. It ends the abort record that a fork adds for the lost history, and is the
// layout id of make_history_record().
inline uint64_t get_last_skipped_id(const stored::Restoration& restoration) {
  return restoration.first_id() - 1;
}
// Returns a commit record without batches, whose layout id shows that a replica follows
// `restoration`. Data servers of earlier releases keep that id, but not pb::LastGrowth.
StripeRecord make_history_record(const stored::Restoration& restoration);

// Marks `file` as restored and advances its epoch. Ids from `first_id` on follow the restore.
void start_restoration(File& file, LayoutId first_open_layout_id, uint64_t first_id,
                       uint64_t epoch_gap);
// Call it after RecordApplier::fork_file().
void record_truncate(File& file, uint64_t size);

// Returns the first restore of `file` that `entry` has no record from after, or null.
const stored::Restoration* find_missed_restoration(const File& file,
                                                   const pb::InventoryEntry& entry);
// Returns an empty message if `restoration` has nothing on `stripe`.
const stored::RestoredStripe& find_restored_stripe(const stored::Restoration& restoration,
                                                   uint32_t stripe);

}  // namespace leasefs::metadata
