// A FUSE mount: one client whose handles belong to the processes of this machine.
#pragma once

#include <functional>

#include "fuse/lifecycle/mount_options.h"

namespace leasefs::fuse {

// Mounts, calls `on_mounted`, and serves requests until the file system is unmounted or the process
// receives SIGINT, SIGTERM or SIGHUP. Then commits the open files and unmounts. A crash after
// `on_mounted` is reported to `log_descriptor`.
Status run_mount(const MountOptions& options, int log_descriptor,
                 const std::function<void()>& on_mounted);

}  // namespace leasefs::fuse
