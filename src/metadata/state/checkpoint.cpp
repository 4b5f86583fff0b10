#include "metadata/state/checkpoint.h"

#include "metadata/state/snapshot.h"

namespace leasefs::metadata {
namespace {

constexpr size_t kResidentChunkSize = kMiB;
// Chunk 0 has the number of the others, which hold this many parts in turn.
constexpr size_t kResidentPartCount = 2;
constexpr size_t kMaxTouchedLinkCount = 16;

std::string get_header_key() {
  return {static_cast<char>(KeyKind::kHeader)};
}

template <typename Visitor>
void visit_id_maps(State& state, Visitor visit) {
  visit(state.inodes);
  visit(state.files);
  visit(state.usage.directories);
}

template <typename T>
void encode_table(const IdMap<T>& map, stored::ResidentState::Table& table) {
  table.set_size(map.size());
  table.set_end_id(map.get_end_id());
}

// Chunks beyond the count are left over from a larger state, and are ignored.
void encode_resident_state(const State& state, BatchEncoder& batch) {
  const std::array<std::string, kResidentPartCount> parts{
      encode_resident_totals(state).SerializeAsString(), serialize_resident_records(state)};
  std::string chunk_counts;
  uint64_t chunk_number = 0;
  for (const std::string_view part : parts) {
    for (size_t offset = 0; offset < part.size(); offset += kResidentChunkSize) {
      batch.add_change(make_key(KeyKind::kResidentChunk, ++chunk_number),
                       part.substr(offset, kResidentChunkSize));
    }
    append_key_id(chunk_counts, chunk_number);
  }
  batch.add_change(make_key(KeyKind::kResidentChunk, 0), chunk_counts);
}

Result<std::string> read_resident_chunk(KeyValueReader& store, uint64_t number) {
  ASSIGN_OR_RETURN(
      auto chunk, store.read_value(make_key(KeyKind::kResidentChunk, number), ReadMode::kBlocking));
  if (chunk) return std::move(*chunk);
  return make_error(ErrorCode::kCorrupt, "the checkpoint lacks its chunk {}", number);
}

Result<std::array<std::string, kResidentPartCount>> read_resident_parts(KeyValueReader& store) {
  std::array<std::string, kResidentPartCount> parts;
  ASSIGN_OR_RETURN(const std::string chunk_counts, read_resident_chunk(store, 0));
  uint64_t chunk_number = 0;
  for (size_t index = 0; index < parts.size(); ++index) {
    while (chunk_number < parse_key_id(chunk_counts, index * sizeof(uint64_t))) {
      ASSIGN_OR_RETURN(const std::string chunk, read_resident_chunk(store, ++chunk_number));
      parts.at(index) += chunk;
    }
  }
  return parts;
}

// The stored objects and totals already show the effects of the mutations that are not applied.
Status apply_resident_record(State& state, std::string_view bytes) {
  ASSIGN_OR_RETURN(stored::Record record, parse_record(bytes));
  auto mutations = std::exchange(*record.mutable_mutations(), {});
  for (stored::Mutation& mutation : mutations) {
    if (mutation.has_add_fence()) {
      state.fences.push_back(mutation.add_fence());
    } else if (mutation.has_add_trash_entry()) {
      state.trash.add_entry(mutation.add_trash_entry());
    } else if (mutation.has_put_lost_file()) {
      state.lost_files[mutation.put_lost_file().file_id()] = mutation.put_lost_file();
    } else if (mutation.has_set_unlinked_file_directory()) {
      const stored::Entry& entry = mutation.set_unlinked_file_directory();
      state.usage.unlinked_file_directories[entry.file_id()] = entry.directory_id();
    } else {
      *record.add_mutations() = std::move(mutation);
    }
  }
  RETURN_IF_ERROR(apply_record(state, record));
  return {};
}

// The active server visits these files without a prefetch. Only layouts are not stored with a file.
bool is_file_pinned(const State& state, const File& file) {
  return !file.layout_ids.empty() || file.fence_id != 0 || !file.aborted_layout_ids.empty() ||
         state.file_ids_with_records.contains(file.id) || state.loss_file_ids.contains(file.id) ||
         state.retained_file_ids.contains(file.id) ||
         state.replicas.get_irregular_file_ids().contains(file.id);
}

void touch_directories(const State& state, FileId directory_id) {
  while (directory_id != 0) {
    std::ignore = state.find_inode(directory_id);
    directory_id = state.usage.get_parent_id(directory_id);
  }
}

}  // namespace

stored::ResidentState encode_resident_totals(const State& state) {
  stored::ResidentState resident;
  for (const auto& [ring_id, shared] : state.rings) {
    stored::ResidentState::Ring& message = *resident.add_rings();
    shared.ring->encode_ring(*message.mutable_ring());
    message.set_file_count(shared.file_count);
  }
  encode_table(state.inodes, *resident.mutable_inodes());
  encode_table(state.files, *resident.mutable_files());
  encode_table(state.usage.directories, *resident.mutable_directories());
  resident.set_namespace_bytes(state.namespace_bytes);
  state.usage.encode_totals(*resident.mutable_usage());
  state.replicas.encode_totals(*resident.mutable_replicas());
  for (const FileId id : state.incomplete_file_ids) resident.add_incomplete_file_ids(id);
  for (const FileId id : state.loss_file_ids) resident.add_loss_file_ids(id);
  state.file_ids_with_records.visit_ids([&](FileId id) { resident.add_file_ids_with_records(id); });
  state.file_ids_with_aborts.visit_ids([&](FileId id) { resident.add_file_ids_with_aborts(id); });
  return resident;
}

void attach_empty_store(State& state, std::shared_ptr<KeyValueReader> store) {
  state = State();
  state.pager = std::make_unique<Pager>(std::move(store), state);
  visit_id_maps(state, [&](auto& map) { map.attach_pager(*state.pager); });
  state.entries.attach_pager(*state.pager);
  state.replicas.attach_pager(*state.pager);
}

Status open_checkpoint(State& state, std::shared_ptr<KeyValueReader> store) {
  ASSIGN_OR_RETURN(const auto parts, read_resident_parts(*store));
  stored::ResidentState resident;
  if (!resident.ParseFromString(parts[0])) {
    return make_error(ErrorCode::kCorrupt, "the totals of the checkpoint are malformed");
  }
  attach_empty_store(state, std::move(store));
  state.inodes.adopt_stored_objects(resident.inodes().size(), resident.inodes().end_id());
  state.pager->stored_end_id = resident.inodes().end_id();
  state.files.adopt_stored_objects(resident.files().size(), resident.files().end_id());
  state.usage.directories.adopt_stored_objects(resident.directories().size(),
                                               resident.directories().end_id());
  for (const stored::ResidentState::Ring& message : resident.rings()) {
    ASSIGN_OR_RETURN(const auto ring, ServerRing::decode_ring(message.ring()));
    state.rings[ring->get_id()] = {ring, message.file_count()};
  }
  state.namespace_bytes = resident.namespace_bytes();
  state.usage.decode_totals(resident.usage());
  for (const FileId id : resident.incomplete_file_ids()) state.incomplete_file_ids.insert(id);
  for (const FileId id : resident.loss_file_ids()) state.loss_file_ids.insert(id);
  for (const FileId id : resident.file_ids_with_records()) {
    state.file_ids_with_records.set_membership(id, true);
  }
  for (const FileId id : resident.file_ids_with_aborts()) {
    state.file_ids_with_aborts.set_membership(id, true);
  }
  // A stored file names data servers, so those precede the layouts.
  for (std::string_view records = parts[1]; !records.empty();) {
    ASSIGN_OR_RETURN(const std::string_view record, take_snapshot_record(records));
    RETURN_IF_ERROR(apply_resident_record(state, record));
  }
  RETURN_IF_ERROR(state.replicas.decode_totals(resident.replicas()));
  load_pinned_files(state);
  return {};
}

void move_paged_state(State& source, State& target) {
  target = std::move(source);
  target.pager->state = &target;
}

Result<std::optional<stored::CheckpointHeader>> read_checkpoint_header(KeyValueReader& store) {
  ASSIGN_OR_RETURN(const auto bytes, store.read_value(get_header_key(), ReadMode::kBlocking));
  if (!bytes) return std::nullopt;
  return parse_checkpoint_header(*bytes);
}

Result<stored::CheckpointHeader> parse_checkpoint_header(std::string_view bytes) {
  stored::CheckpointHeader header;
  if (!header.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_error(ErrorCode::kCorrupt, "the header of the checkpoint is malformed");
  }
  if (header.format_version() <= kFormatVersion) return header;
  return make_error(ErrorCode::kNotSupported,
                    "the checkpoint has format version {}; this program reads up to {}",
                    header.format_version(), kFormatVersion);
}

std::string encode_checkpoint_header(const stored::CheckpointHeader& header) {
  BatchEncoder batch;
  batch.add_change(get_header_key(), header.SerializeAsString());
  return batch.take_bytes();
}

std::string encode_state_changes(const State& state, bool includes_resident_state) {
  BatchEncoder batch;
  if (includes_resident_state) encode_resident_state(state, batch);
  state.entries.encode_changes(batch);
  state.inodes.encode_changes(batch);
  state.files.encode_changes(batch);
  state.usage.directories.encode_changes(batch);
  for (ServerId id = 1; id <= state.servers.size(); ++id) {
    state.replicas.get_replicas(id).file_ids.encode_changes(batch);
  }
  return batch.take_bytes();
}

void start_saving_changes(State& state) {
  LEASEFS_CHECK(state.pager->generation++ == state.pager->saved_generation + 1);
  visit_id_maps(state, [](auto& map) { map.start_generation(); });
  state.pager->stored_end_id = state.inodes.get_end_id();
  state.entries.start_generation();
  state.replicas.visit_file_sets([](ServerFileSet& set) { set.start_generation(); });
}

void finish_saving_changes(State& state) {
  LEASEFS_CHECK(++state.pager->saved_generation + 1 == state.pager->generation);
  state.entries.finish_saving();
  state.replicas.visit_file_sets([](ServerFileSet& set) { set.finish_saving(); });
}

void load_pinned_files(const State& state) {
  const auto load_file = [&](FileId file_id) { touch_inode(state, file_id); };
  load_file(kRootId);
  for (const ClientId client_id : state.get_sorted_client_ids()) {
    for (const LayoutId id : state.clients.at(client_id).layout_ids) {
      load_file(state.layouts.at(id).file_id);
    }
  }
  for (const stored::Fence& fence : state.fences) load_file(fence.file_id());
  state.file_ids_with_aborts.visit_ids(load_file);
  state.file_ids_with_records.visit_ids(load_file);
  std::ranges::for_each(state.loss_file_ids, load_file);
  std::ranges::for_each(state.retained_file_ids, load_file);
  state.replicas.get_irregular_file_ids().visit_ids(load_file);
}

void touch_inode(const State& state, FileId file_id) {
  const Inode* inode = state.find_inode(file_id);
  if (inode == nullptr) return;
  if (inode->is_regular()) std::ignore = state.find_file(file_id);
  if (inode->is_directory()) touch_directories(state, file_id);
  if (const FileId* directory_id = find_value(state.usage.unlinked_file_directories, file_id)) {
    touch_directories(state, *directory_id);
  }
  size_t link_count = 0;
  for (const auto& [directory_id, name_count] : inode->name_counts) {
    if (++link_count > kMaxTouchedLinkCount) break;
    touch_directories(state, directory_id);
  }
}

void evict_cached_objects(State& state, size_t max_count, size_t visit_count,
                          absl::FunctionRef<bool(FileId)> is_open) {
  state.replicas.count_growths();  // It holds pointers to files until then.
  const auto is_pinned = [&](FileId id) {
    const File* file = state.files.find_cached_object(id);
    return id == kRootId || (file != nullptr && (is_file_pinned(state, *file) || is_open(id)));
  };
  // The directories above a pinned inode count as used.
  const auto refresh_if_pinned = [&](FileId id) {
    if (!is_pinned(id)) return false;
    state.pager->probe_reads([&] { touch_inode(state, id); });
    return true;
  };
  state.inodes.evict_objects(max_count, visit_count, refresh_if_pinned);
  state.files.evict_objects(max_count, visit_count, is_pinned);
  state.usage.directories.evict_objects(max_count, visit_count, [&](FileId id) {
    return state.inodes.find_cached_object(id) != nullptr;
  });
  state.entries.evict_lookups(max_count);
}

}  // namespace leasefs::metadata
