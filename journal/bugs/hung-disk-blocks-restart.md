# A server with a hung disk could not be restarted (open)

- **Found by** an independent tester, a model. After the disk was replaced, SIGTERM did not end the process, and after SIGKILL its successor exited with `cannot listen`.
- **Cause.** The kernel cannot end threads that wait for the device, and they keep the process's descriptors open. The metrics socket was closed only by the exit,
  and the shutdown waited without a limit for the logs of a disk that stalled after the signal.
- **Fix.** On SIGTERM, the server stops sealing the logs of a disk that stalls or fails. If its disks are not closed within 0.5 s, it closes the metrics socket too.
  A successor can then start, although the old process remains until the device resumes.
- **Cost.** An exit that needs over 0.5 s to close the disks can take up to 2 s longer.
- **Test.** `test_server_can_be_restarted_after_a_disk_replacement`.
- **Still open.** After SIGKILL without an earlier SIGTERM, the process cannot close its sockets, so the ports stay bound until the device resumes. That variant of the test is expected to fail.
  No data is lost. `SO_REUSEPORT` was rejected without a trial: the dead listener would receive a part of the connections.
  A helper process that shares the descriptor table could close the sockets when the main thread ends. But the successor also needs the locks of the healthy disks, and those must outlast
  the killed process's pending writes. One process for each disk would separate them; that was not built.
