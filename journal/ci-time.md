# CI time

`.ci/run` took 48 minutes on 32 cores, after the system tests had grown to 1,775 cases and the sources to 588 files.
The figures here are from a 32-core virtual machine that other builds and tests kept at a load average of 40 to 150, so they are upper bounds.

## Where the time goes

| Work | CPU time | Note |
| --- | --- | --- |
| System tests | 10,400 s | 16,400 s of test time, so 0.63 cores for each worker. The longest case takes 172 s |
| Of these, the sanitizer pass repeats | | 3,400 s of test time without sanitizers |
| Simulation, 4,000 seeds | 760 s | Extrapolated from 30 seeds |
| Release build | 1,930 s | 3,100 s when all cores compile |
| clang-tidy, file by file | About 18,000 s | Extrapolated from 30 s for each file |

16 workers had at most 14 GiB resident, besides 0.4 GiB of tmpfs for each. The largest test has 4.5 GiB.

The guess that the tests only wait was partly wrong. An idle cluster uses 0.45 cores, of which its three etcd members use 0.33, and etcd
had half of the CPU time that sampling attributed to processes. So the suite cannot take much less than 330 s on 32 cores, and more than
about 40 workers would only take the slack from the fault tests. `GOMAXPROCS=2` for etcd gained nothing.

## Changes

| Change | Gain by itself |
| --- | --- |
| 39 workers instead of 8 | By calculation, 420 s instead of 2,050 s |
| Single tests are dispatched, the longest first | pytest-xdist's first chunk of 52 cases had put all histories on one worker: about 900 s. Now the longest case is the bound |
| CTest runs beside pytest, with the simulation and Spin at idle priority | CTest's time, of which `etcd_test` alone was 122 s |
| `etcd_test`, `data_test` and `metadata_test` have four shards | They took 122, 51 and 53 s, too long for `make test-quick` |
| The sanitizer pass runs beside the other tests, with 12 workers | Its whole time, if its build is cached |
| Unity builds, in batches of 8 files | 1,930 instead of 4,180 CPU-s |
| clang-tidy reads the batches | 2,500 CPU-s, and about 3,500 for the second pass (from 350 of its files), instead of about 18,000 |
| clang-tidy's results are cached by the hash of all inputs | An unchanged tree takes 3 s for the batches |
| ccache gets `base_dir` from the Makefile, and no object holds the checkout's path | In another directory, 126 of 127 objects were hits. The last had a path in a macro, and now finds it at run time |
| The earlier releases' programs are cached by commit | Three builds |
| etcd's directories are on tmpfs | No time; it costs about 0.2 CPU-s for each cluster. It keeps other tests' syncs from expiring a leader lease |

In a batch no source file is the main file, so `misc-unused-using-decls` and some compiler warnings see nothing, and a missing `#include` can
go unnoticed. A second pass of clang-tidy therefore parses each file by itself, with only the checks that depend on the main file.

Durations are recorded by function name, for the longest of its cases. That needs no update after a move or a new parameter.

A cold build took 148 s, where its CPU time allows 97 s. The guess that `protoc` waited for linked libraries was wrong: it had finished after 0.3 s.
The batch with `active_service.cpp` takes 100 s and started after 32 s, and `etcd_test` was compiled only after the program had been linked, for
another 15 s. That batch now starts first, and only the link of `etcd_test` waits.

Rejected: precompiled headers saved only 25% of the compile time, and `-O1` only 10%.

## Failures under load

One run of all system tests, with 16 workers at that load, showed no failure from timing.

- A shell makes background jobs ignore `SIGINT`, and the sanitizer pass is now such a job, so `.ci/run` resets it. Under `nohup`,
  `test_put_that_is_interrupted_without_input` fails for `SIGHUP` in the same way.
- The links to tmpfs first broke every partitionable cluster, whose harness took them for existing nodes.

## Whole runs

| Commit | Workers | System tests | Result |
| --- | --- | --- | --- |
| 66a7fd0 | 39 | About 13 minutes, then one test hung on a mount | Each test now has a timeout |
| 8e5dcba | 39 | 12.9 minutes | The longest tests now start together. The load average passed 400, while the host took up to 11% of the processors. One history needed 600 s in place of 217 s, and four tests failed by their timing |

The processors are the limit, so more workers only delay each test, and starve the sanitizer build. The default is 28.

| Failure | Cause |
| --- | --- |
| `ENOSPC` just after etcd's alarm had ended | The samples of etcd's size from during the alarm counted as lasting use. Fixed |
| A restart moved replicas | See [outages and racks](outages-and-racks.md) |
| `ETIMEDOUT` for a long read under commits | By reading, a revocation can overtake the reply that grants a hold. A read now gets three held attempts. The race was not reproduced |
| The metrics server closed a connection without a reply | Probably its request timeout of 500 ms. Not changed |

Under the sanitizers, the shards of `scenario_test` take up to 15 minutes, probably for the outages of 200 servers. They are the longest step.

With 16 shards at idle priority, the sanitizer build before all tests, and 24 and 6 workers, a run of 5817017 took 1,062 s, with the release build cached and the others partly.
The processors are full throughout, so the 15 minutes need less work, not another order.

| Failure | Cause |
| --- | --- |
| `MPI_File_set_atomicity` with ompio | Its collective preallocation skips a step on a rank that reads the size late. The test avoids that call. |
| `metadata restore` did not end within 600 s, under the sanitizers | Unknown. 827 runs of `metadata backup` on two cores did not hang. |
| Seed 763 with shards | The injector made three of four shards unreadable. Its errors now end before they become a third failure. |
| A commit waited for 20 minutes after restarts during a merge | A livelock: a stalled merge postponed all merges of its file, and the unreachable source took every turn. The delay now belongs to the source. |
| An emptied etcd member formed a quorum with a lagging one | The lagging one had been killed before it had a log, and `etcd init` made a new cluster of both. That is now refused. |
| A file left an unreachable rack in two epochs | The rule for slow servers judged one server 40 ms before the clients reported the rack. It now waits for them. |

The last three failed in one run, and each was a defect of the product. A run of 03c26e86 took 1,443 s with cold sanitizer and lint caches.

| Failure at db29e58c | Cause |
| --- | --- |
| The library aborted near a memory limit | [An allocation without a reservation](bugs/library-at-memory-limit.md#the-copy-of-a-clients-own-writes). Fixed |
| A use after free in a migration scenario | The test kept a file beyond its simulated process |
| One degraded stripe after a copy's target had stopped | Probably a disk that was not verified within 0.5 s, which the status counts. Not reproduced. The test now checks the replicas' states at once, and waits for the count. |

A run of 8460f49c took 840 s with warm caches. Under the sanitizers, `metadata restore` finished its work and then twice failed in its exit: once with a leak inside OpenSSL, and once with a
null pointer, after which it hung, as it probably had before. One etcd member was down, so gRPC's threads were still connecting. The inferred cause is OpenSSL's exit handler, which frees what they use. The program now omits that handler.

## An audit of the system tests

A model read all system tests for assumptions about timing, while the whole suite ran repeatedly at a load average of 150 to 220.

| Finding | Cause | Now |
| --- | --- | --- |
| The archive test got no new file, twice | It paused the archiver for 8 s. The restart of etcd had abandoned the upload of a snapshot, so the next waited 7 s, and no entry was trimmed in time. The archiver was right. | It waits for the trimming |
| A `close` succeeded on a stopped mount | `SIGSTOP` takes effect only once a thread has run to take it, and another thread committed first. With the signal sent 1 to 50 ms into the `close`, 5 of 48 runs had the same symptoms, and each successful `close` had saved its bytes. | The tests wait for the stop |
| A wait of 120 s took 119.6 to 119.9 s | It waited for the default eviction timeout | It allows 240 s |
| A process id could name a thread of another test | The 32,768 ids were used up every 10 to 17 s, and 40% were in use. The teardown killed whatever had the id of a node that had exited by itself. No failure was traced to it. | A process is its id and its start time |
| Calls that must block could return | Pausing seven servers in turn could outlast the 0.6 s after which a mount commits idle writes | All are signalled at once |
| A crash exactly 1 s after a commit | A data server only starts to write the record then | The test waits for that write, for at most 3 s |
| The metrics server closed a connection | Its request timeout of 0.5 s | A test connects again if that much time has passed |
| Seven other sleeps and single looks at a state that converges | | Each waits for its condition |

Three probes found the third and the fifth, and bounded the rest:

| Probe | Result |
| --- | --- |
| Log each wait that takes over 35% of its timeout | Besides the eviction, none took over half. Of the library calls, a read behind links with a queue of 25 s took up to 74 s, with an `operation_timeout` of 120 s |
| Commit idle writes after 0.2 ms, in 362 application tests | 13 failed. Four are the fifth finding. The other nine have only 0.6 s between two writes of one process, some with another mount's commit in between, and are unchanged |
| Delay the first 14 commands of a test by 0.8 s each, in 415 tests | One failed, which needs three writes during a drain. It is unchanged |

The guess that stalls cause false verdicts was wrong. The sampled logs of 2,667 clusters had no verdict of missing heartbeats or of a stalled disk, and no late leader lease, in a test without a fault.
At that load, a sleep ended at most 0.12 s late, an `fdatasync` took at most 0.39 s, and the start of a program 1.0 s, in 3,159 samples each.
So the tests that remain exposed are those that start a program within a short interval.
A switch that turns off the idle commits for tests was built and dropped, because few tests needed it.

The failure of `SaveWaitsForARunningOneInsteadOfDisplacingIt` at c5cb7b70 is reproduced by a pause of etcd for 3.5 s, which exceeds a call's timeout. The test took that error for a displaced save, and now repeats both saves after it.

After these changes, three runs of the system tests passed beside other loads. So did `.ci/run`, in 1,060 s with cold lint caches and other work on the machine, and at 40b4951a in 812 s with most caches warm.
There `make test` took 727 s beside the other steps.

At 678e2d8e a history failed in its fault injector, which sent `SIGSTOP` to a client that no longer existed. Another fault had killed a library client 1.8 s before, and its recorder had probably reaped it between the listing
and the signal. The injector now skips such a process.

At e696a9e0, all 12 files of `test_stores_beside_stat_calls_are_saved_or_reported` reported a loss, which the test allows for each file but not for all. In 28 further runs, 29% of the files were saved, and two runs needed 15 files for
the first. The test now continues to at most 60 files until one is saved, which is a weaker bound on that share. Whether CHECKPENDING has lowered the share was not measured.
