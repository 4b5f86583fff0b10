# `etcd_test` sometimes failed under the sanitizers after all its tests had passed

- **Found by** a run of `.ci/run` on a loaded machine. LeakSanitizer reported the arguments of two threads of gRPC, and memory of OpenSSL, probably the state of such threads.
- **Cause,** inferred from those stack traces. gRPC ends its detached threads after the last channel has closed, and the program exited meanwhile.
- **Fix.** The test program waits for those threads before it exits. No report is suppressed.
- **Test.** None: 112 runs of one test without the fix did not show the report again.
- **Cost.** The test program exits up to 10 s later.
