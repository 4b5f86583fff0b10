#include "data/restore/diverged_replica.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include "data/copy/extent_cursor.h"
#include "data/disk/real_disk.h"
#include "data/replica/replica_store.h"
#include "data/service/read_planner.h"
#include "protocol/erasure/fragment_map.h"

namespace leasefs::data {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDivergedNameStart = "diverged-";

struct LoadedReplica {
  ReplicaKey key;
  std::shared_ptr<ReplicaStore> store;
  ReplicaStore::View view;
};
using LoadedReplicas = std::vector<LoadedReplica>;

size_t get_prefix_size(const std::string& log_name) {
  return log_name.find('-', kDivergedNameStart.size()) + 1;
}

// Gives the copies the names from before the restore.
Status copy_diverged_files(const fs::path& log_path, const fs::path& directory) {
  const std::string log_name = log_path.filename();
  const size_t prefix_size = get_prefix_size(log_name);
  const std::string segment_prefix = log_path.stem().native() + "-";
  try {
    fs::create_directory(directory);
    fs::permissions(directory, fs::perms::owner_all);
    fs::copy_file(log_path, directory / log_name.substr(prefix_size));
    for (const fs::path& path : fs::directory_iterator(fs::absolute(log_path).parent_path())) {
      const std::string name = path.filename();
      if (name.starts_with(segment_prefix))
        fs::copy_file(path, directory / name.substr(prefix_size));
    }
  } catch (const fs::filesystem_error& error) {
    return make_system_error(error.code().value(), "copy " + error.path1().native());
  }
  return {};
}

Status write_extents(const StoredExtents& extents, std::string_view bytes, int descriptor) {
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

Task<Result<LoadedReplica>> load_replica(Storage& storage, ReplicaKey key) {
  CO_ASSIGN_OR_RETURN(RecoveredReplica recovered, co_await recover_replica(storage, key));
  if (recovered.corrupt_region_count > 0 || !recovered.blocked_records.empty()) {
    co_return make_error(ErrorCode::kCorrupt, "the log {} is damaged", key.get_log_name());
  }
  const auto store = std::make_shared<ReplicaStore>(storage, std::move(recovered));
  ReplicaStore::View view = co_await store->get_view();
  co_return LoadedReplica{key, store, std::move(view)};
}

// Returns k of `shards` with the latest possible version.
Result<LoadedReplicas> select_shards(LoadedReplicas shards, RedundancyScheme scheme) {
  const auto get_version = [](const LoadedReplica& shard) { return shard.store->get_version(); };
  std::ranges::sort(shards, std::greater(), [&](const LoadedReplica& shard) {
    return std::pair(get_version(shard), ~shard.key.shard_index);
  });
  const auto count = static_cast<ptrdiff_t>(scheme.data_shard_count);
  for (auto first = shards.begin(); shards.end() - first >= count; ++first) {
    if (get_version(*first) == get_version(first[count - 1])) {
      return LoadedReplicas(first, first + count);
    }
  }
  const ReplicaKey key = shards.front().key;
  return make_error(ErrorCode::kInvalidArgument,
                    "stripe {} of file {} has {} and needs {} logs with one version; {} are given",
                    key.stripe, key.file_id, describe_scheme(scheme), count, shards.size());
}

// Appends a first part of `ranges` to `bytes`, as a client's READ does.
Task<Status> append_shard_bytes(Runtime& runtime, const LoadedReplicas& shards,
                                RedundancyScheme scheme, pb::Read::Request ranges,
                                std::string& bytes) {
  ShardMask shard_mask = 0;
  for (const LoadedReplica& shard : shards) shard_mask |= get_shard_bit(shard.key.shard_index);
  ranges.set_missing_shard_mask(~shard_mask & (get_shard_bit(scheme.data_shard_count) - 1));
  BufferList buffers;
  RowCells payloads;
  std::optional<std::string> first_map;
  for (const LoadedReplica& shard : shards) {
    ranges.set_shard_index(shard.key.shard_index);
    pb::Read::Reply reply;
    CO_ASSIGN_OR_RETURN(DiskReadPlan plan,
                        plan_read(runtime, *shard.view.index, scheme, ranges, reply));
    const Result<ChecksummedData> data = co_await shard.store->read(std::move(plan));
    if (!first_map) first_map = reply.fragment_map();
    if (!data || reply.fragment_map() != *first_map) {
      co_return make_error(ErrorCode::kCorrupt, "cannot use the log {}: {}",
                           shard.key.get_log_name(),
                           data ? "it has other writes than the first one" : data.error().message);
    }
    payloads[shard.key.shard_index] =
        buffers.emplace_back(make_contiguous(data->buffers)).get_view();
  }
  pb::FragmentMap map;
  LEASEFS_CHECK(map.ParseFromString(first_map.value_or("")) && map.original_size() > 0);
  co_return join_shard_payloads(map, scheme, shard_mask, payloads,
                                [&bytes](std::string_view part) { bytes += part; });
}

Task<Result<std::string>> read_extents(Runtime& runtime, const LoadedReplicas& replicas,
                                       RedundancyScheme scheme, const StoredExtents& extents) {
  std::string bytes;
  if (!scheme.is_erasure_coded()) {
    DiskReadPlan plan;
    plan.add_extents(extents);
    CO_ASSIGN_OR_RETURN(const ChecksummedData data,
                        co_await replicas.front().store->read(std::move(plan)));
    for (const Buffer& buffer : data.buffers) bytes += buffer.get_view();
    co_return bytes;
  }
  while (true) {
    pb::Read::Request ranges;
    uint64_t done_count = bytes.size();
    for (const StoredExtent& extent : extents) {
      const uint64_t skipped_count = std::min<uint64_t>(done_count, extent.length);
      done_count -= skipped_count;
      if (skipped_count == extent.length) continue;
      ranges.add_offsets(extent.offset + skipped_count);
      ranges.add_lengths(extent.length - skipped_count);
    }
    if (ranges.offsets().empty()) co_return bytes;
    CO_RETURN_IF_ERROR(
        co_await append_shard_bytes(runtime, replicas, scheme, std::move(ranges), bytes));
  }
}

Task<Result<uint64_t>> export_extents(Runtime& runtime, Disk& disk, const DivergedLogs& logs,
                                      int descriptor) {
  Storage storage(runtime, disk, /*capacity_bytes=*/0);
  CO_ASSIGN_OR_RETURN(const auto files, co_await disk.list_files());
  storage.get_segment_pool().add_stored_files(files);
  LoadedReplicas replicas;
  RedundancyScheme scheme;
  for (const auto& log : logs) {
    CO_ASSIGN_OR_RETURN(LoadedReplica replica, co_await load_replica(storage, log.first));
    const ExtentIndex& index = *replica.view.index;
    if (index.get_extent_count() > 0 && index.begin()->payload->fragment) {
      scheme = index.begin()->payload->fragment->geometry.scheme;
    }
    replicas.push_back(std::move(replica));
  }
  if (scheme.is_erasure_coded()) {
    CO_ASSIGN_OR_RETURN(replicas, select_shards(replicas, scheme));
  }
  uint64_t byte_count = 0;
  for (ExtentCursor cursor(*replicas.front().view.index, 0); cursor.has_extents();) {
    const StoredExtents extents = cursor.take_extents(kTransferSize);
    CO_ASSIGN_OR_RETURN(const std::string bytes,
                        co_await read_extents(runtime, replicas, scheme, extents));
    byte_count += bytes.size();
    CO_RETURN_IF_ERROR(write_extents(extents, bytes, descriptor));
  }
  co_return byte_count;
}

}  // namespace

Result<std::vector<DivergedLogs>> group_diverged_logs(std::span<const fs::path> paths) {
  DivergedLogs logs;
  for (const fs::path& path : paths) {
    const std::string name = path.filename();
    const auto key = ReplicaKey::parse_log_name(name.substr(get_prefix_size(name)));
    if (!name.starts_with(kDivergedNameStart) || !key) {
      return make_error(ErrorCode::kInvalidArgument,
                        "{} is not named diverged-RESTORE-FILE-STRIPE.log", path.native());
    }
    if (!logs.empty() && logs.begin()->first.file_id != key->file_id) {
      return make_error(ErrorCode::kInvalidArgument, "{} and {} are replicas of different files",
                        logs.begin()->second.native(), path.native());
    }
    if (const auto [entry, is_new] = logs.emplace(*key, path); !is_new) {
      return make_error(ErrorCode::kInvalidArgument, "{} and {} are copies of one replica",
                        entry->second.native(), path.native());
    }
  }
  std::map<uint32_t, DivergedLogs> logs_by_stripe;
  for (const auto& [key, path] : logs) logs_by_stripe[key.stripe].emplace(key, path);
  std::vector<DivergedLogs> stripes;
  stripes.reserve(logs_by_stripe.size());
  for (auto& [stripe, stripe_logs] : logs_by_stripe) stripes.push_back(std::move(stripe_logs));
  return stripes;
}

Result<uint64_t> export_diverged_stripe(const DivergedLogs& logs, const fs::path& scratch_directory,
                                        int output_descriptor) {
  const absl::Cleanup remove_copies = [&] {
    std::error_code ignored_error;
    fs::remove_all(scratch_directory, ignored_error);
  };
  for (const auto& [key, path] : logs)
    RETURN_IF_ERROR(copy_diverged_files(path, scratch_directory));
  RealRuntime runtime(/*io_thread_count=*/1);
  ASSIGN_OR_RETURN(const auto disk, open_real_disk(runtime, {.directory = scratch_directory,
                                                             .use_direct_writes = false}));
  return runtime.run_task(export_extents(runtime, *disk, logs, output_descriptor));
}

}  // namespace leasefs::data
