// Copies the extents and lost writes of a file to a migration's target, with their stamps.
#pragma once

#include "client/migration/stripe_lister.h"
#include "client/session/session_state.h"

namespace leasefs::client {

class FileCopier {
 public:
  // Runs after each chunk, with the bytes copied in this pass. An error ends the pass.
  using ChunkCallback = std::function<Task<Status>(uint64_t copied_bytes)>;

  // `target_request` opens the target. Both handles must outlive this object.
  FileCopier(SessionState& session, Handle& source, pb::Open::Request target_request,
             ChunkCallback on_chunk)
      : session_(session),
        source_(source),
        target_request_(std::move(target_request)),
        on_chunk_(std::move(on_chunk)) {}

  // Copies and commits what has changed since the last pass. Returns the change count of a view.
  // If the source still has it, and has not shrunk since the first pass, the target equals it.
  // After an error, the target is useless.
  Task<Result<uint64_t>> run_pass();
  // The highest pb::ExtentListing::uncommitted_end of all passes.
  [[nodiscard]] uint64_t get_uncommitted_end() const { return uncommitted_end_; }

 private:
  Task<Status> fetch_pages(std::span<StripeLister> listers, uint64_t end);
  // Returns the extents of the chunk in those stripes in which it has changed, by offset.
  std::vector<ListedExtent> take_changed_extents(std::span<StripeLister> listers,
                                                 uint64_t chunk_offset);
  Task<Status> copy_extents(std::span<const ListedExtent> extents, uint64_t chunk_offset);
  Task<Status> copy_lost_writes(std::span<const StripeLister> listers);
  Task<Result<std::shared_ptr<Handle>>> open_target();

  SessionState& session_;
  Handle& source_;
  pb::Open::Request target_request_;
  ChunkCallback on_chunk_;
  // On a layout of its own for each pass: of two writes with one stamp, the later layout's wins.
  std::unique_ptr<Handle::Cursor> cursor_;
  uint64_t uncommitted_bytes_ = 0;
  uint64_t uncommitted_end_ = 0;
  std::vector<uint64_t> copied_versions_;  // By stripe.
  // Of the copied extents, by chunk offset and stripe.
  absl::flat_hash_map<std::pair<uint64_t, uint32_t>, uint64_t> fingerprints_;
};

}  // namespace leasefs::client
