# Review of tests that changed after a failure

## Problem

An author who changes a failing test can remove the failure instead of its cause. Each such change was
compared with the test that it replaced, by a model that wrote none of the product's code. A change passes
if the old expectation was wrong and the new one rejects every defect that the old one rejected.

## Verdicts

| Change | Verdict | Action |
| --- | --- | --- |
| No good copy: stop the servers cleanly, and accept a timeout after a crash | **Loosened.** It hid a real defect, which was fixed later. The crash variant still did not read an undamaged range, `get` or scrub | One test, with every assertion for both kinds of shutdown |
| Restore: any version of each stripe unit, in place of the newest | **Loosened in part.** The manual allows the loss of the last second's commits, so the old test was wrong. But the new one accepted the oldest bytes although a mirror held the newest | The newest bytes are required once `fsck` passes, and after a kill that follows the commit by 1 s |
| Bit flips skip the `identity` file | **Loosened.** Right while the file had one copy; it has had two since | One flip per injection reaches it again |
| The crash scan ignores etcd's rollback panic | **Too wide.** It applied to every log of every test, so a member that lost its log for another reason went unreported | Ignored only for a member that the test rolled back in place |
| 50,000 layouts from 200 clients, in place of one | **Loosened.** Closer to a real job, but no test was left in which one client reclaims that many | Both now run |
| Fence checker: a client's recall covers open layouts | **Loosened.** It took as open only the layouts that the server had recalled, so the server defined its own obligation | A layout is open until its client sends the close. This found the defect below |
| Fence checker: a downgraded exclusive ticket | **Too wide.** One downgrade exempted the range for every later ticket of the layout | Only tickets from before the downgrade's reply are exempt |
| Replica checker: a duplicate of a refused commit | Accepted. Some request of the transaction must still list current incarnations before any is answered as applied | |
| Recovery checks repeat the undrain | Accepted. Operator requests are not promised to be exactly-once, and the drain check itself is unchanged | |
| A simulated server that cannot start gets a new disk | Accepted. It needs `kCorrupt` and more than one flipped bit, and the data checks still apply | |
| Compaction race: 64 small commits and a truncate | Accepted. The old workload did not reach the race; the assertions are the same | |
| Replica crash test: always lose power after a failed sync | It avoided a real defect. Its author has since removed the exemption and fixed the defect | |
| fio's mmap engine with one job | The cause is confirmed: on ext4, fio 3.33 with three jobs writes only the first 8 MiB and fails its verification. The concurrency was lost without need | Three concurrent jobs, each on its own file |
| `tar --directory` in place of `--one-top-level` | Accepted. On ext4, GNU tar 1.34 does not prefix the target of a hard link, and links to the file of that name outside the new directory | |
| Client: no good copy fails within 1.1 s, in place of 100 ms | Accepted. The old limit required an `EIO` for data that the mirrors were about to repair. The new one is the two deliberate waits plus the same 100 ms, in simulated time, and the number of requests is now exact | |
| Send window: 5 s of warm-up before the measurement | **Loosened.** Without it, 18,228 batches are sent where more than 19,000 are required | The original test is back |
| The scripted data server answers RESERVE and exempts its whole credit from it | Accepted. The credit test failed because its paused server had never granted an exemption; its assertions are unchanged. But it now bypasses RESERVE | A second test requires the same credit limit and isolation of a server that demands reservations |
| A full server is replaced by an avoided one: all other servers are full, and the check comes 2 s later | Accepted. The workload is stricter, and the test fails when the fix is disabled | |
| `SEEK_END` race: two more observers, by path | Stricter | |
| The power loss test waits for the loop device to detach before it remounts | Accepted. It changes only the emulated disk, after the power cut, and no assertion. The cause of the one `EIO` is inferred, not reproduced | |
| The test of the preload library's background open is replaced by one of commit order | Accepted. The background open was the defect, and is gone. The new test did not check the write that reaches the threshold, which a commit at the grant alone would miss | It now does |
| The version 1 fixture is regenerated | Accepted only because no version has been released. The test is unchanged | |
| Commits of every stripe: a total of two replicas per stripe, in place of two on each server | **Loosened.** Spare servers made the old assertion wrong, but the new one took the stripe count from the placement under test | At most two on each server, and at most two servers unused |
| `move_delay` of 60 s, with the MPI fault test unchanged | **Loosened** by the new default: its drain would wait until the job had closed the file | The test sets 100 ms |
| The histories, the drain test and the random simulations shorten `move_delay` | Accepted. It keeps moves under writers in those tests. The history on separate machines uses the default | |
| A truncating open with a lost reply succeeds, in place of `EIO` | Accepted. It still requires that the other client's bytes survive, and now also that the handle works | |
| Placement: fewer stripes than servers, at 200 servers | Accepted. The count is still exact, and the loads still equal | |
| The TCP tests prioritize servers | Accepted. No assertion changed, and the copies between data servers in the cluster tests use the other path | |
| The store and checkpoint fixtures move to their own files | Accepted. The sizes, rates, seed and limits are the same | |

The sanitizer builds run 15 seeds per core in place of 125, and the journal's snapshot test waits for a
standby. Neither weakens an assertion.

## What the stricter tests found

`recall --client` returned success for a client whose eviction fence was still in flight, because the
client no longer had any layout. A data server then accepted a WRITE under its ticket 15 ms later, against
P2. One of 1,500 seeds showed it. The recall now waits for that fence.

Four long histories at once, on a real disk, found two defects that three earlier ones on tmpfs had not.
Neither test was changed.

- The checker reported a saved write as missing. The write was intact after its `fsync`; the checker had
  inferred an earlier commit, because others had read two later writes of the same descriptor. The first
  write had gone through FUSE, and the later ones through the preload library's own handle, in another
  transaction. The checker is right to require one order of commits for a descriptor. A history on
  thirteen machines showed the same defect three times. After the fix, both kinds of history passed.
- `open` on a mount returned `ESTALE`. Two renames replaced the name while a failover stretched the call
  to 2 s. [fuse-mount.md](fuse-mount.md) has the fix.

A later history with 80 metadata server faults violated no rule, but its final `fsck` found two replicas of
a deleted file, 20 s after the last fault. Deletions that a metadata server has yet to send are not
journaled, so a failover loses them. A data server listed its files at full speed only when it started, and
afterwards 128 per 10 s: two hours for 100,000 files. The history shows this only if one of its last
failovers hits a deletion. `test_space.py` now forces that case, and found 8 orphans after 8 removals. A
data server now sends all its file ids after each registration. Both tests then passed, the history unchanged.
The fix covers deleted files only. By the code, a lost deletion of a moved replica still waits for the slow
listing; that case was not reproduced.

## Checks that could not fail, or hardly

| Check | Fault |
| --- | --- |
| A full server sends writes elsewhere | With 32 MiB beside servers of many GiB, placement leaves the server out. The test now asserts that it holds a replica |
| Histories through preload | They ran with the default threshold of 4 MiB per file, on files that live for 2 s, and nothing showed that FUSE was ever bypassed. The test now waits until the process is a client |
| Checkpoints under concurrent faults | Only the last 1,000 characters of the output were searched, and a list of mismatches follows the flag |
| A write larger than the buffer sends at most one buffer to a paused server | With RESERVE, the client sent it 0 bytes. The test now obtains an exemption first and requires more than 0 |
| A retired server holds up neither memory nor the commit | With RESERVE, timing decided which reply the batches waited for. The test now runs once for RESERVE and once for WRITE, and asserts which |
| Power loss on every data server, as a check of log reuse | Its disks have 1 GiB, and reuse needs 16 GiB free. `test_log_reuse.py` uses sparse images of 20 GiB, and counts a round only if new logs have the inode and generation of removed ones: 40 of 46 rounds. With 4 GiB it detects no reuse |

No history checked renames, removals, that a handle stays failed, that a truncate commits and discards
uncommitted writes, or that `fstat` refreshes a descriptor. Each now has a rule.

## Changes after `abdb37c`

Reviewed by a model that wrote none of the product's code, from the differences in `tests` and `spec` and from the names
of the tests that disappeared.

| Change | Verdict | Action |
| --- | --- | --- |
| Slow server: at most 1 MiB of a 4 MiB write, in place of exactly one batch of 16 MiB | **Loosened.** The credit is gone, but the test passed if nothing was sent | Exactly 1 MiB of 16 MiB, and 8 batches at another server |
| The test of a slow server that demands reservations is deleted | **Loosened.** No replacement paused such a server | It is back |
| The tests of the old send window are deleted | **Loosened in part.** The scheduler's tests require a fuller link and a shorter queue, but none required equal shares. The single client on a long path is now tested in two halves, window and scheduler | Equal shares are tested again |
| Histories: a short read on a mount is discarded if the next byte gives `EIO`; marks are accepted if any call has failed | **Loosened.** The old rule was wrong for incomplete files, but the returned bytes went unchecked, and nothing required a mark | The read is checked up to its end; `lost-write` and `false-mark` |
| Stores of two machines into one page fail, where they merged | Accepted. A merge loses a store of a byte's old value. Programs lose a feature, which the changelog states | Histories store under a lock |
| A truncate to the committed size recalls once; a reader sees a commit without a sync; six scenarios of the history checker; the simulator's views | Stricter. The old tests asserted the defects. The upgrade test keeps the old rules, also for new clients | |
| The clock interval may be 31 us wide, in place of 15 us | Accepted. It follows from the drift limit of 1,000 ppm, adopting the worse sample still fails it, and a new test keeps the old limit for a measured rate | |
| Two client tests no longer drop a probe | Accepted. A commit now needs one, and the assertions are the same | |
| Simulator: a read may end at an uncommitted write | Accepted. Only for single, nonempty reads in the seeds with marks. It requires the mark only of handles opened later; the histories require it of all | |
| Simulator: 30% of the triggers wait for a fault point; shrunken limits and compressible data change each seed | Accepted. No check is weaker | |
| Histories: a read of a descriptor's own write is no evidence of a commit | Accepted. The only writer reads its buffers. Reads of other descriptors still count, which a scenario shows | |
| Reservation and write buffer tests use the new window | Accepted. The properties are the same, and the counts exact | |
| Two scenarios write random bytes; unknown format versions are 3; the compaction test stamps with the ticket's expiry | Accepted. Sizes, bounds and assertions are the same | |
| The fake data server waits 10 s for its registration, in place of 1 s | Accepted. It is a fixture's timeout in simulated time, and no assertion changed | |
| Split appends of unidentified callers also use short buffers | Stricter | |
| The tests of the preload library are deleted | Accepted, with the library. Crashes, stops, lost locks, expiry and signals are tested on mounts, and the histories have as many recorders | |
| A pause waits until the process has stopped | Right for servers. In the histories it timed out: a recorder was in the write-back of a mapping on a mount that was already stopped | The pause of a client does not wait, as before |
| Stamp lease scenarios use skewed clients; the space scenarios and the test of unreserved bytes are reorganized | Accepted. The expiry and recall scenarios are stricter, and the others assert the same | |

## Changes from `8cf38de` to `3e88edb`

Reviewed by another model, which wrote none of the product's code and none of these tests. It also reviewed the two changes
to the pause, which the previous reviewer had made. No change is looser than what it replaces.

| Change | Verdict |
| --- | --- |
| A pause waits until the process has stopped (`09332d9`) | Accepted. The pause starts before the test's next call, and no assertion changed. A thread in state D counts as stopped, and cannot return to user space before it stops |
| The histories pause a client without that wait (`c39aff9`) | Accepted. It restores the fault from before `09332d9`, with the same signals, duration and rules. No rule uses the logged time of a pause. Every other pause still waits |
| Compression continues after one slow job, and pauses after 31 | Accepted. The old test required the defect. Its four expectations remain, and two are new: no compression on a fast link before any job, and compression after one slow job |
| The fixture generator searches the logs for incompressible bytes, in place of text | Accepted. Compression hid the text. The wait for their absence would pass if the search could never match, but the same search must match for the uncommitted write. The version 1 fixture is unchanged, and version 2 has the same test |
| A fifth of the simulated runs with arbitrary faults get small disks | Accepted. No check changed, and the choice draws no random number, so the other seeds are the same. The disks grow before the final checks, so recovery on a full cluster is left to the scenarios and the history with full disks |
| The io_uring test restarts its servers through the fixture | Accepted. The command, the filter and the assertions are the same |
| New tests of `mount.leasefs`, etcd's flag, the requests of a create and small READ replies | Additions. The flag test uses a mock, so it does not show that etcd 3.6 accepts the flag |
| `spec/stamps.pml` | Only a comment changed |

## Changes after `fc68881`

Reviewed by a model that wrote none of the product's code, from the differences in `tests`. `spec` did not change.

| Change | Verdict | Action |
| --- | --- | --- |
| The tests of the log recycler are replaced by those of the segment pool | **Loosened.** Four covered behaviour that still exists: group headers within file data, the removal of spares at a start, their age limit, and their removal when space gets low | All four are back |
| The drain test opens each file before it looks for replicas on the drained server | **Loosened.** Its files were empty, so the open moved them, and a drain that skipped every file would have passed | The sampled files have data, and the open is gone |
| The evacuation of format 1 logs ends with a scrub, in place of a read without each server | **Loosened.** A relocation computes new checksums and keeps the ranks, so neither scrub nor `fsck` sees wrong bytes on the mirror that is not read | Both checks run |
| A directory lease scenario waited ten minutes after its failover | It hid that a successor with an earlier wall clock leased nothing | The server was fixed, and the wait is gone |
| Reuse of segments: only the abandoned file must reuse one, and it is larger | Accepted. The other file's replicas are below 4 MiB, and so never take a spare. Faults and checks are the same. The test of moves to a spare went with its mechanism, and one of faults after a release is new | |
| The power loss sweep over a compaction restores the disk before each attempt | Accepted. Interruptions no longer accumulate there, but they do in a new test with 400 of them and no mirror | |
| A commit during a compaction: 100 instants in place of one, and 4 MiB in place of 10 | Stricter | |
| A load takes 9 disk operations in place of 6; an emptied server may keep 36 KiB in place of 32 | Accepted. Both follow from the further files, and are as tight as before. A replay of the 200 entries would still fail the first | |
| Four tests of the store use other sizes | Accepted. The assertions are the same, and one checks that the manifest still exceeds a block | |
| The manifest fuzzer accepts a round trip that is refused | Accepted. Only forged input has two payloads at one position, and the property test requires the round trip of every real index | |
| Placement: rounds in place of spare servers; unordered pairs of 9 servers; 17 servers and 2 files | Accepted. The counts are exact for the new design. Which mirror comes first is no longer required to vary. Two repair tests keep their old stripe count, and a new one has the default | |
| The replica index omits unwritten stripes; the closed file of a drain test has data | Accepted. A new test covers such stripes. On a real cluster, files and open handles also survived the drain and removal of all their servers | |
| The metadata fills with extended attributes, up to a quarter of the quota in place of an eighth | Accepted. Empty stripes take no space, and the documented limit has changed | |
| The retired server is paused at 700 ms in place of 500 ms | Accepted. The pause coincided with the setup's batches, so the test's own precondition failed. The limit of 200 ms and the assertions are the same | |
| A stamp lease scenario commits before its last measurement | Accepted. The limit is the same, and no longer includes the drift since a random probe | |
| A path takes one request: its file has 2 MiB | Accepted. A leased file takes none, which a new test checks | |
| The kernel's cached size is true throughout parallel writes | Stricter | |
| `sendfile` may stop at a lost byte and fail at the next call | Accepted. The error is still required, and the bytes are now checked | |
| Tests of shared mappings are skipped before Linux 6.6 | Accepted. Such kernels refuse them, which a new test checks; on later ones nothing changes | |
| Simulator: two of seven seeds have several disks, and a disk with a corrupt identity is replaced | Accepted. No check is weaker, and a server with one disk had the same replacement | |
| Histories: the recorder no longer stats the mount point before each call | Stricter. The reviewer's own change: that round trip lay within each logged call, and hid every answer that was stale for less | |
