# Where the time of the main job goes

## The question for separate machines

On 32 cores, 4,000 clients and 200 servers share their processors and have no links, so such a run cannot tell which machine limits the
real job. With 4,000 mounts and 200 servers on separate machines: which resource is full in each phase, for each pattern, and who finishes
last? And what changes at the full 2 TB, which has never run?

## Method

303 virtual machines: 3 with four cores for the metadata servers and etcd, 200 data servers in 10 racks with one core and 400 Mbit/s, and 100 clients
with two cores and 40 mounts each. That is the full number of clients and servers, but not of machines, and the links are far slower than the lab's.
The network is a tunnel in user space on the same cores, and the hosts take away up to 60% of a machine's time ("stolen"). Default settings, so clocks
are not trusted. `leasefs bench checkpoint --mount` wrote incompressible data into four files with two mirrors, and read every byte back.
`tools/record_machine.py` sampled each machine four times a second, and `tools/time_table.py` made the tables. Each case ran once.

**The limit** is the time that the data servers' links need: twice the size, divided by 200 links of 50 MB/s. Disks were 5% busy. The clients' links
are not capped. A machine counts as on the link, computing or on disk in each half second in which 85% of that resource was used, and otherwise as waiting.
Stolen time counts as computing.

## 2 TB at commit 6dcdf17

4,000 mounts write strided records of 47,008 bytes, beside 25 readers, whose p99 was 505 ms.

The stall is 771.9 s, 1.93 times the 400.1 s that the links of 200 data servers need. Verified: True.

| Machines finished, s | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Create | 0.0 | 0.0 | 0.0 | 0.0 |
| Open | 2.9 | 3.4 | 6.3 | 2.8 |
| Write calls | 612.6 | 628.4 | 771.5 | 143.2 |
| Data servers received | 620.8 | 623.6 | 665.9 | 42.3 |
| Sync and close | 667.0 | 668.7 | 771.7 | 103.0 |
| Header and rename | 771.9 | 771.9 | 771.9 | 0.0 |

| Up to the 90% | on the link | computing | on disk | waiting | Mean use of link, cores, disk | Cores by program | Packets/s | Retransmissions/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Clients | 0% | 11% | 0% | 89% | 0%, 50%, 0% | mount 16%, stolen 11%, tunnel 10%, host agent 8% | 4,490 | 12 |
| Data servers | 58% | 5% | 0% | 37% | 64%, 50%, 5% | tunnel 17%, data-server 12%, host agent 9%, stolen 8% | 2,372 | 1 |
| Metadata server | 0% | 2% | 0% | 98% | 0%, 62%, 4% | metadata-server 21%, tunnel 14%, host agent 12%, etcd 5%, stolen 5% | 48,650 | 592 |

The mean rank spent 1.5 s in open, 455.4 s in write, 147.1 s in close.

| Request | Count | Median, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| open call |  | 305.32 | 1,197.07 |
| write call |  | 0.06 | 369.83 |
| close call |  | 7.34 | 204,891.11 |
| data_write, in the server | 53,601,999 | up to 10 | up to 100 |
| GetSpace, in the server | 3,635,510 | up to 10 | up to 100 |
| Renew, in the server | 1,408,315 | up to 3 | up to 100 |
| LeaseStamps, in the server | 355,888 | up to 0.1 | up to 1 |
| LayoutGet, in the server | 345,903 | up to 10 | up to 100 |
| data_read, in the server | 322,998 | up to 5 | up to 100 |
| LayoutCommit, in the server | 115,735 | up to 1000 | up to 3000 |
| StatPath, in the server | 16,861 | up to 30 | up to 100 |
| Open, in the server | 16,001 | up to 100 | up to 1000 |

| Last machines | Finished, s | Traffic, MiB | CPU-s per GB | Stolen | Mean use of link, cores, disk |
| --- | --- | --- | --- | --- | --- |
| median client | 667.2 | 39,586 | 12.1 | 22% | 0%, 59%, 0% |
| client-69 | 678.2 | 39,295 | 13.2 | 45% | 0%, 85%, 0% |
| client-11 | 681.1 | 39,625 | 23.4 | 18% | 0%, 89%, 0% |
| client-26 | 771.7 | 40,989 | 23.7 | 28% | 0%, 94%, 0% |
| median data server | 620.8 | 24,068 | 10.1 | 10% | 67%, 51%, 5% |
| data-97 | 627.3 | 21,597 | 16.5 | 14% | 70%, 74%, 7% |
| data-114 | 628.6 | 21,097 | 12.9 | 14% | 68%, 59%, 7% |
| data-183 | 665.9 | 22,087 | 12.2 | 48% | 69%, 91%, 15% |

The median data server's link, by time:

| Seconds | 0 to 30 | To 330 | To 390 | To 510 | To 630 | To 690 | To 772 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Share in use | 87% | 94 to 99% | 80 to 90% | 29 to 52% | 4 to 27% | 2 to 6% | 1% |

**The links are full for the first four fifths of the bytes. The last fifth takes as long as those.** The 90% mark hides that, because every client writes to
every server, so one slow server delays all clients alike.

| What they waited for | Evidence |
| --- | --- |
| One slower data server, until 666 s | `data-183` had 48% of its core stolen and received at 69% of its link, from the start to the end. It was never relieved. All 2,770 logged waits for space name it. |
| Copies that were not needed | Files left 16 servers as "far slower than the others". Of six that were examined, four had filled their links until a few seconds before. Each departure copied all that the server had received, and commits waited for it: 12,000 logged waits, and a median LayoutCommit above 0.3 s. The servers received 1.08 times the checkpoint. |
| One slower client machine, until 772 s | `client-26` used twice the CPU time per byte and had 28% stolen. The tickets of its mounts expired 8 times, which lost no write. |

The disks were 85% full at the end, which shortened the space grants: 3.6 million requests for space. An emptier cluster was not measured.

## Smaller checkpoints at commit 6dcdf17

Times are in seconds, as half of the machines / 90% / the last.

| Mounts × ranks, pattern, size | Stall | Limit | Opened | Data servers received | Closed | Data servers: link, computing, waiting | Clients computing | WRITEs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 × 1, segmented, 64 GiB | 26.0; 20.3 without readers | 13.7 | 1.7 / 1.9 / 2.7 | 15.2 / 17.0 / 25.9 | 24.7 / 25.7 / 25.9 | 47%, 4%, 49% | 5% | 0.16 million |
| Strided, 64 GiB | 27.8 | 13.7 | 2.8 / 3.2 / 4.0 | 17.4 / 20.5 / 27.6 | 27.3 / 27.7 / 27.7 | 37%, 15%, 47% | 24% | 2.8 million |
| Grid, 32 GiB | 36.2 | 6.9 | 2.3 / 2.7 / 4.9 | 20.3 / 21.9 / 29.3 | 28.9 / 29.4 / 36.1 | 0%, 43%, 57% | 53% | 4.2 million |
| 4 KiB to each file | 3.1 | 0.01 | 2.1 / 2.3 / 2.8 | | 2.3 / 2.5 / 3.0 | 0%, 0%, 100% | 2% | 0.03 million |
| 100 × 128, segmented, 64 GiB | 22.2 | 13.7 | 2.5 / 3.7 / 5.7 | 19.9 / 20.3 / 20.9 | 19.3 / 20.5 / 22.1 | 42%, 3%, 55% | 7% | 0.26 million |
| Strided, 64 GiB | 31.6 | 13.7 | 1.8 / 2.0 / 3.2 | 24.8 / 25.4 / 27.5 | 22.7 / 24.4 / 31.5 | 31%, 7%, 62% | 18% | 3.1 million |
| Grid, 32 GiB | 41.6 | 6.9 | 2.3 / 3.7 / 5.2 | 32.7 / 33.5 / 34.2 | 27.4 / 35.0 / 41.4 | 0%, 30%, 70% | 20% | 7.5 million |

With 4,000 mounts, the last three data servers had 37 to 61% of their core stolen, and the same bytes as the others. With 128 ranks, the machines mostly waited:
the grid sent the metadata server 211,000 commits, 190,000 requests for stamps and 179,000 for space.

## What follows

| Finding | Change |
| --- | --- |
| The tail: a server that is somewhat slower keeps its whole share, while a brief pause moves gigabytes | Move work by what the slowness has cost, and only as much as is needed |
| Waiting: each descriptor coordinates by itself, and opens take two seconds with idle links | One writer per mount and file; fewer requests |
| Busy: small WRITEs cost the data servers two to five times the CPU time per byte, and rows fill the clients' cores | Combined frames; staging buffers; interception |
| The limit itself | Erasure coding sends 1.25 bytes in place of 2 |

## The question after those changes

The shared writer, the staging buffers, combined frames, interception and erasure coding were each measured on one machine. Do they shorten the stall where
packets and processors are scarce, and does anything fail with 4,000 mounts that holds with 200?

At commit 052b07a, on 303 other machines of the same kind, one run each. The two sets of machines differ, so small differences mean nothing. Every finished run verified.

| Mounts × ranks, pattern, size | Stall | At 6dcdf17 | Limit | Opened | Data servers received | Closed | Data servers: link, computing, waiting | Clients computing | WRITEs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 × 1, segmented, 64 GiB | 24.6; 17.7 without readers | 26.0; 20.3 | 13.7 | 1.6 / 1.7 / 1.9 | 14.5 / 15.2 / 24.3 | 22.9 / 24.4 / 24.5 | 53%, 2%, 45% | 2% | 0.17 million |
| Strided, 64 GiB | 23.6 | 27.8 | 13.7 | 1.1 / 1.7 / 1.9 | 15.8 / 17.7 / 23.0 | 22.9 / 23.1 / 23.4 | 51%, 7%, 42% | 20% | 1.3 million |
| The same with 8+2 | 30.7 | | 8.6 | 2.8 / 3.4 / 9.8 | 16.3 / 17.1 / idle servers | 18.8 / 18.8 / 30.6 | 20%, 42%, 38% | 60% | 2.3 million |
| Grid, 32 GiB | 22.4 | 36.2 | 6.9 | 1.0 / 1.1 / 2.4 | 15.9 / 16.4 / 22.2 | 21.8 / 22.2 / 22.3 | 1%, 47%, 52% | 54% | 2.3 million |
| 4 KiB to each file | 2.0 | 3.1 | 0.01 | 1.5 / 1.7 / 1.9 | | 1.7 / 1.8 / 1.9 | 0%, 0%, 100% | 0% | 0.03 million |
| 100 × 128, segmented, 64 GiB | 21.7 | 22.2 | 13.7 | 1.1 / 2.1 / 3.9 | 20.3 / 20.5 / 21.3 | 19.7 / 21.3 / 21.6 | 44%, 2%, 55% | 2% | 0.20 million |
| Strided, 64 GiB | 22.9 | 31.6 | 13.7 | 0.6 / 0.9 / 1.6 | 16.5 / 17.0 / 22.5 | 20.1 / 22.4 / 22.8 | 54%, 1%, 45% | 2% | 0.20 million |
| The same with 8+2 | 23.8 | | 8.6 | 0.6 / 0.8 / 3.6 | 10.7 / 12.3 / 16.6 | 10.0 / 11.0 / 23.7 | 64%, 1%, 35% | 4% | 0.44 million |
| Grid, 32 GiB | 30.2 | 41.6 | 6.9 | 6.6 / 11.9 / 14.0 | 26.1 / 26.5 / idle server | 25.8 / 27.5 / 30.1 | 8%, 1%, 92% | 2% | 0.68 million |
| The same with interception | **Not finished after 130 s** | | 6.9 | | | | | | |

- The median server's link is now 88 to 95% full for segments and strided records of 4,000 mounts. Two or three servers with 40 to 70% stolen set the stall.
- With 8+2, one client machine with 60 to 71% stolen was last in both runs, 12 s after all others.
- **A new failure.** In the grids of 128 ranks nothing was busy except the metadata server's logic thread, which spent 5 to 15 ms on each request for stamps.
  With interception it lost its leader lease. Tests with a few mounts had not shown that. See [staging-buffers](staging-buffers.md).
- With 128 ranks and segments, one slow server fills each mount's send window, so all servers run at its rate and none appears late.

## The question after the rule for slow servers

Does the [new rule](slow-servers.md) shorten the tail of the 2 TB checkpoint among machines whose speeds really vary, and does the grid of 128 ranks now leave the
metadata server idle? Neither shows on one machine.

### 2 TB at commit 5817017

The same job on a third set of machines, one run. The active metadata server's machine had 27% stolen, against 5% in the first run. The readers' p99 was 877 ms.

The stall is 624.2 s, 1.56 times the 400.1 s that the links of 200 data servers need. Verified: True.

| Machines finished, s | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Create | 0.1 | 0.1 | 0.1 | 0.0 |
| Open | 6.8 | 7.5 | 10.4 | 2.9 |
| Write calls | 548.6 | 551.3 | 554.7 | 3.4 |
| Data servers received | 536.6 | 537.9 | 617.2 | 79.3 |
| Sync and close | 622.3 | 623.6 | 623.9 | 0.3 |
| Header and rename | 624.2 | 624.2 | 624.2 | 0.0 |

| Up to the 90% | on the link | computing | on disk | waiting | Mean use of link, cores, disk | Cores by program | Packets/s | Retransmissions/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Clients | 0% | 8% | 0% | 92% | 0%, 51%, 0% | mount 16%, stolen 12%, tunnel 10%, host agent 8% | 4,392 | 19 |
| Data servers | 64% | 6% | 0% | 30% | 72%, 51%, 6% | tunnel 17%, data-server 11%, stolen 10%, host agent 9% | 2,331 | 1 |
| Metadata server | 0% | 19% | 0% | 81% | 0%, 76%, 7% | stolen 27%, metadata-server 21%, tunnel 13%, host agent 11%, etcd 5% | 34,056 | 594 |

The mean rank spent 3.2 s in open, 457.3 s in write, 80.4 s in close.

| Request | Count | Median, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| open call |  | 550.55 | 2,352.51 |
| write call |  | 0.10 | 181.23 |
| close call |  | 1.09 | 126,754.89 |
| data_write, in the server | 13,994,157 | up to 5 | up to 100 |
| Renew, in the server | 1,139,451 | up to 30 | up to 1000 |
| GetSpace, in the server | 709,561 | up to 100 | up to 1000 |
| LayoutGet, in the server | 638,239 | up to 100 | up to 1000 |
| LeaseStamps, in the server | 264,110 | up to 0.1 | up to 1 |
| LayoutCommit, in the server | 197,858 | up to 3000 | up to 3000 |
| data_read, in the server | 140,792 | up to 50 | up to 250 |
| OpenPath, in the server | 16,002 | up to 100 | up to 3000 |
| Open, in the server | 4,939 | up to 100 | up to 300 |

| Last machines | Finished, s | Traffic, MiB | CPU-s per GB | Stolen | Mean use of link, cores, disk |
| --- | --- | --- | --- | --- | --- |
| median client | 622.3 | 41,188 | 11.3 | 16% | 0%, 55%, 0% |
| client-47 | 623.9 | 41,240 | 11.6 | 14% | 0%, 54%, 0% |
| client-87 | 623.9 | 41,366 | 10.6 | 12% | 0%, 49%, 0% |
| client-39 | 623.9 | 41,432 | 14.9 | 8% | 0%, 60%, 0% |
| median data server | 536.6 | 25,733 | 9.2 | 5% | 89%, 52%, 6% |
| data-34 | 554.9 | 23,594 | 9.2 | 34% | 85%, 75%, 11% |
| data-106 | 557.8 | 22,285 | 15.5 | 17% | 83%, 81%, 11% |
| data-177 | 617.2 | 22,873 | 10.2 | 44% | 74%, 84%, 12% |

The median link was at least 89% full for 420 s. The servers received 1.13 times the checkpoint, for 39 verdicts of slowness and four servers that counted as down, with no fault injected.
For the last 60 s all clients waited for `data-177` alone, which had 44% stolen. Why the rule did not relieve it in time was not examined.

### Smaller checkpoints at commit 5817017

| Mounts × ranks, pattern, size | Stall | Opened | Data servers received | Closed | Verdicts | Median server's traffic, of 655 MiB |
| --- | --- | --- | --- | --- | --- | --- |
| 4,000 × 1, segmented, 64 GiB, no readers | 19.5 | 5.6 / 5.9 / 7.6 | 15.6 / 16.2 / 19.0 | 17.9 / 18.8 / 19.1 | 1 | 689 |
| With readers | 28.1 | 3.4 / 3.6 / 5.7 | 19.6 / 20.5 / 22.8 | 21.7 / 22.5 / 27.9 | 12 | **822** |
| Strided, 64 GiB | 36.9 | 14.6 / 15.2 / 15.7 | 26.4 / 28.3 / 31.1 | 28.9 / 29.9 / 36.7 | 12 | **913** |
| 100 × 128, segmented, 64 GiB | 23.6 | 3.3 / 5.3 / 7.8 | 19.0 / 19.9 / 21.3 | 18.1 / 19.1 / 23.4 | 0 | 654 |
| Grid, 32 GiB | 41.0 | 1.0 / 1.4 / 3.9 | 25.8 / 27.4 / 39.2 | 23.4 / 29.5 / 40.4 | 2 | 336 of 328 |
| The same with interception | 44.1 | 3.8 / 4.3 / 5.0 | 35.3 / 35.7 / 43.3 | 34.0 / 38.6 / 43.9 | 0 | 333 of 328 |

**All of these are slower than at 052b07a,** except that the interception now finishes. The metadata machine had 12 to 50% stolen, which explains an unknown part.

Two causes were guessed from these runs: each verdict of slowness repeated all WRITEs in flight, and grids lacked stamp leases.
The first was right. The second was wrong: each rank's `fsync` stopped its whole mount for one commit.

## On one machine

Commits 6dcdf17 and 5817017 alternated three times on an idle virtual machine with 32 cores, with the servers on tmpfs. The host disturbed the third pair, most of all the new commit. Every run verified.

| Workload | 6dcdf17 | 5817017 |
| --- | --- | --- |
| 128 ranks on one mount, 8 servers, MiB/s: segmented | 2,750, 2,761, 2,329 | 2,955, 3,175, 2,444 |
| Strided | 789, 799, 521 | 1,513, 1,575, 1,245; with interception 2,238, 2,385, 1,769 |
| Grid | 252, 239, 175 | 986, 1,075, 889; with interception 1,703, 1,767, 1,424 |
| 4,000 library clients, 200 servers, stall in s: segmented, 8 GiB | 2.93, 2.95, 2.89 | 2.66, 2.33, 4.28 |
| Strided, 4 GiB | 3.56, 3.40, 3.29 | 2.93, 2.84, 4.43 |
| 16 ranks on 4 mounts behind 200 us, grid, MiB/s: write | 502, 492, 413 | 551, 610, 505 |
| Its read, **slower for an unknown reason** | 1,308, 1,367, 1,090 | 1,064, 1,144, 940 |
| Reading the segments of 128 ranks | 3,809, 3,956, 3,301 | 3,410, 3,779, 2,994 |

## The question after fences per stripe

An epoch now repeats only the WRITEs of the stripes that move, ranks share the commit of their `fsync` calls, and mounts ask for space less often. Each was measured in the simulator
or on one machine. Do short checkpoints of 4,000 mounts now send each byte only twice, do grids of 128 ranks fill the links, and what is the gain over the release, 071fcf7, when both alternate on the same
machines? The uneven speeds and the scarce packets that caused these stalls exist only on separate machines.

Commits 03c26e86 (new) and 071fcf7 (old) alternated three times on one set of 303 machines, each time with empty disks and after a checkpoint of 8 GiB that opened the connections. The new commit's benchmark drove both. Every run verified.

| Stall, s | Limit | New | Old |
| --- | --- | --- | --- |
| 4,000 mounts, strided, 64 GiB, 25 readers | 13.7 | 24.7, 28.7, 23.4 | 46.7, 27.9, 25.2 |
| The readers' p99 | | 0.46, 1.43, 0.50 | 1.27, 0.28, 0.30 |
| Stolen from the metadata machine | | 5%, 23%, 9% | 36%, under 2%, under 2% |
| 100 mounts with 128 ranks, grid, 32 GiB | 6.9 | 10.2, 12.6, 11.0 | 61.1, 37.7, 35.3 |
| The first checkpoint of 4,000 mounts, 8 GiB | 1.7 | 8.8, 10.8, 11.7 | 24.0, 9.1, 9.5 |

**The grid is 3.4 times as fast by the medians. The strided checkpoint of 4,000 mounts shows no clear gain, and its readers may have become slower.** The election put the metadata server on different machines,
which matters more there than the commit. It should be fixed to one machine next time.

The other cases ran once. Times are half of the machines / 90% / the last.

| Mounts × ranks, pattern | Stall | Limit | Opened | Data servers received | Closed | Data servers: link, computing, waiting | Clients computing | WRITEs |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 × 1, segmented | 18.7 | 13.7 | 1.9 / 2.2 / 2.2 | 14.6 / 15.5 / 18.5 | 17.5 / 18.2 / 18.6 | 72%, 1%, 27% | 1% | 0.16 million |
| Strided, no readers | 20.8 | 13.7 | 2.9 / 3.3 / 3.5 | 17.0 / 17.9 / 20.4 | 20.4 / 20.6 / 20.6 | 52%, 19%, 29% | 29% | 1.2 million |
| The same with 8+2 | 20.9 | 8.6 | 3.5 / 3.9 / 4.5 | 16.6 / 18.0 / 20.6 | 20.7 / 20.7 / 20.8 | 3%, 53%, 44% | 58% | 1.6 million |
| Grid | 25.1 | 6.9 | 2.0 / 2.3 / 2.5 | 21.7 / 22.0 / 22.8 | 22.5 / 22.7 / 25.0 | 0%, 72%, 28% | 81% | 3.3 million |
| 4 KiB to each file | 2.5 | 0.01 | 2.2 / 2.2 / 2.3 | | 2.3 / 2.3 / 2.4 | 0%, 0%, 100% | 0% | 0.03 million |
| 100 × 128, segmented | 17.1 | 13.7 | 0.4 / 0.5 / 1.0 | 15.5 / 15.8 / 16.7 | 15.1 / 16.8 / 17.0 | 74%, 1%, 25% | 1% | 0.20 million |
| Strided | 18.7 | 13.7 | 0.3 / 0.3 / 0.5 | 14.5 / 14.8 / 18.2 | 15.7 / 18.3 / 18.6 | 71%, 0%, 29% | 1% | 0.17 million |
| The same with 8+2 | 25.7 | 8.6 | 0.3 / 0.4 / 0.6 | 13.4 / 14.2 / 18.1 | 10.4 / 11.7 / 25.6 | 58%, 1%, 42% | 6% | 0.33 million |
| Grid, the third run | 11.0 | 6.9 | 0.4 / 0.4 / 0.6 | 9.1 / 9.7 / 10.2 | 9.5 / 10.2 / 10.9 | 56%, 1%, 43% | 17% | 0.30 million |
| The same with interception | 10.4 | 6.9 | 0.3 / 0.4 / 0.5 | 8.1 / 8.4 / 9.2 | 8.7 / 9.2 / 10.3 | 65%, 1%, 35% | 21% | 0.32 million |

The runs with 8+2 also had the larger batches of shards. A third one, of the grid, wrote mirrors through a mistake in its script. The 2 TB checkpoint did not run.

### The third strided checkpoint of 4,000 mounts

The stall is 23.4 s, 1.71 times the 13.7 s that the links of 200 data servers need. Verified: True.

| Machines finished, s | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Create | 0.0 | 0.0 | 0.0 | 0.0 |
| Open | 3.1 | 3.4 | 4.2 | 0.8 |
| Write calls | 11.6 | 12.3 | 19.8 | 7.5 |
| Data servers received | 18.7 | 20.4 | 23.2 | 2.8 |
| Sync and close | 22.9 | 23.3 | 23.3 | 0.0 |
| Header and rename | 23.4 | 23.4 | 23.4 | 0.0 |

| Up to the 90% | on the link | computing | on disk | waiting | Mean use of link, cores, disk | Cores by program | Packets/s | Retransmissions/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Clients | 0% | 39% | 0% | 61% | 0%, 67%, 0% | mount 23%, tunnel 14%, host agent 12%, stolen 10%, python3 2% | 7,579 | 38 |
| Data servers | 32% | 32% | 0% | 36% | 61%, 69%, 7% | tunnel 23%, stolen 15%, data-server 13%, host agent 13% | 3,750 | 1 |
| Metadata server | 0% | 9% | 0% | 91% | 0%, 75%, 5% | metadata-server 25%, tunnel 18%, host agent 13%, stolen 9%, etcd 5% | 53,964 | 458 |

The mean rank spent 1.7 s in open, 7.5 s in write, 11.6 s in close.

| Request | Count | Median, ms | Slowest 1%, ms |
| --- | --- | --- | --- |
| open call |  | 365.67 | 1,263.99 |
| write call |  | 2.34 | 286.40 |
| close call |  | 1,371.06 | 12,648.39 |
| data_write, in the server | 1,455,910 | up to 20 | up to 100 |
| GetSpace, in the server | 65,851 | up to 0.1 | up to 3 |
| LayoutCommit, in the server | 49,923 | up to 100 | up to 300 |
| Renew, in the server | 45,734 | up to 100 | up to 300 |
| LeaseStamps, in the server | 43,238 | up to 0.1 | up to 300 |
| Heartbeat, in the server | 19,436 | up to 30 | up to 300 |
| OpenPath, in the server | 15,996 | up to 300 | up to 3000 |
| LayoutGet, in the server | 9,918 | up to 100 | up to 300 |
| data_read, in the server | 6,151 | up to 20 | up to 100 |
| GetServers, in the server | 488 | up to 100 | up to 300 |
| StatPath, in the server | 284 | up to 0.1 | up to 30 |

| Last machines | Finished, s | Traffic, MiB | CPU-s per GB | Stolen | Mean use of link, cores, disk |
| --- | --- | --- | --- | --- | --- |
| median client | 22.9 | 1,372 | 17.1 | 7% | 0%, 61%, 0% |
| client-26 | 23.3 | 1,363 | 20.2 | 10% | 0%, 72%, 0% |
| client-95 | 23.3 | 1,347 | 17.9 | 7% | 0%, 61%, 0% |
| client-41 | 23.3 | 1,337 | 18.8 | 12% | 0%, 69%, 0% |
| median data server | 18.7 | 668 | 17.3 | 20% | 75%, 85%, 9% |
| data-101 | 22.0 | 683 | 20.7 | 22% | 64%, 89%, 13% |
| data-122 | 22.4 | 674 | 21.0 | 23% | 63%, 90%, 13% |
| data-153 | 23.2 | 693 | 21.5 | 21% | 62%, 88%, 13% |

## The question for release 0.3

The last comparison with 071fcf7 was decided by the machine on which the metadata server ran, no fault has run on separate machines since the fences per stripe, and 2 TB has not
run since the send window. With the metadata server on one fixed machine: is the strided checkpoint of 4,000 mounts faster than that of 071fcf7, and are its readers slower?
What do a dead or hung data server, a dead rack and a dead metadata server add? And how long do 2 TB take? Only 200 separate links and uneven machines can show these.

Commits d5c1ace9 (new) and 071fcf7 (old) alternated, the old one first, each time with empty disks and with the active metadata server on the same machine. Every run verified.
Later commits added `find`, `purge`, TLS (off by default) and fixes outside the checkpoint's path; they did not run on these machines.

| 4,000 mounts, strided | Limit | New | Old |
| --- | --- | --- | --- |
| Stall of 64 GiB with 25 readers, s | 13.7 | 22.4, 23.6, 25.2 | 31.8, 29.3, 27.5 |
| The longest open | | 6.0, 6.7, 8.7 | 6.0, 9.7, 10.3 |
| The readers' p99 | | 0.51, 0.47, 1.05 | 0.31, 0.56, 0.85 |
| Stall of the first checkpoint, 8 GiB | 1.7 | 7.5, 9.7, 11.9 | 11.9, 16.5, 18.0 |

**The new commit is 1.24 times as fast by the medians, and the ranges no longer overlap.** The runs do not separate the readers' latencies. The gain of
[fewer requests for space](checkpoint-requests.md) by itself was not measured. Both commits opened more slowly in each round; the cause was not recorded.

Each fault ran once, in this order, in a segmented checkpoint of 64 GiB. The failed servers were restarted before the next.

| Fault | At, s | Stall, s |
| --- | --- | --- |
| None | | 17.9 |
| A data server is killed | 8.0 | 18.9 |
| A data server is stopped | 12.3 | 16.2 |
| The 20 data servers of a rack are killed | 7.2 to 8.9 | 19.1 |
| The metadata server is killed | 5.7 | 18.8 |

The stopped server's run is faster than the one without a fault, so the noise is at least 1.7 s. A power loss of all machines last ran at 7fd0f2d, and left the checkpoint intact.

### 2 TB at commit d5c1ace9

One run, beside 25 readers, whose p99 was 241 ms. The earlier runs of 772 s and 624 s had other machines, from which the hosts took more time, so the difference is not all due to the code.

The stall is 525.3 s, 1.31 times the 400.1 s that the links of 200 data servers need. Verified: True.

| Machines finished, s | Half | 90% | Last | Long tail |
| --- | --- | --- | --- | --- |
| Create | 0.1 | 0.1 | 0.1 | 0.0 |
| Open | 3.4 | 4.0 | 5.1 | 1.1 |
| Write calls | 479.6 | 482.0 | 485.4 | 3.4 |
| Data servers received | 466.8 | 468.4 | 520.0 | 51.6 |
| Sync and close | 523.5 | 525.0 | 525.2 | 0.2 |
| Header and rename | 525.3 | 525.3 | 525.3 | 0.0 |

| Up to the 90% | on the link | computing | on disk | waiting | Mean use of link, cores, disk | Cores by program | Packets/s | Retransmissions/s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Clients | 0% | 13% | 0% | 87% | 0%, 53%, 0% | mount 20%, tunnel 11%, host agent 9%, stolen 7% | 4,805 | 10 |
| Data servers | 68% | 3% | 0% | 29% | 78%, 51%, 6% | tunnel 19%, data-server 12%, host agent 10%, stolen 5% | 2,510 | 0 |
| Metadata server | 0% | 0% | 0% | 100% | 0%, 71%, 9% | stolen 23%, metadata-server 20%, tunnel 12%, host agent 11%, etcd 6% | 28,870 | 49 |

The mean rank spent 2.0 s in open, 394.2 s in write, 67.8 s in close.

| Request | Count | In the second before | Median, ms | Slowest 1%, ms |
| --- | --- | --- | --- | --- |
| open call |  |  | 390.43 | 1,779.74 |
| write call |  |  | 0.13 | 231.63 |
| close call |  |  | 1.08 | 124,083.03 |
| data_write, in the server | 16,243,642 | 2,390 | up to 5 | up to 50 |
| Renew, in the server | 957,948 | 2,299 | up to 30 | up to 100 |
| Heartbeat, in the server | 417,211 | 928 | up to 30 | up to 100 |
| LeaseStamps, in the server | 408,263 | 0 | up to 0.1 | up to 1 |
| GetSpace, in the server | 328,882 | 117 | up to 1 | up to 10 |
| data_read, in the server | 240,916 | 1 | up to 20 | up to 100 |
| LayoutGet, in the server | 126,272 | 0 | up to 0.1 | up to 100 |
| LayoutCommit, in the server | 109,052 | 14,029 | up to 1000 | up to 3000 |
| OpenPath, in the server | 15,996 | 0 | up to 300 | up to 3000 |
| GetServers, in the server | 10,395 | 0 | up to 30 | up to 100 |
| StatPath, in the server | 586 | 0 | up to 0.1 | up to 10 |
| Stat, in the server | 485 | 0 | up to 100 | up to 300 |

| Last machines | Finished, s | Traffic, MiB | CPU-s per GB | Stolen | Mean use of link, cores, disk |
| --- | --- | --- | --- | --- | --- |
| median client | 523.5 | 38,618 | 10.9 | 2% | 0%, 44%, 0% |
| client-87 | 525.2 | 38,600 | 9.9 | 3% | 0%, 41%, 0% |
| client-62 | 525.2 | 38,631 | 13.3 | 10% | 0%, 61%, 0% |
| client-78 | 525.2 | 38,603 | 11.1 | 7% | 0%, 50%, 0% |
| median data server | 466.9 | 20,628 | 10.1 | 2% | 91%, 49%, 5% |
| data-151 | 477.0 | 22,735 | 10.5 | 3% | 95%, 56%, 8% |
| data-127 | 493.9 | 20,399 | 15.9 | 14% | 86%, 83%, 11% |
| data-14 | 520.0 | 21,531 | 14.8 | 11% | 84%, 75%, 11% |


Up to the 90%, the median server's link is nearly full. The rule for slow servers gave 22 verdicts, the last after 6 minutes, and the median server's traffic is 8% above its share of the two mirrors.
The last two servers had 11 and 14% of their time stolen. The last had no verdict, and the other only one, after 26 s.

The "repeated commits" of the earlier tables were a mistake of the tool. It counted from one second before the start, when the readers' own checkpoint closes: 14,029 LayoutCommit requests here.

## What stands in the way

| Obstacle | Measurement | Left to try |
| --- | --- | --- |
| A slightly slow server ends a long checkpoint | The last of 200 servers finished 52 s after 90% of them, a tenth of the 2 TB stall | Redirect new writes without a copy, which would pay for small deficits too |
| Two mirrors send each byte twice | The links alone need 400 of the 525 s | Erasure coding, whose limit is 250 s; it is still [refused](../docs/design/erasure-coding.md) |
| With one rank for each mount, small records fill the cores | In 64 GiB of strided records, the median data server used 85% of its core, of which its own process took a fifth. The grid's clients compute for 81% of the time. | Fewer WRITEs: their number ranges from 1.2 to 2.2 million for one workload |
| Opens depend on the metadata machine | 2 to 15 s, with up to 54,000 packets per second there | One request for all files of a mount |
| Slow client machines | With 8+2, one machine with 53% stolen finished 14 s after 90% of the others | Less CPU time per byte; their work cannot move |
| Readers | A p99 of 0.2 to 1.4 s | Measure them on a machine of their own, and with trusted clocks |
