#include "data/restore/diverged_replica.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "data/copy/extent_cursor.h"
#include "data/disk/real_disk.h"
#include "data/replica/replica_store.h"

namespace leasefs::data {
namespace {

namespace fs = std::filesystem;

// Gives the copies the names from before the restore.
Result<ReplicaKey> copy_diverged_files(const fs::path& log_path, const fs::path& directory) {
  constexpr std::string_view kNameStart = "diverged-";
  const std::string log_name = log_path.filename();
  const size_t prefix_size = log_name.find('-', kNameStart.size()) + 1;
  const auto key = ReplicaKey::parse_log_name(log_name.substr(prefix_size));
  if (!log_name.starts_with(kNameStart) || !key) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not named diverged-RESTORE-FILE-STRIPE.log", log_path.native());
  }
  const std::string segment_prefix = log_path.stem().native() + "-";
  try {
    fs::create_directory(directory);
    fs::permissions(directory, fs::perms::owner_all);
    fs::copy_file(log_path, directory / key->get_log_name());
    for (const fs::path& path : fs::directory_iterator(fs::absolute(log_path).parent_path())) {
      const std::string name = path.filename();
      if (name.starts_with(segment_prefix))
        fs::copy_file(path, directory / name.substr(prefix_size));
    }
  } catch (const fs::filesystem_error& error) {
    return make_system_error(error.code().value(), "copy " + error.path1().native());
  }
  return *key;
}

Status write_extents(const StoredExtents& extents, const BufferList& buffers, int descriptor) {
  std::string bytes;
  for (const Buffer& buffer : buffers) bytes += buffer.get_view();
  const char* source = bytes.data();
  for (const StoredExtent& extent : extents) {
    for (uint64_t offset = extent.offset, end = extent.get_range().end; offset < end;) {
      const ssize_t count = pwrite(descriptor, source, end - offset, static_cast<off_t>(offset));
      if (count < 0) return make_system_error(errno, "write the output");
      source += count;
      offset += count;
    }
  }
  return {};
}

Task<Result<uint64_t>> export_extents(Runtime& runtime, Disk& disk, ReplicaKey key,
                                      int descriptor) {
  Storage storage(runtime, disk, /*capacity_bytes=*/0);
  CO_ASSIGN_OR_RETURN(const auto files, co_await disk.list_files());
  storage.get_segment_pool().add_stored_files(files);
  CO_ASSIGN_OR_RETURN(RecoveredReplica recovered, co_await recover_replica(storage, key));
  if (recovered.corrupt_region_count > 0 || !recovered.blocked_records.empty()) {
    co_return make_error(ErrorCode::kCorrupt, "the log of stripe {} of file {} is damaged",
                         key.stripe, key.file_id);
  }
  ReplicaStore store(storage, std::move(recovered));
  const ReplicaStore::View view = co_await store.get_view();
  if (view.index->get_extent_count() > 0 && view.index->begin()->payload->fragment) {
    co_return make_error(ErrorCode::kNotSupported,
                         "the replica of stripe {} of file {} is an erasure-coded shard, which has "
                         "no bytes of the file by itself",
                         key.stripe, key.file_id);
  }
  uint64_t byte_count = 0;
  for (ExtentCursor cursor(*view.index, 0); cursor.has_extents();) {
    const StoredExtents extents = cursor.take_extents(kTransferSize);
    DiskReadPlan plan;
    plan.add_extents(extents);
    byte_count += plan.get_size();
    CO_ASSIGN_OR_RETURN(const ChecksummedData data, co_await store.read(std::move(plan)));
    CO_RETURN_IF_ERROR(write_extents(extents, data.buffers, descriptor));
  }
  co_return byte_count;
}

}  // namespace

Result<uint64_t> export_diverged_replica(const fs::path& log_path,
                                         const fs::path& scratch_directory, int output_descriptor) {
  const absl::Cleanup remove_copies = [&] {
    std::error_code ignored_error;
    fs::remove_all(scratch_directory, ignored_error);
  };
  ASSIGN_OR_RETURN(const ReplicaKey key, copy_diverged_files(log_path, scratch_directory));
  RealRuntime runtime(/*io_thread_count=*/1);
  ASSIGN_OR_RETURN(const auto disk, open_real_disk(runtime, {.directory = scratch_directory,
                                                             .use_direct_writes = false}));
  return runtime.run_task(export_extents(runtime, *disk, key, output_descriptor));
}

}  // namespace leasefs::data
