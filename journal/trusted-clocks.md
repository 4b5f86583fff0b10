# Trusted clocks, and stamps after a restart of all servers

## Checks that a physical machine does not need

A stopped clock shows only in a message, so each cached read probed the metadata server, and each READ and WRITE waited for a
[clock query](bugs/stopped-clocks.md). Only a paused virtual machine or a suspend stops a clock.

| Option | Verdict |
| --- | --- |
| Delete the checks | P2 and P3 would fail in virtual machines |
| One probe per interval | The same, for the length of the interval |
| Skip them where the clock cannot stop | Chosen. `auto` needs an x86 processor without the hypervisor bit; other processors count as unknown. |

A data server also needs the metadata server's clock to be trusted: a probe of a stopped, deposed server sets its interval back. A client does not,
because it measures its leases on its own clock.

`CLOCK_MONOTONIC_RAW` stops in a suspend, and NTP slews `CLOCK_BOOTTIME`, by up to 8% with chrony. The local clock is now the first plus the suspended time,
`CLOCK_BOOTTIME` - `CLOCK_MONOTONIC`, which is read once per tick of the coarse wall clock. No real suspend was tried.

Medians in microseconds, on a mount with 4 data servers on loopback. Three alternating runs in a virtual machine, at a load of 110 to 125 on 32 cores:

| Call | `trust_clock = false` | `true` |
| --- | --- | --- |
| Sequential read of 4 KiB | 148, 152, 408 | 45, 32, 42 |
| Append of 100 bytes | 159, 122, 359 | 36, 26, 37 |
| Random read of 4 KiB | 2062, 2064, 1978 | 1859, 1303, 954 |

## Stamps of a term that no running server has seen

Such stamps committed with a warning, and an earlier write could win. Failing them all had failed 21 of 757 simulated seeds without any clock fault.

| Option | Verdict |
| --- | --- |
| Other clients as witnesses | The other writer may have exited, and a per-user key could fail other users' writes |
| Each data server stores its interval | It widens with its age, so 200 servers would write every few seconds |
| The journal stores the offset from the leader's own clock | Chosen: exact, and written once per term. A boot id and the host name say who may use it. |
| The journal stores the offset from the wall clock | Chosen for a rebooted or dead leader, with a tolerance of 100 ms. It is rewritten after 10 ms of drift. |
| The kernel's `maxerror` as that tolerance | Not built: it grows by 0.5 ms per second between NTP updates, and is 16 s just after a boot |

A wall clock can only confirm. If it is wrong, the commit fails; it hides a stop only if it is wrong by the same amount.

## A deposed metadata server as the clock source

Its answer now always waits for a journal write, unless the cluster has one data server. The probe forces that write, where it had waited up to 200 ms
for the next heartbeat entry. Data servers ask only while four peers are silent, and each has one such probe at a time.

## Known issues

| Test of the README row | Outcome |
| --- | --- |
| `test_write_after_a_clock_stop_and_a_restart_of_the_standbys_too_wins_or_fails` | Fixed |
| `test_deposed_metadata_server_validates_no_expired_ticket` | Fixed |
| `test_data_server_without_a_peer_clock_refuses_an_expired_ticket` | With peers of an earlier release: fixed, they are refused. With a peer whose clock stopped too: still open, and a [stated limit](../docs/reference/limits.md#clocks). Both clocks and all messages equal those of a failover, in which I/O must continue. |
| Small reads on saturated links | Remains only without trusted clocks |

## Tests

| Test | Change and reason |
| --- | --- |
| The first two rows' tests | No longer expected failures |
| The third row's test | Its `stopped` case keeps its timing, and is now a strict expected failure. A first version made it pass by waiting one more lease; that check is now a test of its own. Its case with an earlier release is deleted. |
| The tests with a stoppable clock | They set `trust_clock = false`, so that they also hold on physical machines |
| `ReadsOfAFileWithoutWritersNeedNoMetadataServer` | Restored, with a trusted clock. The manual had promised it for every client, which was false. |
| `ScriptedMetadataServer` | It answers READCLOCKS. The client tests had passed as a cluster of an earlier release, whose stamps stayed unverified. |
