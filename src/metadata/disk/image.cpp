#include "metadata/disk/image.h"

#include "metadata/state/snapshot.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kImagePageSize = 4 * kMiB;
constexpr size_t kMaxUnsavedBytes = 16 * kMiB;

}  // namespace

Result<std::string> read_checkpoint_page(KeyValueReader& store, std::string first_key,
                                         size_t max_bytes, BatchEncoder& batch) {
  ASSIGN_OR_RETURN(
      const std::vector<KeyValue> pairs,
      store.read_range({std::move(first_key), kEndKey, SIZE_MAX, max_bytes}, ReadMode::kBlocking));
  for (const KeyValue& pair : pairs) batch.add_change(pair.key, pair.value);
  return pairs.empty() ? "" : pairs.back().key + '\0';
}

Result<std::string> encode_image(KeyValueReader& store) {
  std::string image(kImagePrefix);
  for (std::string key(1, static_cast<char>(KeyKind::kHeader)); !key.empty();) {
    BatchEncoder batch;
    ASSIGN_OR_RETURN(key, read_checkpoint_page(store, key, kImagePageSize, batch));
    image += batch.take_bytes();
  }
  return image;
}

Result<stored::CheckpointHeader> read_image_header(std::string_view image) {
  std::optional<std::string_view> bytes;
  RETURN_IF_ERROR(decode_batch(image.substr(kImagePrefix.size()), [&](auto key, auto value) {
    if (key.starts_with(static_cast<char>(KeyKind::kHeader))) bytes = value;
    return false;
  }));
  if (!bytes) return make_error(ErrorCode::kCorrupt, "the image of a checkpoint has no header");
  return parse_checkpoint_header(*bytes);
}

Status write_image(std::string_view image, KeyValueStore& store) {
  RETURN_IF_ERROR(read_image_header(image));
  BatchEncoder batch;
  size_t byte_count = 0;
  Status status;
  RETURN_IF_ERROR(decode_batch(image.substr(kImagePrefix.size()), [&](auto key, auto value) {
    if (key.starts_with(static_cast<char>(KeyKind::kHeader))) return true;
    batch.add_change(key, value);
    byte_count += key.size() + value.value_or("").size();
    if (byte_count < kImagePageSize) return true;
    byte_count = 0;
    status = store.write_batch(batch.take_bytes(), /*should_sync=*/false);
    return status.has_value();
  }));
  RETURN_IF_ERROR(status);
  return store.write_batch(batch.take_bytes(), /*should_sync=*/false);
}

Status StateWriter::count_change(size_t byte_count) {
  unsaved_bytes_ += byte_count;
  if (unsaved_bytes_ < kMaxUnsavedBytes) return {};
  unsaved_bytes_ = 0;
  RETURN_IF_ERROR(
      store_.write_batch(encode_state_changes(state_, /*includes_resident_state=*/false),
                         /*should_sync=*/false));
  start_saving_changes(state_);
  finish_saving_changes(state_);
  evict_cached_objects(state_, 0, SIZE_MAX, [](FileId /*id*/) { return false; });
  return {};
}

Status StateWriter::write_checkpoint(stored::CheckpointHeader header) {
  *header.mutable_settings() = state_.settings;
  RETURN_IF_ERROR(
      store_.write_batch(encode_state_changes(state_) + encode_checkpoint_header(header),
                         /*should_sync=*/true));
  start_saving_changes(state_);
  finish_saving_changes(state_);
  return {};
}

Status import_snapshot(std::string_view snapshot, const stored::CheckpointHeader& header,
                       const std::shared_ptr<KeyValueStore>& store, State& state) {
  RETURN_IF_ERROR(store->erase_all());
  StateWriter writer(state, *store);
  if (snapshot.starts_with(kImagePrefix)) {
    RETURN_IF_ERROR(write_image(snapshot, *store));
    RETURN_IF_ERROR(open_checkpoint(state, store));
    return writer.write_checkpoint(header);
  }
  attach_empty_store(state, store);
  while (!snapshot.empty()) {
    ASSIGN_OR_RETURN(const std::string_view record, take_snapshot_record(snapshot));
    RETURN_IF_ERROR(apply_serialized_record(state, record));
    RETURN_IF_ERROR(writer.count_change(record.size()));
  }
  RETURN_IF_ERROR(state.legacy.check_exact());
  load_pinned_files(state);
  // An empty journal has no entry against which a checkpoint could be verified.
  return header.index() == 0 ? Status() : writer.write_checkpoint(header);
}

}  // namespace leasefs::metadata
