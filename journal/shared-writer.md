# One writer per client and file

## Problem

Each descriptor had its own layout, stamp lease, space grant, batches and commit. A mount with 128 ranks sent 620 to 900 requests per file, and 1,117 under ROMIO.
4,000 such mounts would need about 170 s of the metadata server's thread for one checkpoint. The targets were 2 requests per mount and file with one rank, and 20 with 128.

## Decision

[docs/design/client-writes.md](../docs/design/client-writes.md#shared-layouts) has the rules. `SharedHandle` owns the layout and replaces it after a lost lease, `WriteStream` is one descriptor's state in the
`Writer`, and `RequestSharer` combines identical requests.

| Question | Chosen | Rejected, not built |
| --- | --- | --- |
| Who decides that an open joins a layout | The client offers one, and the metadata server checks it with the caller's permissions | The client alone: it knows neither of a revocation nor of another client's loss. The server alone: its reply could name a layout that the client is closing. |
| Exactly one layout per client and file | No. The append flag, root's set-id bits and the age of the layout are properties that the server journals, so incompatible opens get a second one. | Per-commit flags. They would change the rule for rewrites, which rests on layout ids. So the code that orders two layouts of one client stays. |
| When a `close` commits | It waits while other descriptors write, for at most half of its own time of writing | A fixed delay: too long for a small file, and too short for a checkpoint |
| Two requests for one rank | Not reached: OPENPATH, the commit at FLUSH and the close at RELEASE | A FLUSH cannot know that it is the last. Sending the close with a renewal would let a crash flag a finished checkpoint for 2.5 s, and make its rename flush every mount. One request for the closes of four files would give 2.25. |

## Results

Requests are per mount and file, from the metadata server's metrics, without renewals. Unless MPI is named, each rank opens four files, writes them and closes them.

### The shared layout by itself

An idle machine with 32 cores, 8 data servers on tmpfs, a round trip of 200 us, three alternating runs. This step already combined requests, but its stamp lease did not yet predict each rank.

| One mount, 128 ranks | Requests before | After | Seconds before | After |
| --- | --- | --- | --- | --- |
| 16 MiB | 617, 640, 620 | 96, 84, 103 | 0.29, 0.25, 0.29 | 0.21, 0.41, 0.20 |
| Segmented, 4 GiB | 908, 851, 891 | 133, 116, 125 | 4.69, 4.67, 4.35 | 4.80, 4.36, 4.38 |
| Strided, 2 GiB | 844, 848, 829 | 123, 86, 132 | 2.47, 2.77, 2.31 | 2.74, 2.27, 2.16 |
| Rows, 512 MiB | 857, 875, 837 | 126, 134, 127 | 3.27, 3.17, 2.84 | 2.24, 2.07, 2.22 |
| Rows with `fsync` | 847, 896, 874 | 128, 137, 112 | 3.35, 3.29, 3.09 | 2.37, 2.35, 2.42 |

Commits and closes fell from 256 to between 2 and 3, and with `fsync` from about 300 to between 8 and 13. Only rows became faster. The whole series took 24% less processor time.

### Later steps

These ran on a loaded machine, three times alternately unless one figure is given.

| Step | Measure | Before | After |
| --- | --- | --- | --- |
| The delayed `close` | Commits of 128 simulated ranks that finish 1 ms apart | 54 | 3 |
| OPENPATH | Two mounts with one rank behind 20 ms: requests; seconds | 4.5; 0.59, 0.57, 0.61 | 3.5; 0.51, 0.53, 0.52 |
| Committing the other shared files | The same, seconds | 0.48, 0.67, 0.83 | 0.43, 0.44, 0.43 |
| Waiting for the end of a burst | 128 ranks behind 200 us: requests | 21, 14, 17 | 11, 12, 25 |
| Shared lookups for `O_CREAT` | 32 ranks create one file behind 20 ms, seconds; with a write after the open | 0.83; 0.85 | 0.18; 0.30 |

The gain of the wait for a burst lies within the noise there. It is meant for an idle machine, where three calls arrived per round trip, and was not measured on one.

### All steps, on a loaded machine behind 200 us

| Requests | Before | After |
| --- | --- | --- |
| One rank | 4.6 with two mounts | 3; 3.5 with two mounts |
| 128 ranks | 620 | 23, 15, 13 |
| 128 ranks, rows with `fsync` | 870 | 8, 9, 5 |
| ROMIO, one rank, with the create, two resizes and the rename | 24 | 22 |
| ROMIO, 128 ranks | 1,117 | 66, 88, 68 |
| `ompio`, 128 ranks | 3,638 in 3.8 s | 1,839 in 4.7 s |

Two thirds of ROMIO's requests are three rounds of `statfs` and `lstat` by every rank, which arrive too far apart to share a fast answer. Behind 20 ms each round of 32 ranks took 2 to 5 requests.
`ompio` makes each rank create, lock and remove a file of its own, and resize the shared one under the kernel's inode lock. No two of those requests are alike.

## Limits

- The kernel holds the inode lock during an `fsync`, so that call blocks the file's writes on the machine, and waiting for other ranks is useless. Ranks that reach it at different times cause a commit each.
- A commit holds new write calls until the running ones are buffered. On a mount those have at most 1 MiB; in the library, one thread's long call delays the others.
- Rows of different ranks can take one stamp only where no other client can write between them: under the only-writer status or an exclusive segment. A stamp lease does not exclude other writers.
- `test_shared_lookup_of_a_creating_open_does_not_lower_the_size` is a race: without the comparison of change counts, it failed in one of three runs.

## Wrong guesses

- Sharing only the requests that overlap seemed enough, because a loaded server answers slowly. An idle one still got 40 requests of each kind.
- ROMIO seemed to send one STAT per rank in sequence. That was `mpirun` entering each rank's working directory.
- One open was thought to send one OPENPATH. With `O_CREAT` and an uncached name in the path's first directory it sends two, and the unused one kept the file's reserve for 250 ms after its close. `df` showed that.
- The last user of a layout can be a failed open while a descriptor still waits for its commit. The first draft aborted the layout then; it now closes it in the background.
