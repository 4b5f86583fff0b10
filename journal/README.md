# Design journal

One file per decision: the problem, every option tried with its numbers, and what failed. An entry
describes the code of its time; [docs/](../docs) describes the present. The gains below are those of the
entry's own measurements, on its own machine; the entry says if other work loaded that machine.
Some decisions have been [superseded](#superseded-decisions).

## Protocol

| Entry | Chosen | Gain |
| --- | --- | --- |
| [write-ordering](write-ordering.md) | Stamp each write from a bounded clock, and wait out the uncertainty | Overwrites are ordered with no message; an interval of 40 to 100 us on loopback, from 300 |
| [stamp-leases](stamp-leases.md) | A client leases the pattern that it predicts, and its writes there skip the wait | Behind 2 ms, a grid at 440 to 526 MiB/s, from 27; a random write beside such a writer takes 6.3 ms, from 2.3 |
| [shared-writer](shared-writer.md) | The descriptors of one client and file share a layout and its commits, and identical calls share requests | 128 ranks send 13 to 23 requests per file, from 620 |
| [staging-buffers](staging-buffers.md) | Callers fill rings under an authorization, which the logic revokes before it looks | Write calls take no lock |
| [interception](interception.md) | A preloaded C library fills staging buffers, and asks the kernel what each descriptor is | Rows of 4 kB at 2.9 GB/s, from 0.8, or from 0.2 if they extend the file |
| [write-waits](write-waits.md) | Count why write calls wait; the last write of a rank waits for the others, so that their `fsync` calls share a commit | 64 staggered ranks behind 50 ms: 1.8 s and 2 commits, from 8.2 s and 63 |
| [cluster-time](cluster-time.md) | One clock per term, above a journaled ceiling | One mechanism for a cold start and a failover |
| [epoch-fences](epoch-fences.md) | A fence is a new epoch, raised only on a conflict | No fence in a checkpoint, in place of 3.2 million |
| [stripe-fences](stripe-fences.md) | A placement change fences only its stripes, and its notice carries the layout | Only the WRITEs to moved stripes are repeated; no LAYOUTGET |
| [journaled-layouts](journaled-layouts.md) | Every layout is journaled | Reclaim is one CONNECT, and no loss is invisible; costs an append per open |
| [soft-layouts](soft-layouts.md) | A read-only layout is journaled only when its file loses its last name | A read-only `open` takes one request and no journal record, from two of each |
| [conflict-queue](conflict-queue.md) | A claim waits for the nearest earlier conflicting one | One wakeup per handover, in place of one per waiter |
| [batched-aborts](batched-aborts.md) | One abort record for a range of layouts | A killed job adds 1 MiB to the metadata server, in place of 630 |
| [writable-handle-reads](writable-handle-reads.md) | A read on a writable handle makes the other writers commit | No returned write is missed; doubles the cost if every rank reads |
| [view-leases](view-leases.md) | A read-only handle trusts its view under a lease of 0.5 s, and repeats a read that a commit overtook | No read returns half of a commit; costs a round trip per read while the file has writers |
| [truncate-order](truncate-order.md) | A truncate recalls the range beyond the new size | Uncommitted writes no longer reappear; at most N callbacks for N ranks, where flushing needs N * N / 2 |
| [protocol-version](protocol-version.md) | The handshake refuses another protocol version, and upgrades are full stops | No flags, fallbacks or wrong reads for old programs |
| [trusted-clocks](trusted-clocks.md) | Skip the checks for stopped clocks on physical machines, and journal each term's clock | No round trip per cached read; stamps are verified after a restart of all servers |
| [fenced-recalls](fenced-recalls.md) | A new epoch after each round of recalls | P2 without an exception, and no fence in a checkpoint |
| [clock-violations](clock-violations.md) | A probe before each commit, and a drift allowance that narrows to the measured rate | A stopped clock fails the commit; it had reordered 10 of 10 writes |
| [incomplete-mark](incomplete-mark.md) | A mount reports the ranges of lost writes, and the file keeps them | Lost bytes give `EIO` in place of zeros, and the file cannot be renamed |
| [late-calls](late-calls.md) | Each inode records who has changed it last | A call that outlasts its client's lease fails only after another client's change |
| [remaining-losses](remaining-losses.md) | Lost tails, `mv`, restores of restrictions and silent readers; what became of each loss of 0.2.0 | The causes of the rows that stay open |
| [loss-rules](loss-rules.md) | A loss has the time of its write call; `require_complete` checks each read; idle layouts; a model of the rules | The comparison with the model fails on 0.3.0 |
| [two-loss-states](two-loss-states.md) | Two states with exact rules; replicas record lost writes and verify rewrites; a rank is known by its environment | None of 24 jobs of three MPI libraries replaced its checkpoint at a quota or on a full cluster |
| [eviction-timeout](eviction-timeout.md) | Tickets expire after a lease; the lease ends after 120 s or on a conflict | A stall of 100 s costs no write or lock, where 13 s had |
| [early-evictions](early-evictions.md) | Only a request that still waits ends a lease early; renewals overtake a backlog | 2,000 clients on a server at 8 to 22% of its speed lose no lease, where up to 1,647 had |
| [hard-mount](hard-mount.md) | The calls of a mount wait through an outage, and log the reason | No timeout loses the writes of a program that ignores errors |
| [space-grants](space-grants.md) | The metadata server grants space per layout and stripe | A full cluster fails `write` within 0.8 s, where only `close` had failed; no added request on a cluster with room |

## Metadata server

| Entry | Chosen | Gain |
| --- | --- | --- |
| [metadata-journal](metadata-journal.md) | Election by appending to the log; standbys take the snapshots | An outage of 1.05 s, where etcd's leases need 2 s |
| [metadata-state-machine](metadata-state-machine.md) | Records hold effects, and a snapshot is a list of records | One decoder; policy is no part of the format |
| [limits-and-admission](limits-and-admission.md) | One admission check with a share for each kind; a reserve in etcd; abort records only for stripes with a log | A full cluster stays in service |
| [leader-lease-under-load](leader-lease-under-load.md) | A slow read extends the leader's time; heartbeats have their own queue | No takeover when an etcd member hangs, from 3 to 4 in nine |
| [metadata-on-disk](metadata-on-disk.md) | A version with RocksDB, which is not in the product | 50 million files; slower requests |
| [metadata-scale](metadata-scale.md) | An index of exclusive ranges | 16,000 exclusive grants in 1.6 s, from 60 |
| [renewal-cost](renewal-cost.md) | RENEW prefetches its layouts | Half of the handler's time |
| [metadata-restore](metadata-restore.md) | A restore number, and moved replicas join as retired | Four ways to lose or mix data are closed |
| [restore-decides-once](restore-decides-once.md) | A restore compares each file with all replicas once, and moves the differing ones to lost+found; the journal is archived continuously | A wrong backup deletes nothing; a backup is 0.1 s old |
| [etcd-members](etcd-members.md) | Members without a quorum start in the order of their logs | An old disk loses no entry; a second restart waits for a dead member |
| [grpc-resolver](grpc-resolver.md) | gRPC resolves names with `getaddrinfo` | No listening socket is shut down, as in one start of ten before |
| [small-operations](small-operations.md) | Nothing; appends do not wait for more records | Only removals would have gained |
| [fixed-cost](fixed-cost.md) | Queues per I/O thread; the only-writer recall skips the journal | 4,000 clients open, write and close in 0.53 s, from 0.84 |
| [wide-commits](wide-commits.md) | Packed batch counts, one pending record per commit, and fewer probes on a full network | 16,000 commits of 800 stripes take 0.65 s of the thread, from 3.7 |
| [replica-index](replica-index.md) | Counts of stripes per set of in-sync servers, in the replicated state | `status` is exact; with the cached scan, two disk replacements lost 3,873 of 50,000 files |
| [etcd-bugs](etcd-bugs.md) | Refuse releases that lose data, and avoid the triggers of the other bugs | Debian's 3.4.23 stays usable |
| [etcd-leader-disk](etcd-leader-disk.md) | Compare the members' syncs while appends are slow, and move the leadership | One slow disk no longer sets the pace of every open and commit |
| [metadata-size](metadata-size.md) | A size limit from an estimate in the state; snapshots in a forked child | A full etcd recovers by itself; a worst create latency of 0.61 s up to a million files |
| [user-keys](user-keys.md) | The metadata server looks up groups, and a path from an inode id needs a proof of access | The holder of a per-user key can neither claim a group nor skip a search permission |
| [key-policies](key-policies.md) | Keys have serial numbers, and the metadata server holds a policy for each | One key is revoked or squashed on a running cluster |
| [quotas](quotas.md) | Every directory counts its tree, and space grants carry a share of the quota | No scan, no field per file, and no added request while a quota has room |
| [quota-audit](quota-audit.md) | The metadata server measures changed files on the data servers | A modified client is charged within seconds and gets no further grant; nothing is added to a write or commit |
| [capacity-model](capacity-model.md) | One lower bound for `df` and `fallocate`, with the worst disk for each replica | `df` showed up to 10% too much on unequal disks; `fallocate -l 1P` fails |
| [acls](acls.md) | ACLs are part of the attributes, and the mode keeps the mask | The results of ext4 in random calls, with no added request to the metadata server |
| [find-and-purge](find-and-purge.md) | A walk without state on the server; an upper bound for the last use of a file | `purge` keeps every file that may have been read, and a checkpoint pays nothing for access times |
| [trash](trash.md) | Removed names are kept by path, outside the namespace | `rm -r` and a replacing rename can be undone, also by a user without a key |
| [upgrade-replay](upgrade-replay.md) | The first record of format 8 converts the state of an earlier one | Late mirrors, forgotten layouts and ended losses survive an upgrade |
| [health](health.md) | The active server computes one verdict, and standbys report their progress through etcd | The command, the gauges and the alerts agree |

## Failures and repair

| Entry | Chosen | Gain |
| --- | --- | --- |
| [repair-planning](repair-planning.md) | One planner for repair, drain and rebalance | One set of rules for removing a replica |
| [replica-copy](replica-copy.md) | A session pins the source, and the target fetches what it lacks | An old 4 MiB replica fetches 5,000 bytes |
| [lost-data](lost-data.md) | A chunk that no source has is recorded as lost | The rest of the stripe is repaired, and reads give `EIO` |
| [failure-stall](failure-stall.md) | Written files move after their last close | A drain adds nothing to a checkpoint |
| [placement-rings](placement-rings.md) | Stripes computed from shared rings, four per server | A late hang adds 2.0 s in place of 6.1; a small file takes 0.8 kB, from 15 |
| [erasure-coding-design](erasure-coding-design.md) | Each batch is split into k+m fragments; shards lie on shared groups; the first failure copies nothing | 1.25 bytes sent in place of 2 |
| [migration](migration.md) | A client copies a file with its stamps into a hidden one, and one record exchanges their storage | Files change their redundancy, striping and compression while they are open |
| [fragment-format](fragment-format.md) | Rows of 4 KiB cells, which each shard frees alone; a read takes the replies with equal maps | Behind links, 8+2 is 1.56 to 1.65 times as fast as two mirrors |
| [fragment-cost](fragment-cost.md) | Shards have batches and READs of up to 4 MiB, and small fragments wait for the commit | Half the WRITEs of a short strided checkpoint on idle links |
| [shard-rebuild](shard-rebuild.md) | The sources of a rebuild decode in turn | A late double failure ends at 7.8 to 8.6 s in place of 8.6 to 9.9 |
| [ten-million-files](ten-million-files.md) | A quarter of etcd's quota; paced listings; batches in `fsck` | 10 million files in 8.4 GB; `fsck` is about ten times as fast |
| [capacity-weights](capacity-weights.md) | Equal shares until they would strand space | `df` is true with one large server |
| [degraded-servers](degraded-servers.md) | Clients' reports count only with other evidence | No false alarm, from 628; a slow disk costs 2 s in place of 15 |
| [outages-and-racks](outages-and-racks.md) | A failure domain counts as one failure; nothing moves until the servers have returned from an outage | An outage costs no epoch, and a rack one |
| [slow-servers](slow-servers.md) | Replicas move once the lost time exceeds the cost of the move, in proportion to the deficit | Simulated: 27.8 s in place of 36.5 with one link at 69% |
| [client-failure-handling](client-failure-handling.md) | A new lease object after an expiry; no sticky error flag | A commit whose reply was lost is never reported as failed |
| [returning-servers](returning-servers.md) | A restarted mirror is reinstated beside its replacement; errors say whether a repair is advancing | No timeout drops a commit that waits for an advancing copy |

## Data server

| Entry | Chosen | Gain |
| --- | --- | --- |
| [replica-log](replica-log.md) | One log per replica, with its index as an entry | A restart reads no stored file data |
| [group-commit](group-commit.md) | Each batch is durable at its reply; small ones wait for the running sync | Strided at 392 MiB/s, from 259 |
| [direct-io](direct-io.md) | Direct writes, buffered reads, prefetching in offset order | A quarter less CPU time; 11,000 disk requests for a grid, from 85,000 |
| [space-reclamation](space-reclamation.md) | New logs overwrite the blocks of removed ones | Later checkpoints at 71 to 96% of the limit, from 47 to 59% |
| [index-memory](index-memory.md) | A compressed index, and a budget for read buffers | A peak of 720 MiB, from 1,200 |
| [read-latency](read-latency.md) | At most 8 MiB of running writes while small reads arrive | A p99 of 40 to 50 ms, from 125 to 150 |
| [memory-speed](memory-speed.md) | No preallocation on tmpfs; checksums on receipt | About 5,000 MiB/s, from 3,100 |
| [background-work](background-work.md) | A separate thread pool for long work on indexes | No server is marked down under 64 B records, from 2 to 10 times per run |
| [compaction-under-writes](compaction-under-writes.md) | Copy in passes; since replaced by segments | Continuous overwrites use at most 162 MiB per server, where they had filled 512 |
| [segments](segments.md) | Bounded segment files, an index per segment, and a manifest | Space comes back without room for a second copy |
| [several-disks](several-disks.md) | One store per disk behind a router; a failed disk starts a new incarnation | It costs only its own replicas, and is replaced without a restart |
| [data-server-scaling](data-server-scaling.md) | Network threads check and encode WRITEs; no payload is copied under the lock | 213,000 to 273,000 batches of 4 kB per second on four cores, and no more on eight |
| [data-server-cpu](data-server-cpu.md) | Disk threads preempt no other; a socket wakes its thread once per 256 KiB | 79 us per strided WRITE, from 119; about 2 GB per core-second for large ones |
| [holes](holes.md) | Commits carry their byte counts, and a READ can return a map of the data | Copies stay sparse, and `stat` asks no data server |

## Network and client

| Entry | Chosen | Gain |
| --- | --- | --- |
| [flow-control](flow-control.md) | The data server schedules all writes, within a window that follows the delay; PINGs are limited per cluster | 4,000 mounts on 200 separate servers: segmented 16 s, strided 23 to 26 s; one strided run lost leases |
| [metadata-packet-rate](metadata-packet-rate.md) | Fewer probes and updates; the ranks of a job open and commit in turn | The links no longer wait for the last rank's opens |
| [job-shares](job-shares.md) | Data servers queue by job, then by transfer; clients charge rate limits to a clock on the metadata server | A checkpoint beside a job ten times its size takes 2.1 to 2.7 times as long as alone, from 10 |
| [send-window](send-window.md) | CUBIC in place of BBR, and a window per client | A stall of 5.5 s, from 9 to 35 |
| [write-reservations](write-reservations.md) | A client asks before a large write | 400 GiB finish in 50 s, where they had collapsed |
| [receive-window](receive-window.md) | Reverted | It cost 4 to 14% of the stall on separate machines |
| [separate-machines](separate-machines.md) | No sealing by age while the window is full | Half as many WRITEs for strided records |
| [combined-writes](combined-writes.md) | One WRITE for all waiting batches of a server; bulk WRITEs share clock queries and syncs | A third of the WRITEs for strided records |
| [small-batches](small-batches.md) | Tiny batches wait for the commit, and leave in groups | 262 B records in 28 s, from 93 s or a lost lease |
| [write-batching](write-batching.md) | Batches are lists of blocks, sealed by age | 40% less server CPU time for grids |
| [compression](compression.md) | Blocks of 32 KiB, split into byte planes, with zstd 1; the server decides who decompresses | WRF output behind links stalls for 4.1 to 4.2 s, where incompressible data takes 8.2 to 8.5; halves the rate of a processor-bound strided read |
| [compression-policy](compression-policy.md) | Compress only while deliveries are slow and the compression jobs outrun the links | On loopback a median of 4,674 MiB/s, where compressing always gives 2,540 to 2,710 |
| [zero-copy-sends](zero-copy-sends.md) | Batches are spliced into sockets | 14% less CPU time on mounts, at the same rate |
| [tls](tls.md) | TLS 1.3 after the challenge, with the signing key pinned and the proof bound to the exporter | No certificates to manage; costs 0.3 to 0.8 CPU-s per GB at each end |
| [runtime](runtime.md) | One lock per process, system calls outside it | The simulator runs the production logic |
| [combining-lock](combining-lock.md) | The holder of the lock runs the others' work | A stall of 1.5 s, from 2.1 |
| [own-writes](own-writes.md) | The only writer keeps copies of its recent writes | Classic netCDF writes 49 to 99 MiB/s, from 10 to 12 |

## Mount

| Entry | Chosen | Gain |
| --- | --- | --- |
| [fuse-mount](fuse-mount.md) | libfuse, uncached attributes, STAT without a journal wait | 1,200 creates per second, from 700 |
| [activity-reports](activity-reports.md) | Clients time their calls, and send the sums with RENEW | Rates by job, user and machine with no further request |
| [mount-paths](mount-paths.md) | Computed extended attributes for the striping and for a mount's identity | Users change the striping without a key; a path with two meanings is refused |
| [old-machines](old-machines.md) | The tarball rewrites three symbol versions; QEMU with a slowed clock tests Linux 6.1 | Runs on glibc 2.34 with the ordinary build |
| [mount-helper](mount-helper.md) | `mount.leasefs` is the program itself, and a subdirectory is the kernel's root node | Mounts from fstab, and no manual cleanup after a crash of the daemon |
| [fuse-request-loop](fuse-request-loop.md) | One reader serves requests inline | 40% less CPU time for grids |
| [fuse-kernel-size](fuse-kernel-size.md) | The kernel's cached size is never raised, and a barrier corrects it | No wrong size; 64 ranks per mount extend a file in strided records up to a third more slowly |
| [fuse-appends](fuse-appends.md) | The layout is kept until the mount has taken the inode lock, which shows that the call has ended | A split append stays contiguous |
| [mapped-last-page](mapped-last-page.md) | The mount pins the size while a partial last page is cached | Stores are saved while other machines extend the file |
| [size-changes-under-the-pin](size-changes-under-the-pin.md) | Only threads whose end can be proved change the kernel's size of a mapped file | No write-back saves the kernel's zeros; errors beside `stat` fell from 71% of the files to about 1% |
| [fuse-kernel-connection](fuse-kernel-connection.md) | The mount reads /dev/fuse and answers INIT itself | It starts with libfuse 3.18.3, and follows the kernel's limits |
| [fuse-mappings](fuse-mappings.md) | Write-back checks a digest of each page, and writes the difference | A conflicting store fails instead of being lost, and no temporary file is needed |
| [fuse-names](fuse-names.md) | A moved directory gets a new node when the kernel retries | No `ESTALE` after another machine has moved a directory |
| [path-prefetch](path-prefetch.md) | The mount reads the path from the caller's system call, and resolves it with one request | Behind 2 ms, a `stat` takes 3.2 to 3.7 ms, from 13.5 to 16.7 |
| [directory-leases](directory-leases.md) | Leases of 100 ms on the small, unchanged files of a directory | With soft layouts, behind 2 ms, `ls -l` is 10 times and an import twice as fast; a checkpoint waits for no holder |
| [cache-leases](cache-leases.md) | Directory leases last until revoked, under one lease of 1 s per mount; the kernel caches them for a tick | A repeated import sends 24 to 80 requests for names, from 3,500; the first `du` 226, from 8,400 |
| [deferred-opens](deferred-opens.md) | A repeated open of a leased file gets its layout only if it needs one | A repeated import sends 36 to 116 requests, from 2,200 |
| [data-cache](data-cache.md) | Bytes are cached under their file's change count | Behind 2 ms, a repeated 4 KiB read takes 0.08 to 0.16 ms, from 3.1 to 3.6; filling the cache costs about 13% |
| [restart-reads](restart-reads.md) | A file's descriptors prefetch together | Strided records at 1.5 to 1.8 times the rate |
| [fuse-signals](fuse-signals.md) | A monitor reads pending signals from `/proc`, and replies in place of the handler | A blocked process exits 0.32 s after SIGKILL, from 120 s |
| [commit-by-age](commit-by-age.md) | A mount commits after 1 s without writes, and at an age of 15 s | An open log is visible and saved; no measurable change of the stall |
| [lost-locks](lost-locks.md) | A lost lock stops all changes by the processes that had its file open | A paused holder cannot overwrite the data of the next one |
| [preload-delegations](preload-delegations.md) | Each preloaded process is a client | 2.7 us per write in place of 14, for a file's only writer |
| [write-ring](write-ring.md) | No preload library; a ring in shared memory was prototyped and removed | The ring gained at most a third behind 200 us; since stamp leases its bound is 2.4 times |

## Measurement and testing

| Entry | Chosen | Gain |
| --- | --- | --- |
| [checkpoint-requests](checkpoint-requests.md) | Predict a file's space from the previous file, and return none during a backlog | 1.2 requests for space for each mount and file, from 3.5; no time was measured |
| [time-table](time-table.md) | Record every machine during the main job, at 2 TB | The links were full for 80% of the bytes, and slow servers doubled the stall |
| [roofline](roofline.md) | The limit is fio, measured beside each run | The history of runs against `baseline` |
| [checkpoint-cost](checkpoint-cost.md) | The stricter promises stay | A cost of 9% for segments and 16 to 50% for records where processors are the limit; 95% of congested links |
| [performance-0.1](performance-0.1.md) | | Every run of the first release, and its bottlenecks |
| [performance-0.3](performance-0.3.md) | | The gaps and further runs of release 0.3; `ls -l` is slower without a trusted clock |
| [benchmark-design](benchmark-design.md) | Test data from one stream with a prime period | Every byte is verified at no cost to the stall |
| [simulator](simulator.md) | Checkers of both calls and frames | 18 kinds of bug that no scripted scenario had found |
| [history-checker](history-checker.md) | Rules that need no search | Detects 7 of 9 disabled mechanisms from the outside |
| [test-review](test-review.md) | Changed tests are reviewed by a model that wrote none of them | Loosened checks were restored, and found a breach of P2 |
| [source-tree](source-tree.md) | Subdirectories, one backoff and task group, an annotated mutex | Lock errors fail the build; one allocator mismatch was introduced and fixed |
| [manual](manual.md) | Pages by task, with exact rules and internals in directories of their own | An operator reads 9,000 words, from 45,000 |
| [mpi-io-settings](mpi-io-settings.md) | Hints for ROMIO in the packages | Behind 2 ms, MPICH at 59 to 77% of `pwrite`, from 10 to 13%; the default is unchanged |
| [release-checks](release-checks.md) | Compilers run at idle priority beside the tests | CI in under 20 minutes |
| [ci-time](ci-time.md) | More workers, the longest tests first, unity builds, shared caches | Half the compile time, and a third of that of clang-tidy |

## Bugs

Each entry says who found the bug, how it showed, its cause, the fix with its cost, and the test.
[deletion-evidence](deletion-evidence.md) lists the places that delete data, [test-changes](test-changes.md) has the review of changed tests, and
[fix-costs](fix-costs.md) the measured costs. [thread-sanitizer](thread-sanitizer.md) says what ran under that tool. [reviews](reviews/README.md) has the testers' reports.

Open, worst first; for a bug that is partly fixed, the line names what remains:

- [A rewrite may end before the unannounced writes of a crashed client](bugs/unannounced-growth.md)
- [A silent client's blocked write, or a call behind a directory's lock, damages the requeued job's file](bugs/late-call-damages-requeued-job.md)
- [io_uring, aio and foreign `O_DIRECT` reads into a mapping lose pages](bugs/read-into-mapping.md)
- [A `stat` from another PID namespace lets a rename succeed on several machines](bugs/rename-with-several-winners.md)
- [An Open MPI program without `mpirun` ignores the error of lost bytes](bugs/mpi-program-without-mpirun.md)
- [A mount at another path does not know the holders of lost locks](bugs/restart-forgets-lost-locks.md)
- [A running program is not told of a write that a restore recovers](bugs/program-change-detection.md)
- [One user's rate limit fails the stores and delays the unlocks of others](bugs/rate-limit-fills-background-queue.md)
- [The first mapped page gives `EIO` beside a `stat` and another machine's extension](bugs/size-reply-zeroes-mapped-page.md)
- [Three cases that space grants do not cover](bugs/limits-of-space-grants.md)
- [The read of a killed program evicts a silent writer](bugs/eviction-without-a-waiting-request.md)
- [A client without most data servers, and a long read under commits, time out](bugs/isolated-client-and-long-reads.md)
- [A deferred OPEN that the server refuses still confirms the revocation](bugs/deferred-open-loses-file.md)
- [A library read beside a truncate changes bytes beyond its count](bugs/read-changes-bytes-beyond-count.md)
- [Many stalled batches stop a mount's writes, and suspended readers delay their job](bugs/waiting-calls-hold-client-limits.md)
- [A library buffer that maps the same file can deadlock before Linux 6.11 or above 256 MiB](bugs/mapped-buffer-deadlock.md)
- [A mount's commit waits if its target's bytes are free but granted](bugs/commit-waits-for-small-target.md)
- [A per-user key's descriptor gives `EACCES` after an eviction](bugs/user-key-descriptor-after-eviction.md)
- [A truncate directly after a writer's power loss does not end its loss](bugs/truncate-before-missed-renewal.md)
- [A whole file stays marked after a rollback or a mapped rewrite, or with padding](bugs/requeued-job-needs-operator.md)
- [`status` hides a server that only its peers cannot reach](bugs/unreachable-copy-source.md)
- [A replaced data server takes the name while its replacement is down](bugs/replaced-server-takes-name.md)
- [A brief slowdown or a network outage moves the replicas of healthy servers](bugs/early-slowdown-moves-replicas.md)
- [A recalled batch can wait for the replication permits of another file](bugs/recall-waits-for-other-files.md)
- [`EMFILE` for over 10 s fails a replica](bugs/disk-faults-misjudged.md)
- [Commits and repairs bypass the admission check of the metadata](bugs/unadmitted-metadata-growth.md)
- [A paused client loses its writes after 1,024 failovers](bugs/bounded-lease-state.md)
- [A killed server with a hung disk keeps its ports](bugs/hung-disk-blocks-restart.md)
- [A drain that does not fit several failure domains copies a part](bugs/drain-ignores-failure-domains.md)
- [`df` shows less than fits](bugs/df-has-no-margin.md)
- [Large write calls get `ENOSPC` early on many small disks](bugs/large-writes-on-many-disks.md)
- [A quota of user 0 refuses the migration of another user's file](bugs/root-quota-refuses-migration.md)
- [A copy with a version or a batch stays on a full disk](bugs/copies-ignore-replacement-disk.md)

Specified, and not fixed:

- [The idle descriptor of a crashed mount blocks the rename of a complete file](bugs/idle-handle-blocks-rename.md)
- [HDF5 deadlocks if a write fails during its close](bugs/hdf5-close-deadlock.md)
- [A large collective HDF5 write that exceeds a quota deadlocks](bugs/hdf5-quota-deadlock.md)
- [syncfs commits nothing](bugs/syncfs.md)
- [Clock queries nearly triple the latency of small reads during a checkpoint](bugs/clock-query-read-latency.md)
- [With one etcd machine dead, a restart of a second member stops the cluster](bugs/etcd-restart-with-dead-member.md)
- [A data server without a running peer clock accepts an expired ticket](bugs/peer-clock-limits.md)
- [A lost lock failed readers that had never locked (specified on mounts)](bugs/lost-lock-fails-other-readers.md)

Fixed; an entry names any part that remains:

- [A client lost its writes with too many layouts, or after 33 failovers](bugs/bounded-lease-state.md)
- [Calls waited for up to two minutes for servers that had rebooted](bugs/calls-wait-for-rebooted-server.md)
- [Busy clients starved a distant reader and a distant rename](bugs/distant-client-starves.md)
- [A write got ENOSPC while its file was leaving two full disks](bugs/enospc-while-leaving-full-disks.md)
- [Leases and layouts ended although no request waited for them](bugs/eviction-without-a-waiting-request.md)
- [A machine that returned damaged the checkpoint of the requeued job](bugs/late-call-damages-requeued-job.md)
- [The late request of a keyless command undid later work](bugs/late-keyless-command.md)
- [A mapped counter under a lock file lost half of its increments](bugs/lock-file-guards-no-mapping.md)
- [A running program mixed two builds, or died of `chmod`](bugs/program-change-detection.md)
- [A failover or a full quota deleted the file of a deferred open](bugs/deferred-open-loses-file.md)
- [Bytes that `read` delivered into a mapping were lost](bugs/read-into-mapping.md)
- [One rename succeeded on several machines](bugs/rename-with-several-winners.md)
- [A restarted mount forgot a lost lock](bugs/restart-forgets-lost-locks.md)
- [A killed waiter left its lock to a shared descriptor](bugs/killed-waiter-keeps-lock.md)
- [A connection reset leaked a lock](bugs/reordered-lock-replies.md)
- [An append after a reopen gave `EINTR`](bugs/append-of-reused-handle.md)
- [The commit of an earlier write replaced a set modification time](bugs/commit-replaces-set-time.md)
- [The size pin evicted a paused writer, and an appender starved it](bugs/size-pin-evicts-or-starves.md)
- [`touch` beside a mapped store replaced saved records with zeros](bugs/size-reply-zeroes-mapped-page.md)
- [A migration made a long write overwrite a later one](bugs/split-write-is-repeated.md)
- [A truncate could overtake a killed `copy_file_range`](bugs/truncate-overtakes-copy.md)
- [A hung disk stopped all reads and writes of its server, also after its replacement](bugs/hung-disk-holds-shared-budgets.md)
- [Reads hid hung writes, `ENODATA` failed no disk, and `EMFILE` failed all of them](bugs/disk-faults-misjudged.md)
- [The loss of the largest rack stopped grace, evictions and marks](bugs/largest-rack-stops-lease-timers.md)
- [A requeued HDF5 job failed on the lock of its dead predecessor](bugs/locks-outlive-revocation.md)
- [A slow metadata server evicted healthy clients, and was deposed](bugs/overload-evicts-clients.md)
- [After a failover, one late client filled an empty cluster or quota](bugs/presumed-grants-fill-cluster.md)
- [A recall behind a migration revoked a healthy writer](bugs/recall-behind-migration.md)
- [A recall waited for other files, and stopped other jobs](bugs/recall-waits-for-other-files.md)
- [`cluster start` succeeded for a data server whose disk was not mounted](bugs/unmounted-disk-refused-late.md)
- [A mount with a per-user key lost every store into a mapping](bugs/user-key-loses-mapped-stores.md)
- [Calls that waited for one server stopped the whole mount](bugs/waiting-calls-hold-client-limits.md)
- [All locks above 4 EiB were one lock](bugs/locks-beyond-the-largest-file.md)
- [Killing a job created a replica on every stripe of its files](bugs/aborts-create-replicas.md)
- [Commands and the library bypassed access checks](bugs/commands-bypass-access-checks.md)
- [A server whose link dropped large packets blocked every write to it](bugs/large-packets-dropped.md)
- [A restart beside a mirror that its peers could not reach blocked commits](bugs/unreachable-copy-source.md)
- [Copies between data servers deadlocked on the limit of open logs](bugs/copies-deadlock-on-open-logs.md)
- [A seed with many small writes approached the simulator's limit of CPU time](bugs/checkers-grow-quadratically.md)
- [`status` and `fsck` reported health without evidence](bugs/status-hides-faults.md)
- [A replaced data server took its name back at a failover](bugs/replaced-server-takes-name.md)
- [`get` and `put` filled the holes of a file that had been overwritten](bugs/copies-fill-holes.md)
- [A commit waited forever for a server with too little space](bugs/commit-waits-for-small-target.md)
- [Writing many files at once deadlocked a data server](bugs/open-logs-deadlock.md)
- [Slow readers of older checkpoints made writes fail](bugs/readers-hold-index-memory.md)
- [`chmod -R` on a full cluster stopped all reads](bugs/records-on-full-disk-block-reads.md)
- [Trash entries, moved stripes and locks filled etcd, and no metadata server started](bugs/unadmitted-metadata-growth.md)
- [Directory pages, deep trees and many locks stopped the metadata server's thread](bugs/unbounded-metadata-steps.md)
- [The aborts of several clients share the limit of 128 ranges (superseded)](bugs/aborts-share-range-limit.md)
- [A cold start hung if one etcd member had data from before a restore](bugs/cold-start-with-foreign-member.md)
- [A count record on a late replica still marks a changed or open file (superseded)](bugs/count-record-still-marks-file.md)
- [A deposed metadata server's stopped clock validated expired tickets](bugs/deposed-clock-source.md)
- [`df` shows half as much again as fits with one mirror and unequal disk counts (superseded)](bugs/df-with-unequal-disk-counts.md)
- [Writes at a memory limit aborted the program](bugs/library-at-memory-limit.md)
- [A modified client passes a byte quota (superseded)](bugs/modified-client-passes-quota.md)
- [An ompio read after `umount -f` succeeds without data](bugs/ompio-forced-unmount.md)
- [The replacement of a hung disk was not used](bugs/replacement-of-hung-disk-unused.md)
- [After a restart, a reassigned copy can return to its full disk and stall](bugs/restart-during-reassigned-copy.md)
- [A node acts on a stopped clock until its next message (fixed, with limits)](bugs/stopped-clocks.md)
- [A write stalls if two data servers have slow links](bugs/two-slow-servers.md)
- [The deleting user needs `--to` for another user's tree from before an upgrade (superseded)](bugs/undelete-of-old-shared-tree.md)
- [A write-back saves one extent per run of changed bytes](bugs/write-back-omits-unchanged-bytes.md)
- [An open after a completed rename got the previous file](bugs/kernel-name-timeouts.md)
- [An abandoned copy blocked writes for a minute](bugs/abandoned-copy-session.md)
- [An append after a timed-out `ftruncate` left a gap of zeros](bugs/append-after-late-truncate.md)
- [`RWF_APPEND` overwrote a record or left a gap](bugs/append-at-cached-size.md)
- [An unrelated append cleared the mark of a lost tail](bugs/append-counted-as-rewrite.md)
- [An append and a write in one commit restored an unreported loss](bugs/append-taken-for-hole.md)
- [A background commit loses its writes while a failed disk is out of use](bugs/background-commit-ends-with-enospc.md)
- [A damaged etcd member gave old backups](bugs/backup-from-stale-etcd-member.md)
- [`metadata backup` replaced a link or a FIFO](bugs/backup-replaces-link-or-pipe.md)
- [A server exceeded `capacity` after disks were added](bugs/capacity-exceeded-after-added-disks.md)
- [Preallocation exceeded `capacity`](bugs/capacity-exceeded.md)
- [A forward step of the wall clock emptied the trash](bugs/clock-step-empties-trash.md)
- [A successful close left an unreported loss](bugs/close-preceded-empty-report.md)
- [A commit failed at once while the disks of both mirrors hung](bugs/commit-fails-during-disk-hang.md)
- [Copies took the space of returned writes](bugs/commit-fails-in-rare-seeds.md)
- [A commit with too few failure domains is repeated without a delay](bugs/commit-retries-without-delay.md)
- [A commit whose only replacement target was full ended in a timeout](bugs/commit-waits-for-full-target.md)
- [Some values of a data server's configuration were misread](bugs/configuration-values-misread.md)
- [A data server crashed if a replica was unloaded during a CONFIRM](bugs/confirm-uses-unloaded-store.md)
- [Documents that contradicted each other](bugs/contradictions.md)
- [Copies stay on a full disk after the failed one is replaced](bugs/copies-ignore-replacement-disk.md)
- [Replacement copies overfilled one disk, and the commit timed out](bugs/copies-overfill-one-disk.md)
- [Copies without a source delayed all repairs](bugs/copies-without-source-block-repairs.md)
- [`put` and `get` made a private file readable](bugs/copy-widens-permissions.md)
- [A count record makes a late replica without later data diverge](bugs/count-record-sets-late-replica-aside.md)
- [A daemon detached its successor, and kept a bind mount busy](bugs/daemon-affects-other-mounts.md)
- [A replica with missing segments counted as a mirror](bugs/damaged-replica-counted.md)
- [Programs wrote into the local directory while a dead mount was replaced](bugs/dead-mount-replacement.md)
- [A server whose only disk was dead counted as a mirror](bugs/dead-single-disk.md)
- [One deep or private directory ended `fsck` and `du`](bugs/deep-or-private-directory-ends-fsck.md)
- [A write after a deletion during grace gave `ENOSPC` or `EDQUOT`](bugs/deletion-during-grace-frees-no-space.md)
- [The end of a detached mount misjudged two kinds of file](bugs/detached-mount-end.md)
- [`df` showed more than fits beside another client's open file](bugs/df-beside-another-writer.md)
- [The space that `df` showed did not fit into one file](bugs/df-has-no-margin.md)
- [`df` showed the space of a drain's queued copies as available](bugs/df-ignores-queued-copies.md)
- [`df` showed more than fits into a file if the servers' free space differs](bugs/df-ignores-unequal-free-space.md)
- [`df` miscounts the replacement reserve for the files of its own mount](bugs/df-subtracts-the-reserve-of-a-closed-file.md)
- [Stores into a mapping vanished, failed, or undid a truncate or a write](bugs/discarded-stores.md)
- [The lock of a killed process ended before its writes to other files were committed](bugs/exit-releases-lock-before-commit.md)
- [An unlock wrote back each dirty page separately](bugs/failed-write-backs-delay-unlock.md)
- [What the kernel decides without the mount](bugs/kernel-caches-open.md)
- [The last mapped page: stores vanished, and zeros replaced saved bytes](bugs/last-mapped-page.md)
- [Limits of a mount that FUSE imposes](bugs/mount-limits-open.md)
- [Different damage on each mirror lost the whole stripe](bugs/disjoint-damage.md)
- [`drain --wait` failed for a problem that did not block the drain](bugs/drain-fails-for-unrelated-problem.md)
- [A drain filled one disk of its target](bugs/drain-fills-disk.md)
- [A drain deleted a source that it could not read](bugs/drain-of-unreadable-source.md)
- [A drain's limit could not be lifted, and its wait outlived the server](bugs/drain-options.md)
- [A drain fills one disk of its target, and `--wait` hangs](bugs/drain-to-fragmented-disks-hangs.md)
- [`drain --wait` fails after a metadata outage](bugs/drain-wait-after-metadata-outage.md)
- [A drain waited for a server in maintenance without a reason](bugs/drain-waits-for-maintenance.md)
- [`drain --wait` and `rebalance --wait` waited for a server in maintenance without a reason](bugs/drain-waits-silently-for-target.md)
- [A drain waited silently for a stripe without a source](bugs/drain-without-source.md)
- [A mirror with an empty disk superseded the absent, intact one](bugs/emptied-mirror-replaces-absent-one.md)
- [An empty disk counted as a mirror of uncommitted writes](bugs/empty-disk-before-first-commit.md)
- [A write to an empty file timed out if both its mirrors had just stopped](bugs/empty-file-keeps-down-mirrors.md)
- [An empty path named the root](bugs/empty-path-names-root.md)
- [A crash after an earlier expiry left no unreported loss](bugs/empty-report-preceded-reopen.md)
- [A write right after a removal gave `ENOSPC`](bugs/enospc-after-unlink.md)
- [A file that entered a quota took the room of uncommitted writes](bugs/entering-file-ignores-grants.md)
- [Error messages printed the control characters of names](bugs/error-prints-control-characters.md)
- [An interrupted rejoin blocked the move of an etcd member](bugs/etcd-abandoned-learner.md)
- [One flipped bit on the etcd leader stopped every metadata server](bugs/etcd-damaged-database.md)
- [A rollback brought the exemption of `etcd init` back](bugs/etcd-exemption-in-snapshot.md)
- [One failed start erased an intact etcd directory](bugs/etcd-failed-start-erases-directory.md)
- [`etcd init` on an empty member lost closed files](bugs/etcd-init-on-empty-member.md)
- [An etcd member from before a restore stopped the restored cluster](bugs/etcd-member-from-before-restore.md)
- [A moved etcd member and its old machine displaced each other](bugs/etcd-moved-member.md)
- [A data server acknowledged the batches of the previous owner of its address](bugs/exchanged-addresses.md)
- [A process exited with 0 before its commit](bugs/exit-before-commit.md)
- [The expiry of an idle mount discarded the lost ranges of an abort](bugs/expiry-discarded-lost-ranges.md)
- [A failover ended the wait for a removed file](bugs/failover-ends-wait-for-deletion.md)
- [A background commit that had taken effect was reported as lost](bugs/false-loss-after-background-commit.md)
- [A replaced data server accepted a ticket after its recall](bugs/fence-misses-replaced-server.md)
- [The first append waited for a lease after a refused grant](bugs/first-append-waits-for-a-fence.md)
- [Three tests that failed intermittently](bugs/flaky-tests.md)
- [Another cluster's key file revoked this cluster's key](bugs/foreign-key-file-revokes-own-key.md)
- [The child of a fork during the log handler hung](bugs/fork-during-log-handler.md)
- [`fsck` ended without a report if a stopped server was not yet marked as down](bugs/fsck-aborts-on-unreachable-server.md)
- [`fsck` counted a stale replica of a deleted file as its data](bugs/fsck-counts-stale-replica.md)
- [After a restore, fsck listed intact files like deleted ones](bugs/fsck-lists-moved-files-as-lost.md)
- [`fsck` passed a file without replicas in the trash or behind a link](bugs/fsck-skips-trash-and-links.md)
- [fsync succeeded although another descriptor's commit had failed](bugs/fsync-of-other-descriptor.md)
- [Gaps in the first protection against lost checkpoints](bugs/gaps-in-loss-protection.md)
- [`get --json FILE /dev/stdout` appended JSON to the content](bugs/get-json-beside-content.md)
- [`get` replaced its destination before the copy was saved](bugs/get-replaces-before-saving.md)
- [`get FILE /dev/stdout` replaced the job's log](bugs/get-replaces-standard-output.md)
- [Servers that were down granted space without a limit](bugs/grants-of-down-servers.md)
- [A restore set aside the replicas of a file that grew during a rolling upgrade](bugs/growth-in-upgrade-rejects-replicas.md)
- [The record of a growth misled the inventory after a restore](bugs/growth-record-misleads-inventory.md)
- [Growth restored a loss that a rewrite had ended](bugs/growth-restored-loss.md)
- [A handover for one client locked out all others](bugs/handover-locks-out-clients.md)
- [Handover offers delay commits](bugs/handover-offers-stall-commits.md)
- [Hard links passed a hard limit](bugs/hard-links-pass-quota.md)
- [The update of a committed header counted as a rewrite](bugs/header-update-counted-as-rewrite.md)
- [A hidden `RWF_NOAPPEND` appended](bugs/hidden-no-append-flag.md)
- [Holes counted as data in repairs and rebalances](bugs/holes-count-as-data.md)
- [A read failed as corrupt while the only intact mirror's disk hung](bugs/hung-disk-reads-as-corrupt.md)
- [Without free inodes, `write` succeeded and `close` failed](bugs/inode-exhaustion.md)
- [An interrupted `put -` emptied its destination](bugs/interrupted-put-empties-destination.md)
- [An invalid compressed block was committed](bugs/invalid-compressed-block.md)
- [An inventory erased the mark of a mount that had outlived a restore](bugs/inventory-erases-mark.md)
- [A new replica that could not reach its sources failed commits](bugs/isolated-copy-target.md)
- [A metadata server that reached only etcd stayed active](bugs/isolated-metadata-server.md)
- [The repair of a closed file never left a target that could not reach its source](bugs/isolated-target-of-closed-files.md)
- [A sole writer without any data server outlasted its timeout](bugs/isolated-writer-never-times-out.md)
- [The kernel's cached size went back, or missed a commit](bugs/kernel-size.md)
- [A mount that was killed with its watchdog could not exit](bugs/killed-mount-cannot-exit.md)
- [A late mark damaged what was saved after the loss](bugs/late-mark.md)
- [A late replica of a new stripe is adopted without its private mode](bugs/late-new-stripe-loses-private-mode.md)
- [A late copy of a drain request undid the undrain](bugs/late-operator-request.md)
- [The late release of a closed descriptor ended the next descriptor's lock](bugs/late-release-ends-next-lock.md)
- [A killed process's truncate or unlink removed the next job's file](bugs/late-request-of-killed-caller.md)
- [After a restore, a late server's root squash overrode its later removal](bugs/late-squash-overrides-later-change.md)
- [`etcd_test` sometimes failed under the sanitizers after all its tests had passed](bugs/leak-report-at-exit.md)
- [A library writer's timeout let a half-written file replace a checkpoint](bugs/library-abort-left-no-loss.md)
- [The library aborted its program at a limit on descriptors or threads](bugs/library-aborts-at-resource-limit.md)
- [A library call in an exit handler corrupted the heap](bugs/library-calls-in-exit-handlers.md)
- [Library calls changed errno](bugs/library-changed-errno.md)
- [Loading the library again after dlclose aborted the program](bugs/library-reload.md)
- [The library reported a size that an eviction took back](bugs/library-size-taken-back.md)
- [`LINK/` named another tree](bugs/link-with-trailing-slash.md)
- [The listing of a data directory omitted a file on any error](bugs/listing-omits-file.md)
- [A lock broke the file lease of its own caller](bugs/lock-breaks-file-lease.md)
- [A lock outlived its process after an outage](bugs/lock-outlives-process.md)
- [A waiting `flock` returned errno 512](bugs/lock-wait-errno-512.md)
- [A lost overwrite read as the older bytes](bugs/lost-overwrite.md)
- [Strided patterns evicted lost writes with exact stamps](bugs/lost-pattern-stamps.md)
- [Stores that were lost with a lock marked nothing](bugs/lost-stores-under-lock.md)
- [A file with a lost tail was copied without an error](bugs/lost-tail.md)
- [`quota set` returned before the writers knew a lower limit](bugs/lowered-limit-not-awaited.md)
- [A buffer that mapped the same file deadlocked the library](bugs/mapped-buffer-deadlock.md)
- [After `umount -f -l`, a file with lost stores replaced another](bugs/mapping-holder-is-unknown.md)
- [A merge from an unreachable mirror blocked commits](bugs/merge-from-unreachable-mirror.md)
- [A mirror that returned during a copy round counted as its source](bugs/mirror-returns-during-copy.md)
- [Two replicas in one failure domain counted as two mirrors](bugs/mirrors-in-one-domain.md)
- [Some arguments meant something else than they said](bugs/misleading-command-arguments.md)
- [`munmap` ended a later record lock](bugs/munmap-ends-later-lock.md)
- [`mv` replaced a link to a directory](bugs/mv-replaces-link-to-directory.md)
- [A directory listed as empty, and calls failed after they had taken effect](bugs/name-races.md)
- [A restore sets aside every replica of a stripe that was adopted after the backup](bugs/next-restore-sets-adopted-stripe-aside.md)
- [A sequential write after a truncate sent no notice](bugs/no-notice-after-truncate.md)
- [A write failed with ENOSPC while its stripe was leaving a full disk](bugs/no-space-during-replacement.md)
- [A Latin-1 directory name gave `EINVAL` below its quota](bugs/non-utf8-quota-directory.md)
- [A delayed notice outlived a truncate](bugs/notice-after-truncate.md)
- [A tail that was lost in a metadata outage needed no rewrite](bugs/notice-lost-in-outage.md)
- [An old disk of the last mirror was trusted, and `status` showed no degraded stripe](bugs/old-disk-of-last-mirror.md)
- [An old link's entry blocked `undelete` of a tree](bugs/old-link-blocks-undelete.md)
- [A mount of 0.1.0 marked nothing and read lost bytes as zeros](bugs/old-mount-reads-lost-bytes.md)
- [`undelete` misjudged the directories of entries that 8280f62 made](bugs/old-trash-entries-misjudge-directories.md)
- [An untraced rank's own append gets SIGBUS after a lost write](bugs/ompio-append-after-loss.md)
- [A refused write hides committed bytes that ompio was not to change (superseded)](bugs/ompio-hidden-saved-bytes.md)
- [Open MPI ignored failed reads and writes](bugs/ompio-ignores-errors.md)
- [A refused ompio write of an instrumented program leaves no mark (superseded)](bugs/ompio-instrumented-programs.md)
- [A refused write of ompio through an interposer left no mark](bugs/ompio-interposer.md)
- [An Open MPI read succeeded without data after the mount had ended](bugs/ompio-read-after-mount-exit.md)
- [A refused ompio overwrite reads as the older bytes, and data sieving clears its mark (superseded)](bugs/ompio-refused-overwrite.md)
- [The remainder of a failed Open MPI write read as zeros](bugs/ompio-remainder-reads-as-zeros.md)
- [The next `MPI_File_write_shared` clears the mark of a refused one (superseded)](bugs/ompio-shared-pointer.md)
- [The blocks that ompio skips after a failed write read as zeros (superseded)](bugs/ompio-skipped-system-calls.md)
- [The mount does not recognize ompio in a hidden rank, or with built-in components (superseded)](bugs/ompio-unrecognized.md)
- [An Open MPI write after a lost lock left no mark](bugs/ompio-write-after-lost-lock.md)
- [The writes of ompio after a lost write got no mark](bugs/ompio-writes-after-loss.md)
- [On a full cluster, one server failure lost the writes to a file with one stripe](bugs/one-stripe-file-has-no-replacement.md)
- [An open file ignored the quota that it had entered](bugs/open-writer-ignores-new-quota.md)
- [Overwrites after an extension passed a quota](bugs/overwrites-after-extension-pass-quota.md)
- [Overwrites passed a quota once another writer had committed a hole](bugs/overwrites-beside-committed-hole.md)
- [A library client's own rename committed nothing](bugs/own-rename-committed-nothing.md)
- [A page fault of a mapped buffer blocked the library's `mmap`](bugs/page-fault-blocks-library.md)
- [A store of one byte in eight counted as a rewrite](bugs/partial-store-counted-as-rewrite.md)
- [A per-user key listed other users' clients and jobs](bugs/per-user-key-lists-clients.md)
- [After a `chmod` and a restore, a write set the late replica of another stripe aside](bugs/permission-records-set-late-replica-aside.md)
- [Steps that plan wide files were far longer than intended](bugs/planning-steps-are-too-long.md)
- [A purge moved the charge of a deleted file to another quota](bugs/purge-moves-charge-to-other-quota.md)
- [`put FILE DIRECTORY` followed a local link](bugs/put-follows-local-link.md)
- [`put` copied the holes of a crashed writer as zeros](bugs/put-ignores-seek-error.md)
- [`put` left its temporary file](bugs/put-leaves-temporary-file.md)
- [The end of a mount suspected finished files, and finished unfinished ones](bugs/queued-release.md)
- [Under a byte quota, saved data counted as a hole](bugs/quota-counts-data-as-hole.md)
- [A read during a rewrite returned zeros](bugs/read-during-rewrite.md)
- [A data server reported read errors after they had ended](bugs/read-error-outlives-repair.md)
- [A short read touched its whole buffer](bugs/read-touched-whole-buffer.md)
- [A rebalance succeeded while its new server was down and empty](bugs/rebalance-ends-at-target-restart.md)
- [A rebalance ended with an unbalanced cluster](bugs/rebalance-ends-unbalanced.md)
- [A rebalance hardly used a larger new server](bugs/rebalance-ignores-large-server.md)
- [A rebalance moved one replica back and forth without end](bugs/rebalance-oscillates.md)
- [A rebalance left overwritten sparse files in place](bugs/rebalance-skips-sparse-files.md)
- [A rebalance never ends if the emptiest server takes no replica](bugs/rebalance-to-full-target-never-ends.md)
- [Answering a recall lost writes at the segment limit](bugs/recall-at-segment-limit.md)
- [The recall of a client during grace missed a layout that closed meanwhile](bugs/recall-during-reclaim.md)
- [A recall revoked a holder whose commit was delayed](bugs/recall-revokes-delayed-holder.md)
- [A relative path named, and removed, another file](bugs/relative-path-names-other-entry.md)
- [A removed directory was charged to no quota](bugs/removed-directory-leaves-quota.md)
- [A segment that was removed under a running server was never repaired](bugs/removed-segment.md)
- [A rename failed beside a killed writer whose writes were saved](bugs/rename-beside-killed-writer.md)
- [A rename within one directory gave `EXDEV`](bugs/rename-in-one-directory-gives-exdev.md)
- [A rename below a restricted directory makes a late replica diverge after a restore](bugs/rename-sets-late-replica-aside.md)
- [An open descriptor got EACCES after a lease expiry](bugs/reopen-checks-mode.md)
- [The head from a reopened handle counted as a rewrite](bugs/reopened-handle-counts-as-rewrite.md)
- [A repeated unlock succeeded and kept the lock](bugs/repeated-unlock-keeps-lock.md)
- [Repeated writes between lost ranges kept a rename refused](bugs/repeated-writes-in-gaps.md)
- [The library's documented recovery ended in a refused rename](bugs/repeated-writes-refused-rename.md)
- [The room for a replacement was too small](bugs/replacement-room-is-too-small.md)
- [No room was kept to replace a server of a reopened or idle file](bugs/replacement-space-of-idle-files.md)
- [Replicas that had copied from no mirror superseded both](bugs/replacements-without-source.md)
- [The growth limit of one replica bounded the grants of a whole server](bugs/replica-growth-limits-all-grants.md)
- [One unlink was executed twice](bugs/request-of-forgotten-client.md)
- [A resize of a mapped file stalled the whole mount](bugs/resize-probe-stall.md)
- [A restart of the target blocked its rebuild](bugs/restart-during-rebuild.md)
- [A restart of all targets of a stalled merge blocked commits](bugs/restart-during-stalled-merge.md)
- [After a restore, a late report of a new stripe leaves the file incomplete (superseded)](bugs/late-new-stripe-leaves-mark.md)
- [A restore of a later backup prefers a replica from before the previous restore (superseded)](bugs/later-backup-adopts-older-history.md)
- [A restore misses a disk that was replaced under an earlier release (superseded)](bugs/restore-after-old-disk-replacement.md)
- [A restore marks an intact sparse file that lacks one mirror (superseded)](bugs/restore-marks-sparse-file-with-one-mirror.md)
- [A restore narrows the mode of a trashed file whose directory was renamed (superseded)](bugs/restore-narrows-file-of-renamed-directory.md)
- [A second restore of one backup replaces a commit with a replica of the older history (superseded)](bugs/second-restore-prefers-older-history.md)
- [After a restore, a stripe on absent disks read as zeros](bugs/restore-absent-disks.md)
- [A restore combined later bytes with the backup's set-user-ID bit, or dropped its mark](bugs/restore-adopted-attributes.md)
- [After a restore, a stripe on a removed disk read as zeros](bugs/restore-after-disk-removal.md)
- [After a restore, a stripe on a replaced disk read as zeros](bugs/restore-after-disk-replacement.md)
- [A restore served old bytes after a change of a failure domain](bugs/restore-after-domain-change.md)
- [A restore after an upgrade cut a file off](bugs/restore-after-upgrade-shrinks-file.md)
- [A restore changed the modification time of an unwritten file](bugs/restore-changes-time-of-unwritten-file.md)
- [A restore deleted the newest replicas](bugs/restore-deletes-newer-replicas.md)
- [A restore dropped the late mark of an evicted mount](bugs/restore-drops-late-mark.md)
- [A second restore dropped the mark of a lost stripe after an append](bugs/restore-drops-mark-after-append.md)
- [A restore dropped the mark of a failed write-back](bugs/restore-drops-mark-of-lost-stores.md)
- [A restore dropped the mark of a lost tail or overwrite](bugs/restore-drops-mark-without-holes.md)
- [A restore dropped the mark of an incomplete file](bugs/restore-incomplete-mark.md)
- [A restore kept the set-group-ID bit of a written file](bugs/restore-keeps-set-group-id.md)
- [A restore kept uncommitted data for ever](bugs/restore-keeps-uncommitted-data.md)
- [A restore deleted the data of servers that started late](bugs/restore-late-servers.md)
- [A restore's mark ended at the size in the backup](bugs/restore-mark-ends-at-backup-size.md)
- [A restore marked a file that was rewritten after an upgrade](bugs/restore-marks-file-rewritten-after-upgrade.md)
- [A restore marked intact files if data servers had joined during an upgrade](bugs/restore-marks-files-after-early-join.md)
- [A restore marked an intact file whose writer was killed](bugs/restore-marks-intact-file.md)
- [Disks that were replaced before the backup marked intact files](bugs/restore-misdates-disk-replacement.md)
- [A restore compares a trashed file with an outdated path restriction](bugs/restore-misjudges-trashed-file.md)
- [After a restore, a partly deleted file read as zeros](bugs/restore-of-partly-deleted-file.md)
- [A disk from before a restore overrode later commits](bugs/restore-old-disk.md)
- [A restore purged a file that had been undeleted](bugs/restore-purges-undeleted-file.md)
- [A restore set aside every replica of a file that was open before an upgrade](bugs/restore-rejects-file-open-during-upgrade.md)
- [A restore changed the order of modification times](bugs/restore-reorders-modification-times.md)
- [A second restore marked a file again after `accept-loss`](bugs/restore-repeats-accepted-loss.md)
- [`get` copied the holes of a restored file with an unreported loss](bugs/restore-resets-hole-count.md)
- [A restore removes group access from a file that was written in the trash](bugs/restore-restricts-file-written-in-trash.md)
- [A restore did not wait for data servers that were added after the backup](bugs/restore-skips-added-servers.md)
- [A restore did not wait for servers that had been undrained](bugs/restore-skips-undrained-servers.md)
- [The steps of a restore did not end in a cluster with a trash](bugs/restore-steps-omit-trash.md)
- [A restore silently lost truncates and the last commits](bugs/restore-truncates-and-commits.md)
- [A restore undid a `chmod` if one stripe was lost](bugs/restore-undoes-chmod-after-stripe-loss.md)
- [A restore undid a `chmod` from before or during an upgrade](bugs/restore-undoes-chmod-during-upgrade.md)
- [A restore undid a `chmod` and kept the later bytes](bugs/restore-undoes-chmod.md)
- [A restore undid the `chmod` of a directory and kept the later bytes of its files](bugs/restore-undoes-directory-chmod.md)
- [A restore undid a truncate that raised the size](bugs/restore-undoes-growth.md)
- [A restore brought a revoked key back](bugs/restore-undoes-key-revocation.md)
- [After a restore, a replica that failed to load counted as empty](bugs/restore-unreadable-replica.md)
- [After a restore, a stripe with only unreadable mirrors read as zeros](bugs/restore-with-unreadable-mirrors.md)
- [After a restore, the wall clock alone expired the trash](bugs/restored-trash-expires-by-wall-clock.md)
- [A process that resumed counted as a mirror of files that it lacked](bugs/resumed-server-skips-listing.md)
- [Of two copies on one server, the intact one was deleted](bugs/returning-disk.md)
- [A daemon detached a successor with its device number](bugs/reused-device-number.md)
- [A rewrite counted although it ended before known lost ranges](bugs/rewrite-ended-before-lost-ranges.md)
- [`rm -r` followed a new link out of its tree](bugs/rm-follows-new-symlink.md)
- [`rm -rf` stopped at a file that had vanished](bugs/rm-force-stops-at-vanished-file.md)
- [A failed asynchronous write, or a refused `open`, truncated the file](bugs/rollback-truncates.md)
- [Replacement room on each disk refused writes and drains](bugs/room-on-each-disk-refuses-writes.md)
- [Root kept opening a private file after the squash](bugs/root-squash-misses-cached-handles.md)
- [A scrub logs a deleted replica as damaged](bugs/scrub-logs-deleted-replica-as-damaged.md)
- [A scrub skipped the descriptors of a busy replica](bugs/scrub-of-busy-replica.md)
- [A scrub verified the page cache](bugs/scrub-reads-cache.md)
- [A restart erased what a scrub had found](bugs/scrub-result-forgotten.md)
- [A second scrub passed an unreadable file](bugs/second-scrub-passes.md)
- [`timeout leasefs put` left its temporary file](bugs/second-signal-leaves-temporary-file.md)
- [`SEEK_DATA` in a mapped file missed another machine's write](bugs/seek-in-mapped-file.md)
- [One process's stray store reordered the staged writes of another](bugs/shared-staging-credits.md)
- [A restart undid the repair of a short segment](bugs/short-segment.md)
- [Short shortages of space added up to the timeout](bugs/short-space-shortages-add-up.md)
- [A rate-limited drain held up repairs](bugs/slow-drain-delays-repair.md)
- [One slow host name lookup turned a failover into an outage](bugs/slow-name-lookup.md)
- [A file stayed on a server whose link was nearly dead](bugs/slow-server-link.md)
- [Clients behind one slow uplink saved nothing](bugs/slow-uplink-livelock.md)
- [A disk that is too small for a replica counts as its reserve](bugs/small-disk-counts-as-reserve.md)
- [A create gave `ENOSPC` just after a snapshot](bugs/snapshot-peak-refuses-creates.md)
- [A snapshot of a running data server took its name during a failover](bugs/snapshot-takes-server-name.md)
- [Spares kept too much room](bugs/spare-room-is-miscounted.md)
- [A spare without room failed writes that had room](bugs/spare-without-room-fails-writes.md)
- [The drain of a sparse file gave writers ENOSPC](bugs/sparse-drain-takes-free-space.md)
- [Opening a sparse file gave ENOSPC on a nearly empty cluster](bugs/sparse-file-reserves-all-space.md)
- [Another machine's read made a mapping lose its stores](bugs/split-write-back.md)
- [The rest of a killed process's write extended the next job's file](bugs/split-write-of-killed-caller.md)
- [Staged extensions gave wrong sizes to static programs and to `SEEK_END`](bugs/staged-extension-and-cached-size.md)
- [`dup2` or a signal handler during a staged `write` damaged the file](bugs/staged-write-at-file-offset.md)
- [Staging buffers passed a rate limit and a memory limit](bugs/staging-passes-limits.md)
- [A rank's own pread or pwrite counted as a call of ompio (superseded)](bugs/stale-ompio-address.md)
- [A rebalance to an isolated target waited silently, and blocked drains](bugs/stalled-rebalance-blocks-drain.md)
- [A metadata server that outlived a restore continued its old state](bugs/standby-outlives-restore.md)
- [`fstat` showed an old or an uncommitted size, and `open` a false `ELOOP`](bugs/stat-answers.md)
- [`status` counted a restarted server as a mirror of batches that it had lost](bugs/status-misses-batches-of-wide-files.md)
- [`status` missed a disk that had just been replaced](bugs/status-misses-replaced-disk.md)
- [Status ignored stripes before their first commit](bugs/status-uncommitted-stripes.md)
- [A write to one stripe never got the last resort](bugs/suspicion-suppresses-failure-report.md)
- [A copy's target in maintenance prevented a repair](bugs/target-in-maintenance-blocks-repair.md)
- [Each restart of a copy's target added another budget of copies](bugs/target-restart-exceeds-copy-budget.md)
- [An interrupted save left `servers.tmp` on a disk](bugs/temporary-server-list-remains.md)
- [A recall revoked a client that its own throttle had paused](bugs/throttle-pause-revokes-holder.md)
- [`top` showed other users' calls to a per-user key](bugs/top-shows-other-users-calls.md)
- [A trash entry counted toward the quota of another name's directory](bugs/trash-entry-charged-to-other-quota.md)
- [A job that restarted within the lease could not rename its new file](bugs/truncate-preceded-abort.md)
- [A rename stayed refused after two handles repeated the lost writes](bugs/two-handles-repeat-writes.md)
- [An uncommitted write to one new stripe hides another, missing stripe in a restore](bugs/uncommitted-stripe-hides-missing-stripe.md)
- [`undelete` put private files into another user's directory](bugs/undelete-exposes-private-files.md)
- [`undelete` guessed from paths which directory had held an entry](bugs/undelete-guesses-directories.md)
- [`undelete --id` restored another run's files](bugs/undelete-id-restores-later-tree.md)
- [`undelete --to` made a moved directory count as the former one](bugs/undelete-identifies-moved-directory.md)
- [`undelete --to` answered "use --to"](bugs/undelete-refuses-chosen-target.md)
- [An unlock without a lock committed nothing](bugs/unlock-without-lock.md)
- [A server stored replicas below the mount point of its absent disk](bugs/unmounted-data-disk.md)
- [A checkpoint with lost writes replaced the last good one](bugs/unreported-loss.md)
- [A data server acknowledges a write notice that it cannot save (superseded)](bugs/unsaved-write-notice.md)
- [Commands exited with 0 although their output was not written](bugs/unwritten-output-exits-with-zero.md)
- [A mount crashed after `fallocate` or `copy_file_range` and a last `close`](bugs/use-after-reply.md)
- [The watchdog waited for a caller that waited for the dead mount](bugs/watchdog-waits-for-caller.md)
- [A data server's restart with a wide written file deposed one metadata server after another](bugs/wide-file-resync-deposes-leaders.md)
- [Many wide files deposed one metadata server after another](bugs/wide-files-depose-leaders.md)
- [The first compressed write at a thread limit aborted the program](bugs/worker-start-at-thread-limit.md)
- [The error of a write-back reached the wrong descriptors](bugs/write-back-error-of-other-descriptor.md)
- [Stores into one byte of a sparse file exhausted a quota](bugs/write-back-exhausts-quota.md)
- [Updates of mapped pages stored 240 times the quota](bugs/write-back-passes-quota.md)
- [A crashed writer without a write segment left no unreported loss](bugs/writers-without-segments.md)
- [Unwritten stripes got data on drained or removed servers](bugs/writes-on-drained-servers.md)
- [An upgrade made a file of many descriptors unreadable](bugs/upgrade-repeats-forgotten-commit.md)
- [A late mirror undid a truncate after an upgrade](bugs/late-mirror-undoes-truncate.md)
- [An upgrade marked a repaired file again](bugs/upgrade-revives-loss.md)
- [`leasefs rm '[old]'` removed `old`](bugs/arguments-in-brackets.md)
- [`trash purge .` after a failed `cd` emptied the whole trash](bugs/tree-command-selects-other-tree.md)
- [`purge` removed a file that was read seconds ago](bugs/purge-after-lowered-access-time.md)
- [A loss was dated to the eviction, so a partial checkpoint replaced the good one](bugs/loss-dated-to-eviction.md)
- [A migration counted as the rewrite of a crashed writer's file](bugs/migration-counts-as-rewrite.md)
- [Partial checkpoints were read below `require_complete`](bugs/partial-checkpoint-is-read.md)
- [A marked file escaped through a link or a higher directory](bugs/marked-file-gets-a-new-name.md)
- [The crash of a reader made the last good checkpoint unreadable](bugs/reader-crash-marks-checkpoint.md)
- [A lost store read as the older bytes](bugs/lost-store-reads-as-older-bytes.md)
- [A requeued job needed an operator](bugs/requeued-job-needs-operator.md)
- [A revocation overtook the hold of a read, many times in a row](bugs/revocation-overtakes-hold.md)
- [A damaged etcd database spread to all members](bugs/rejoin-spreads-etcd-damage.md)
- [A replaced machine removed its successor from etcd](bugs/replaced-machine-displaces-etcd-member.md)
- [A restore deleted the mirrors of a file that its backup lacked](bugs/restore-deletes-mirrors-of-new-file.md)
- [A drain after a wrong backup dropped a new file](bugs/drain-skips-stale-batches.md)
- [`lost-found export` wrote two files over each other](bugs/export-mixes-files.md)
- [A restore lost the path of a migrated file, or showed its old form](bugs/restore-loses-path-of-migrated-file.md)
- [A restore returned older bytes in place of a commit without an error](bugs/restore-undoes-last-commit.md)
- [A second restore undid a `chmod` of a file with stale batches](bugs/second-restore-undoes-chmod.md)
- [Lost+found showed the mask of an ACL as the rights of the group](bugs/lost-found-shows-acl-mask.md)
- [A hung data server could not be abandoned in a restore](bugs/hung-server-blocks-restore.md)
- [The archive lagged after a failover](bugs/archive-lags-after-failover.md)
- [`lost-found recover` exceeded a directory quota](bugs/recover-exceeds-quota.md)
- [Repeated failovers kept a drain from moving an open file](bugs/failovers-starve-drain.md)
- [`migrate` and `O_NOATIME` reset the age that `purge` uses](bugs/migration-resets-access-time.md)
- [`migrate` stopped at an unreadable directory, and repeated a conversion to `default`](bugs/migration-of-trees.md)
- [`put` ignored the stripe count of its directory](bugs/put-ignores-stripe-count.md)
- [Erasure coding could be enabled by accident](bugs/erasure-coding-switch.md)
- [A new file lost a set-group-ID bit that Linux keeps](bugs/set-group-id-of-new-file.md)

## Superseded decisions

| Entry | What no longer holds | See |
| --- | --- | --- |
| [send-window](send-window.md), [write-reservations](write-reservations.md) | Their limits on the bytes in flight; CUBIC and RESERVE remain | [flow-control](flow-control.md) |
| [receive-window](receive-window.md) | The rejection of a receive window; one with a longer target delay is in use | [flow-control](flow-control.md) |
| [preload-delegations](preload-delegations.md) | All of it; the library is removed | [write-ring](write-ring.md) |
| [write-ring](write-ring.md) | The rejection of a preload library | [interception](interception.md) |
| [failure-stall](failure-stall.md) | The spare servers, and one stripe per server | [placement-rings](placement-rings.md) |
| [metadata-size](metadata-size.md), [replica-index](replica-index.md) | The limit of 1 GiB, and the index of empty stripes | [placement-rings](placement-rings.md) |
| [metadata-restore](metadata-restore.md), and the bug entries on restores | The merge of replicas while clients run, with its marks and permission records; the restore number remains | [restore-decides-once](restore-decides-once.md) |
| [incomplete-mark](incomplete-mark.md), and the bug entries on ompio, notices and rewrites | The 128 ranges, the write notices, the inference of rewrites and the inspection of stacks | [two-loss-states](two-loss-states.md) |
| [repair-planning](repair-planning.md) | The scan of all files | [replica-index](replica-index.md) |
| [write-ordering](write-ordering.md) | The wait on every call, for regular patterns | [stamp-leases](stamp-leases.md) |
| [writable-handle-reads](writable-handle-reads.md) | The commit before a read by a file's only writer | [own-writes](own-writes.md) |
| [fuse-mount](fuse-mount.md) | The copies of mapped pages, and the cached attributes of directories | [fuse-mappings](fuse-mappings.md), [fuse-names](fuse-names.md) |
| [fuse-names](fuse-names.md) | The added round trip for current directory attributes | [path-prefetch](path-prefetch.md) |
| [journaled-layouts](journaled-layouts.md), [small-operations](small-operations.md) | The journal record of a read-only open | [soft-layouts](soft-layouts.md) |
| [view-leases](view-leases.md) | The holders that a new term inherits | [soft-layouts](soft-layouts.md) |
| [path-prefetch](path-prefetch.md) | The rejection of leases on directories | [directory-leases](directory-leases.md) |
| [directory-leases](directory-leases.md) | The 100 ms, the versions, and the rejection of listing leases and kernel timeouts | [cache-leases](cache-leases.md) |
| [performance-0.1](performance-0.1.md) | The figures, which are those of release 0.1.0 | [docs/performance.md](../docs/performance.md) |
