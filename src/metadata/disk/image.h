// The two forms that a journal snapshot has, besides a list of records, once the metadata servers
// keep checkpoints. An *image* has all keys of a checkpoint. A *marker* has only the header:
// it says that two servers have a checkpoint at its index or later.
#pragma once

#include "metadata/state/checkpoint.h"

namespace leasefs::metadata {

// Neither prefix is the length of a record.
inline constexpr std::string_view kImagePrefix = "\xff\xff\xff\xffI";
inline constexpr std::string_view kMarkerPrefix = "\xff\xff\xff\xffM";

inline bool is_image_or_marker(std::string_view snapshot) {
  return snapshot.starts_with(kImagePrefix) || snapshot.starts_with(kMarkerPrefix);
}
inline std::string encode_marker(const stored::CheckpointHeader& header) {
  return std::string(kMarkerPrefix) + encode_checkpoint_header(header);
}

// All of the following block.

// Adds the pairs from `first_key` on to `batch`, up to `max_bytes`. Returns the first key of the
// next page, or nothing after the last one.
Result<std::string> read_checkpoint_page(KeyValueReader& store, std::string first_key,
                                         size_t max_bytes, BatchEncoder& batch);
// `store` must not change meanwhile.
Result<std::string> encode_image(KeyValueReader& store);
// Accepts a marker too.
Result<stored::CheckpointHeader> read_image_header(std::string_view image);
// Writes all but the header.
Status write_image(std::string_view image, KeyValueStore& store);

// Changes a state of any size outside a server.
class StateWriter {
 public:
  StateWriter(State& state, KeyValueStore& store) : state_(state), store_(store) {}

  // Call it between changes, with their approximate size. It may invalidate references.
  Status count_change(size_t byte_count);
  // Completes the checkpoint durably.
  Status write_checkpoint(stored::CheckpointHeader header);

 private:
  State& state_;
  KeyValueStore& store_;
  size_t unsaved_bytes_ = 0;
};

// Replaces the content of `store` with `snapshot`, an image or a list of records, and `state` with
// its state. `header` has the position of `snapshot`.
Status import_snapshot(std::string_view snapshot, const stored::CheckpointHeader& header,
                       const std::shared_ptr<KeyValueStore>& store, State& state);

}  // namespace leasefs::metadata
