#include "fuse/lifecycle/mount.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_replace.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "common/host.h"
#include "fuse/intercept/regions.h"
#include "fuse/lifecycle/exit_signals.h"
#include "fuse/lifecycle/mount_point.h"
#include "fuse/operations/operations.h"

namespace leasefs::fuse {
namespace {

constexpr Duration kConnectRetryDelay = 1s;

fuse_session* create_kernel_session(FileSystem& file_system, const MountOptions& options) {
  fuse_lowlevel_ops operations{};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_directory_operations(operations);
  add_handle_operations(operations);
  add_transfer_operations(operations);
  add_seek_operations(operations);
  add_lock_operations(operations);
  add_intercept_operations(operations);

  // The metadata server checks permissions too, but never sees the open of a FIFO or socket.
  std::string option_text =
      "-osubtype=leasefs,noatime,default_permissions,fsname=" +
      absl::StrReplaceAll(options.source_name, {{"\\", "\\\\"}, {",", "\\,"}});
  for (const std::string& flag : options.kernel_flags) option_text += "," + flag;
  if (options.allow_other_users) option_text += ",allow_other";
  std::string program_name = "leasefs";
  std::array words = {program_name.data(), option_text.data()};
  fuse_args arguments{.argc = words.size(), .argv = words.data()};
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof(operations), &file_system);
  fuse_opt_free_args(&arguments);
  return session;
}

bool is_session_connected(fuse_session* session) {
  pollfd connection{.fd = fuse_session_fd(session)};
  return poll(&connection, 1, 0) != 1;
}

// True if the session is still connected, but its mount on `device` is not the one at
// `mount_point`. libfuse would then unmount another file system, because it goes by the path.
bool is_mount_displaced(fuse_session* session, const std::filesystem::path& mount_point,
                        dev_t device) {
  if (!is_session_connected(session)) return false;
  const Result<FileIdentity> root = get_cached_identity(mount_point.c_str());
  return root && root->device != device;
}

// A daemon that must end cannot wait through an outage.
void enable_timeouts(FileSystem& file_system) {
  file_system.context.get_runtime().run_locked([&] { file_system.session.enable_timeouts(); });
}

Status serve_kernel(FileSystem& file_system, const MountOptions& options,
                    Duration operation_timeout, int log_descriptor,
                    const std::function<void()>& on_mounted) {
  // Not before the cluster has replied, or programs would write to the directory below the mount.
  MountAttachment attachment(options.mount_point);
  fuse_session* session = create_kernel_session(file_system, options);
  if (session == nullptr) return make_error(ErrorCode::kIo, "cannot create a FUSE session");
  file_system.kernel_session = session;
  std::optional<dev_t> device;
  const absl::Cleanup destroy_session = [&] {
    file_system.lost_locks.get_records().close_directory();
    file_system.crash_watchdog.stop_process();
    if (!device || !is_mount_displaced(session, options.mount_point, *device)) {
      // After the connection has ended, another mount may have the same device number.
      if (is_session_connected(session)) attachment.detach_moved_mount();
      fuse_session_unmount(session);
    }
    remove_exit_signal_handlers();
    fuse_session_destroy(session);
  };
  const auto mount_at = [&](const std::filesystem::path& directory) -> Status {
    install_exit_signal_handlers(session);
    if (fuse_session_mount(session, directory.c_str()) == 0) return {};
    return make_error(ErrorCode::kIo,
                      "cannot mount {}: it needs write access to the directory and to /dev/fuse, "
                      "and without root, fusermount3",
                      options.mount_point.native());
  };
  RETURN_IF_ERROR(attachment.attach_mount(mount_at));
  RETURN_IF_ERROR(
      file_system.crash_watchdog.start_process(fuse_session_fd(session), log_descriptor));
  // This sends no request, which nobody would serve yet.
  ASSIGN_OR_RETURN(const FileIdentity root, get_cached_identity(options.mount_point.c_str()));
  device = root.device;
  file_system.unreleased_handles.set_mount(options.mount_point, root.device);
  file_system.crash_watchdog.set_mount_device(root.device);
  file_system.lost_locks.set_device(root.device);
  if (const Status status =
          file_system.lost_locks.get_records().open_directory(options.mount_point, root.device);
      !status) {
    spdlog::warn("the next daemon will not know the holders of this mount's locks: {}",
                 status.error().message);
  }
  file_system.path_prefetcher.set_device(root.device);
  for (const std::string& flag : options.kernel_flags) {
    if (flag == "ro" || flag == "rw") file_system.path_prefetcher.set_read_only(flag == "ro");
  }
  RealRuntime& runtime = file_system.context.get_runtime();
  InterruptMonitor interrupt_monitor(fuse_session_fd(session), operation_timeout, [&] {
    uint64_t count = 0;
    runtime.run_locked([&] { count = file_system.session.count_transfers(); });
    return count;
  });
  RequestLoop request_loop(file_system, runtime, interrupt_monitor);
  file_system.request_loop = &request_loop;
  on_mounted();
  Status status = request_loop.run([&] {
    file_system.unreleased_handles.ignore_releases();
    file_system.crash_watchdog.fail_requests();
    enable_timeouts(file_system);
  });
  spdlog::info("the mount at {} ends: {}", options.mount_point.native(),
               status ? describe_exit_cause() : status.error().message);
  runtime.run_locked([&] { file_system.request_loop = nullptr; });
  file_system.unreleased_handles.read_queued_releases(session);
  return status;
}

Result<std::unique_ptr<client::Session>> wait_for_session(client::Context& context,
                                                          Duration wait_duration) {
  const LocalTime start_time = context.get_runtime().get_time();
  while (true) {
    auto session = context.connect_session();
    if (session || has_error(session, ErrorCode::kUnauthenticated) ||
        context.get_runtime().get_time() - start_time >= wait_duration) {
      return session;
    }
    spdlog::warn("waiting for the cluster: {}", session.error().message);
    std::this_thread::sleep_for(kConnectRetryDelay);
  }
}

// Makes the directory at `path` the root of the mount.
Status select_subdirectory(FileSystem& file_system, const std::string& path) {
  if (path.empty()) return {};
  pb::Stat::Request message;
  *message.mutable_location() = client::make_location(path);
  const auto reply = file_system.context.run_task(file_system.session.call(std::move(message)));
  if (!reply) {
    return make_error(reply.error().code, "subdirectory {}: {}", path, reply.error().message);
  }
  if (!S_ISDIR(reply->attributes().mode())) {
    return make_system_error(ENOTDIR, "subdirectory " + path);
  }
  file_system.access_proofs.add_reference(reply->attributes());
  mounted_directory_id = reply->attributes().file_id();
  return {};
}

}  // namespace

Status run_mount(const MountOptions& options, int log_descriptor,
                 const std::function<void()>& on_mounted) {
  // One thread sends about 2.5 GB/s to two mirrors, and a mount serves all ranks of its machine.
  const size_t io_thread_count = std::clamp<size_t>(get_usable_core_count() / 2, 2, 8);
  ASSIGN_OR_RETURN(auto config, client::load_client_config(options.config_path,
                                                           {.io_thread_count = io_thread_count}));
  ASSIGN_OR_RETURN(const KernelLimits kernel_limits, read_kernel_limits());
  MountOptions resolved_options = options;  // The daemon leaves its working directory.
  ASSIGN_OR_RETURN(resolved_options.mount_point, resolve_mount_point(options.mount_point));
  config.session.job.clear();  // Each request names that of its caller.
  config.session.waits_through_outages = true;
  config.session.commits_by_age = true;
  config.session.marks_lost_writes = true;
  config.session.caches_names = true;
  config.session.data_cache_bytes = config.mount_cache_bytes;
  const Duration operation_timeout = config.session.operation_timeout;
  client::Context context(std::move(config));
  ASSIGN_OR_RETURN(auto session, wait_for_session(context, options.wait_duration));
  context.run_task(session->connect_to_data_servers());

  FileSystem file_system{context, *session, InodeBarrier(resolved_options.mount_point),
                         PathPrefetcher(resolved_options.mount_point), kernel_limits};
  Status status = select_subdirectory(file_system, options.subdirectory);
  if (status) {
    status =
        serve_kernel(file_system, resolved_options, operation_timeout, log_descriptor, on_mounted);
  }
  enable_timeouts(file_system);
  // A program that is still writing has not finished its file. A layout that ends with the lease
  // tells the metadata server so.
  for (const auto& handle : file_system.open_files.list_all_handles()) {
    if (!file_system.unreleased_handles.may_have_writer(*handle) ||
        !context.run_task(flush_if_open(*handle))) {
      close_handle(file_system, *handle);
    }
  }
  file_system.stale_retries.release_files();
  const Status disconnect_status = context.run_task(session->disconnect());
  for (const auto& handle : file_system.open_files.list_all_handles()) {
    close_handle(file_system, *handle);
  }
  context.release(session);
  return status ? disconnect_status : status;
}

}  // namespace leasefs::fuse
