// Classifies the thread that has sent a request, through /proc. A thread that the mount may not
// inspect is in no class.
#pragma once

#include <sys/types.h>

namespace leasefs::fuse {

// True if a signal is ending the thread, which waits for the reply to a FLUSH request.
bool is_thread_killed(pid_t thread_id);
// True if the thread's environment comes from an MPI launcher, such as mpirun or srun.
bool is_mpi_rank(pid_t thread_id);

}  // namespace leasefs::fuse
