// Ends the FUSE session on SIGHUP, SIGINT or SIGTERM. Unlike libfuse's handlers, these record the
// signal and its sender for the log.
#pragma once

#include <fuse_lowlevel.h>

#include <string>

namespace leasefs::fuse {

// For one session at a time. A signal that is ignored, as under nohup, stays ignored.
void install_exit_signal_handlers(fuse_session* session);
void remove_exit_signal_handlers();
// Says why the session has ended, if no error has ended it.
std::string describe_exit_cause();

}  // namespace leasefs::fuse
