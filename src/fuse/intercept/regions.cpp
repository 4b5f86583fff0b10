#include "fuse/intercept/regions.h"

#include <absl/cleanup/cleanup.h>
#include <spdlog/spdlog.h>

#include <cstring>
#include <set>

#include "client/staging/staging_lanes.h"
#include "fuse/intercept/shared_memory.h"
#include "fuse/operations/operations.h"
#include "fuse/process/mapping_inspection.h"
#include "fuse/size/size_update.h"
#include "intercept/requests.h"

namespace leasefs::fuse {
namespace {

using InterceptRequest = leasefs_intercept_request;

tl::unexpected<Error> refuse_staging(std::string_view reason) {
  return make_error(ErrorCode::kWouldBlock, "the write needs its system call: {}", reason);
}

void end_regions(FileSystem& file_system, RegionTable& table,
                 absl::FunctionRef<bool(const Region&)> predicate) {
  if (!table.may_have_regions) return;
  file_system.context.get_runtime().run_locked([&] {
    absl::erase_if(table.regions, [&](const auto& entry) {
      const Region& region = entry.second;
      if (!predicate(region)) return false;
      region.handle->file->release_buffer(region.lane_index);
      return true;
    });
  });
}

// True if the handle's process announces each call that relies on the kernel's cached size. May
// block.
bool has_intercepted_opener(FuseHandle& handle) {
  const pid_t process_id =
      handle.is_writable ? handle.opening_process_id.load() : handle.reading_process_id.load();
  if (!handle.is_intercepted && process_id != 0) {
    announce_blocking();
    // A static program inherits LD_PRELOAD, but ignores it.
    if (has_loaded_library(process_id, LEASEFS_INTERCEPT_LIBRARY_NAME).value_or(false)) {
      handle.is_intercepted = true;
    }
  }
  return handle.is_intercepted;
}

// Runs on the runtime. The kernel places each append at its cached size.
void permit_extension(FileSystem& file_system, Region& region) {
  RegionTable& table = region.handle->inode->region_table;
  if (region.may_extend || table.may_be_mapped || table.may_be_seeking) return;
  region.may_extend = std::ranges::all_of(
      file_system.open_files.list_handles(region.handle->file_id),
      [](const auto& other) { return other->is_intercepted && !other->is_append; });
  if (!region.may_extend) return;
  table.may_have_outdated_size = true;
  table.is_size_use_announced = true;
}

void inspect_openers(FileSystem& file_system, const FuseHandle& handle) {
  if (handle.inode->region_table.may_be_mapped) return;
  for (const auto& other : file_system.open_files.list_handles(handle.file_id)) {
    if (!has_intercepted_opener(*other)) return;
  }
}

Status update_outdated_size(const Request& request, const FuseHandle& handle) {
  if (!handle.inode->region_table.may_have_outdated_size) return {};
  ASSIGN_OR_RETURN(const auto attributes, fetch_attributes(request, make_location(handle.file_id)));
  return update_kernel_size(request, handle.file_id, attributes.size(), InodeLock::kFree);
}

Status stop_extensions(const Request& request, FuseHandle& handle) {
  RegionTable& table = handle.inode->region_table;
  table.may_be_mapped = true;
  end_regions(request.get_file_system(), table,
              [](const Region& region) { return region.may_extend; });
  table.is_size_use_announced = false;
  RETURN_IF_ERROR(update_outdated_size(request, handle));
  table.may_have_outdated_size = false;
  return {};
}

// These are the cases in which write_directly() does more than write.
Status check_handle_may_stage(const FuseHandle& handle) {
  if (!handle.is_writable || handle.is_synchronous || handle.has_set_id_bits) {
    return refuse_staging("the descriptor is read-only, or must commit it");
  }
  if (handle.has_lost_stores) return refuse_staging("the descriptor has failed");
  if (handle.inode->has_cached_pages) return refuse_staging("the file has cached pages");
  return {};
}

ByteRange get_write_range(const InterceptRequest& message) {
  return {message.offset, message.offset + std::max<uint64_t>(message.length, 1)};
}

// Runs on the runtime.
bool has_attached_buffer(const Region& region) {
  const auto buffer = region.buffer.lock();
  return buffer && buffer->is_attached();
}

// Runs on the runtime. The client keeps the write pattern and stamp lease of each lane, so a region
// takes over those of the one that it replaces.
size_t select_lane(RegionTable& table, const FuseHandle& handle) {
  absl::erase_if(table.regions,
                 [](const auto& entry) { return !has_attached_buffer(entry.second); });
  std::set<size_t> used_indexes;
  const auto add_lane = [&](const Region& region) {
    if (region.handle == &handle) used_indexes.insert(region.lane_index);
  };
  for (const auto& [id, region] : table.regions) add_lane(region);
  for (const Region* region : table.new_regions) add_lane(*region);
  size_t index = client::StagingLanes::kLaneCount;
  while (used_indexes.contains(index)) ++index;
  return index;
}

// Returns the memory of the region.
Task<Result<Buffer>> create_region(FileSystem& file_system, Region region,
                                   InterceptRequest& message, uint64_t lock_loss_count) {
  FuseHandle& handle = *region.handle;
  RegionTable& table = handle.inode->region_table;
  region.lane_index = select_lane(table, handle);
  table.new_regions.push_back(&region);
  const absl::Cleanup on_exit = [&] { std::erase(table.new_regions, &region); };
  Buffer memory;
  const auto buffer = co_await handle.file->authorize_buffer(
      {.lane_index = region.lane_index,
       .range = get_write_range(message),
       .allocate_memory = [&memory](size_t size) { return memory = allocate_shared_memory(size); },
       .on_malformed_buffer =
           [weak_handle = handle.weak_from_this()] {
             if (const auto failed_handle = weak_handle.lock()) {
               failed_handle->has_malformed_region = true;
               failed_handle->has_lost_stores = true;
             }
           }});
  Status status = check_handle_may_stage(handle);
  // A later loss of locks ends the layout, and with it the buffer.
  if (!buffer || memory.empty() || file_system.session.get_lock_loss_count() != lock_loss_count ||
      table.regions.contains(message.region_id)) {
    status = refuse_staging("no buffer is authorized");
  }
  if (!status) {
    handle.file->release_buffer(region.lane_index);
    co_return tl::unexpected(status.error());
  }
  region.buffer = buffer;
  if (message.is_extending != 0) permit_extension(file_system, region);
  message.may_extend = region.may_extend ? 1 : 0;
  table.regions.emplace(message.region_id, std::move(region));
  co_return memory;
}

Status attach_region(const Request& request, FuseHandle& handle, InterceptRequest& message) {
  FileSystem& file_system = request.get_file_system();
  announce_blocking();
  const uint64_t lock_loss_count = file_system.lost_locks.get_known_loss_count();
  if (!file_system.lost_locks.check_thread(request.get_thread_id())) {
    return refuse_staging("the process has lost a lock");
  }
  handle.is_flushed = false;
  handle.inode->may_be_modified = true;
  handle.inode->region_table.may_have_regions = true;
  if (message.is_extending != 0) inspect_openers(file_system, handle);
  const pid_t process_id = get_process_id(request.get_thread_id());
  ASSIGN_OR_RETURN(
      const Buffer memory,
      request.run_task(create_region(file_system, {.handle = &handle, .process_id = process_id},
                                     message, lock_loss_count)));
  // A buffer that no caller has received is idle, and so the client releases it.
  const Status status = send_shared_memory(message.socket_id, fuse_req_ctx(request.get_raw())->uid,
                                           message.region_id, memory);
  return status ? status : refuse_staging(status.error().message);
}

// Runs on the runtime. Returns null if the region has ended.
Region* find_region(const FuseHandle& handle, uint64_t region_id) {
  auto& regions = handle.inode->region_table.regions;
  const auto position = regions.find(region_id);
  const bool is_valid = position != regions.end() && position->second.handle == &handle &&
                        has_attached_buffer(position->second);
  return is_valid ? &position->second : nullptr;
}

Task<Status> authorize_region(FileSystem& file_system, FuseHandle& handle,
                              InterceptRequest& message) {
  bool is_authorized = false;
  if (const Region* region = find_region(handle, message.region_id)) {
    is_authorized = nullptr != co_await handle.file->authorize_buffer(
                                   {.lane_index = region->lane_index,
                                    .range = get_write_range(message),
                                    .allocate_memory = [](size_t) { return Buffer(); }});
  }
  Region* region = find_region(handle, message.region_id);
  if (region == nullptr) co_return make_error(ErrorCode::kNotFound, "the region has ended");
  if (message.is_extending != 0) permit_extension(file_system, *region);
  if (!is_authorized || (message.is_extending != 0 && !region->may_extend)) {
    co_return refuse_staging("the region is not authorized for it");
  }
  message.may_extend = region->may_extend ? 1 : 0;
  co_return Status();
}

// Unlike an FSYNC, this request holds no inode lock, so it can wait for the other ranks. The system
// call writes cached pages back, and reports a failed commit.
Status sync_without_inode_lock(const Request& request, FuseHandle& handle) {
  RETURN_IF_ERROR(check_handle_may_stage(handle));
  return sync_descriptor(request, handle, InodeLock::kFree, [&]() -> Status {
    const Status status =
        request.run_task(handle.file->flush(client::CommitTiming::kAllDescriptors));
    return status ? status : refuse_staging(status.error().message);
  });
}

Status run_operation(const Request& request, FuseHandle& handle, InterceptRequest& message) {
  FileSystem& file_system = request.get_file_system();
  if (message.length > LEASEFS_INTERCEPT_MAX_LENGTH ||
      message.offset > kMaxFileSize - LEASEFS_INTERCEPT_MAX_LENGTH) {
    return refuse_staging("its length or offset is too large");
  }
  switch (message.operation) {
    case LEASEFS_INTERCEPT_QUERY:
      return check_handle_may_stage(handle);
    case LEASEFS_INTERCEPT_ATTACH:
      if (message.file_id != handle.file_id) return refuse_staging("the descriptor was replaced");
      RETURN_IF_ERROR(check_handle_may_stage(handle));
      return attach_region(request, handle, message);
    case LEASEFS_INTERCEPT_AUTHORIZE:
      if (message.is_extending != 0 && message.may_extend == 0)
        inspect_openers(file_system, handle);
      return request.run_task(authorize_region(file_system, handle, message));
    case LEASEFS_INTERCEPT_DRAIN:
      file_system.context.get_runtime().submit_callback(
          [owner = handle.shared_from_this(), region_id = message.region_id] {
            if (const Region* region = find_region(*owner, region_id)) {
              region->buffer.lock()->request_drain();
            }
          });
      return {};
    case LEASEFS_INTERCEPT_UPDATE_SIZE:
      return update_outdated_size(request, handle);
    case LEASEFS_INTERCEPT_PREPARE_MAPPING:
      return stop_extensions(request, handle);
    case LEASEFS_INTERCEPT_SYNC:
      return sync_without_inode_lock(request, handle);
    default:
      return make_error(ErrorCode::kInvalidArgument, "unknown operation {}", message.operation);
  }
}

Status serve_intercept_request(const Request& request, FuseHandle* handle,
                               InterceptRequest message) {
  handle->confirm_open();
  handle->is_intercepted = true;
  RETURN_IF_ERROR(run_operation(request, *handle, message));
  message.time =
      request.get_file_system().context.get_runtime().get_time().time_since_epoch().count();
  fuse_reply_ioctl(request.get_raw(), 0, &message, sizeof(message));
  return {};
}

void serve_ioctl(fuse_req_t raw, fuse_ino_t /*inode*/, unsigned command, void* /*address*/,
                 fuse_file_info* info, unsigned flags, const void* input, size_t input_size,
                 size_t output_size) {
  InterceptRequest message{};
  if (command == LEASEFS_INTERCEPT_IOCTL && flags == 0 && info->fh != kInvalidationHandle &&
      input_size == sizeof(message) && output_size == sizeof(message)) {
    std::memcpy(&message, input, sizeof(message));
  }
  if (message.version == LEASEFS_INTERCEPT_VERSION) {
    dispatch_request<serve_intercept_request>(raw, &get_handle(info), message);
  } else {
    fuse_reply_err(raw, ENOTTY);
  }
}

}  // namespace

void add_intercept_operations(fuse_lowlevel_ops& operations) {
  operations.ioctl = serve_ioctl;
}

void end_handle_regions(FileSystem& file_system, FuseHandle& handle) {
  end_regions(file_system, handle.inode->region_table,
              [&handle](const Region& region) { return region.handle == &handle; });
  if (!handle.has_malformed_region.exchange(false)) return;
  spdlog::warn("a process has overwritten its staged writes to file {}", handle.file_id);
  // Their ranges are unknown.
  file_system.context.run_task(
      handle.file->report_refused_write({0, 1}, /*ignores_errors=*/false, /*follows_loss=*/false));
}

void update_size_after_commit(const Request& request, const FuseHandle& handle, InodeLock lock) {
  if (!handle.is_writable || !handle.inode->region_table.may_have_regions) return;
  if (const Status status = update_kernel_size(request, handle, lock); !status) {
    spdlog::warn("commit of file {}: {}", handle.file_id, status.error().message);
  }
}

void suspend_extensions(FileSystem& file_system, OpenInode& inode) {
  inode.region_table.may_be_seeking = true;
  end_regions(file_system, inode.region_table,
              [](const Region& region) { return region.may_extend; });
}

void end_file_regions(FileSystem& file_system, OpenInode& inode) {
  end_regions(file_system, inode.region_table, [](const Region&) { return true; });
}

Status end_regions_for_open(const Request& request, FuseHandle& handle) {
  RegionTable& table = handle.inode->region_table;
  if (!table.may_have_regions) return {};
  const bool uses_cached_size = handle.is_append || !has_intercepted_opener(handle);
  // The new descriptor may get the number of one whose FLUSH has not arrived yet.
  end_regions(request.get_file_system(), table, [&](const Region& region) {
    return (uses_cached_size && region.may_extend) ||
           (handle.is_writable && region.process_id == handle.opening_process_id);
  });
  if (uses_cached_size) table.is_size_use_announced = false;
  return uses_cached_size && !handle.is_truncating ? update_outdated_size(request, handle)
                                                   : Status();
}

}  // namespace leasefs::fuse
