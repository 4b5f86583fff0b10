// Reads and stores rows of fragments, for compaction, scrub, copy and repair.
#pragma once

#include "data/replica/replica_store.h"

namespace leasefs::data {

// The cells of one shard that are not empty, by row.
using CellMap = absl::btree_map<uint32_t, Buffer>;

using FragmentPayloads = absl::btree_map<BatchId, PayloadPointer>;

// Returns the fragments of the visible extents and of the uncommitted batches, unless they are
// lost.
Task<FragmentPayloads> list_stored_fragments(Storage& storage, ReplicaImage image);
// Returns the live rows of the fragments of `index` for which `is_selected` holds. It may run on
// another thread.
Task<FragmentRowsList> select_fragments(Storage& storage, std::shared_ptr<const ExtentIndex> index,
                                        std::function<bool(const FragmentRows&)> is_selected);

// Divides `fragments` into transfers of about `max_bytes`, without dividing one of them.
std::vector<FragmentRowsList> divide_fragments(FragmentRowsList fragments, uint64_t max_bytes);

// Removes the rows whose cells are not stored, or lie in `corrupt_chunks`.
void remove_damaged_rows(const std::vector<uint64_t>& corrupt_chunks, FragmentRowsList& fragments);

struct IntactCells {
  ChecksummedData data;         // The concatenation of the cells.
  bool has_read_error = false;  // Some of the others may be intact.
};

// Reduces the rows of `fragments` to those whose cells `store` has intact, and reads them. The
// store remembers new damage for repair.
Task<IntactCells> read_intact_cells(ReplicaStore& store, FragmentRowsList& fragments);

// Moves the cells that shard `shard_index` has in `rows` from the front of `bytes` to `cells`.
// Returns false if `bytes` is too short.
bool take_cells(const FragmentGeometry& geometry, uint32_t shard_index, const RangeSet& rows,
                Buffer& bytes, CellMap& cells);

// A new copy of the live rows of a fragment, while its cells are being collected.
struct FragmentDraft {
  FragmentRows original;
  CellMap cells;

  [[nodiscard]] const StoredFragment& get_fragment() const { return *original.payload->fragment; }
  [[nodiscard]] bool needs_cell(uint32_t row) const {
    return get_fragment().get_cell_size(row) > 0 && !cells.contains(row);
  }
  [[nodiscard]] RangeSet find_needed_rows() const;
  // False if the original stores a live cell that the draft lacks, and which may yet be readable.
  [[nodiscard]] bool has_all_original_cells() const;
  // Returns the concatenation of the cells, or kEmptyFragmentPayload.
  [[nodiscard]] BufferList get_payload() const;
};
using FragmentDrafts = std::vector<FragmentDraft>;

FragmentDrafts create_drafts(FragmentRowsList fragments);

// Adds the needed cells that `store` has intact in `payloads`, which has one element, possibly
// null, per draft. Returns false after a read error.
Task<bool> add_stored_cells(ReplicaStore& store, std::vector<PayloadPointer> payloads,
                            FragmentDrafts& drafts);
// The same for the drafts' own originals.
Task<bool> add_original_cells(ReplicaStore& store, FragmentDrafts& drafts);

// Returns the live rows of the visible fragments that have a corrupt chunk or are not stored in
// full.
Task<FragmentRowsList> list_damaged_fragments(ReplicaStore& store);
// Keeps the drafts that are better than their originals in `store`. Returns the size of their
// cells.
uint64_t remove_useless_drafts(const ReplicaStore& store, FragmentDrafts& drafts);

// Stores `drafts` as one log entry, and adds their locations to `replacements`. They become visible
// through ReplicaStore::replace_payloads() or install_image().
Task<Status> append_drafts(ReplicaStore& store, FragmentDrafts drafts,
                           PayloadReplacements& replacements);

}  // namespace leasefs::data
