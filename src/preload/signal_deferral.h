// Defers signal handlers to the end of a call that bypasses FUSE, as a system call does. A
// handler's call on a delegated file would wait for a command, and that for the interrupted code.
#pragma once

#include <csignal>
#include <list>

namespace leasefs::preload {

// Blocks the thread's asynchronous signals while it exists. A signal to the process that has no
// handler still takes its default action, within 100 ms. Do not use it in a forked child.
class SignalDeferral {
 public:
  SignalDeferral();
  SignalDeferral(const SignalDeferral&) = delete;
  ~SignalDeferral();

 private:
  sigset_t program_mask_{};
  std::list<const sigset_t*>::iterator position_;
};

}  // namespace leasefs::preload
