#include "fuse/mount.h"

#include <absl/cleanup/cleanup.h>

#include "fuse/kernel_flags.h"
#include "fuse/operations.h"

namespace leasefs::fuse {
namespace {

// Read-ahead, write-back and releases in progress.
constexpr unsigned kMaxBackgroundRequestCount = 256;

void negotiate_features(void* /*user_data*/, fuse_conn_info* connection) {
  connection->max_background = kMaxBackgroundRequestCount;
  // A write that completes outside the inode lock makes the kernel discard a concurrent GETATTR
  // reply, and SEEK_END would then use the size from raise_kernel_size().
  connection->want &= ~FUSE_CAP_ASYNC_DIO;
  extend_next_init_reply();
}

fuse_session* create_kernel_session(FileSystem& file_system, const MountOptions& options) {
  fuse_lowlevel_ops operations{.init = negotiate_features};
  add_name_operations(operations);
  add_attribute_operations(operations);
  add_directory_operations(operations);
  add_handle_operations(operations);
  add_transfer_operations(operations);
  add_lock_operations(operations);

  // The metadata server checks permissions too, but never sees the open of a FIFO or socket.
  std::string option_text = "-ofsname=leasefs,subtype=leasefs,noatime,default_permissions";
  if (options.allow_other_users) option_text += ",allow_other";
  std::string program_name = "leasefs";
  std::array words = {program_name.data(), option_text.data()};
  fuse_args arguments{.argc = words.size(), .argv = words.data()};
  fuse_session* session =
      fuse_session_new(&arguments, &operations, sizeof(operations), &file_system);
  fuse_opt_free_args(&arguments);
  return session;
}

Status serve_kernel(FileSystem& file_system, const MountOptions& options,
                    Duration operation_timeout, const std::function<void()>& on_mounted) {
  fuse_session* session = create_kernel_session(file_system, options);
  if (session == nullptr) return make_error(ErrorCode::kIo, "cannot create a FUSE session");
  file_system.kernel_session = session;
  const absl::Cleanup destroy_session = [&] {
    file_system.crash_watchdog.stop_process();
    fuse_session_unmount(session);
    fuse_remove_signal_handlers(session);
    fuse_session_destroy(session);
  };
  if (fuse_set_signal_handlers(session) != 0 ||
      fuse_session_mount(session, options.mount_point.c_str()) != 0) {
    return make_error(ErrorCode::kIo,
                      "cannot mount {}: it needs write access to the directory and to /dev/fuse, "
                      "and without root, fusermount3",
                      options.mount_point.native());
  }
  RETURN_IF_ERROR(install_reply_hook(session));
  RETURN_IF_ERROR(file_system.crash_watchdog.start_process(fuse_session_fd(session)));
  // This sends no request, which nobody would serve yet.
  ASSIGN_OR_RETURN(const FileIdentity root, get_cached_identity(options.mount_point.c_str()));
  file_system.lost_locks.set_device(root.device);
  RealRuntime& runtime = file_system.context.get_runtime();
  InterruptMonitor interrupt_monitor(fuse_session_fd(session), operation_timeout, [&] {
    uint64_t count = 0;
    runtime.run_locked([&] { count = file_system.session.count_transfers(); });
    return count;
  });
  RequestLoop request_loop(session, runtime, interrupt_monitor);
  file_system.request_loop = &request_loop;
  on_mounted();
  return request_loop.run();
}

// The daemon leaves its working directory.
Result<MountOptions> resolve_mount_point(MountOptions options) {
  std::error_code error;
  std::filesystem::path path = std::filesystem::canonical(options.mount_point, error);
  if (error) return make_system_error(error.value(), options.mount_point.native());
  options.mount_point = std::move(path);
  if (!std::filesystem::is_directory(options.mount_point)) {
    return make_system_error(ENOTDIR, options.mount_point.native());
  }
  return options;
}

}  // namespace

Status run_mount(const MountOptions& options, const std::function<void()>& on_mounted) {
  ASSIGN_OR_RETURN(auto config, client::load_client_config(options.config_path));
  ASSIGN_OR_RETURN(const MountOptions resolved_options, resolve_mount_point(options));
  config.session.commits_by_age = true;
  config.session.marks_lost_writes = true;
  config.session.data_cache_bytes = config.mount_cache_bytes;
  const Duration operation_timeout = config.session.operation_timeout;
  client::Context context(std::move(config));
  ASSIGN_OR_RETURN(auto session, context.connect_session());
  context.run_task(session->connect_to_data_servers());

  FileSystem file_system{context, *session, InodeBarrier(resolved_options.mount_point),
                         PathPrefetcher(resolved_options.mount_point)};
  const Status status = serve_kernel(file_system, resolved_options, operation_timeout, on_mounted);
  for (const auto& handle : file_system.open_files.list_all_handles()) {
    close_handle(file_system, *handle);
  }
  file_system.stale_retries.release_files();
  const Status disconnect_status = context.run_task(session->disconnect());
  context.release(session);
  return status ? disconnect_status : status;
}

}  // namespace leasefs::fuse
