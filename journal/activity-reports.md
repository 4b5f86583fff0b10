# Rates and latency by job, user and machine

## Problem

`top` and the metrics showed the load of each server, and nothing showed whose it was. The accounting must add no request to a
checkpoint of 4,000 mounts, and must not read `/proc` for each call.

## Where to count

| Option | Verdict |
| --- | --- |
| Servers count, from a label in each request or ticket | Not built. One job's figures would be spread over 200 data servers, and count compressed bytes of each mirror. A buffered `write` and its wait for space never reach a server. |
| Each mount serves its own metrics | Not built: 4,000 scrape targets, and none for library clients. |
| Clients count, and add the sums to RENEW and DISCONNECT | Chosen. It measures what the application waits for. |

A report holds differences, so a client keeps nothing about a job that has ended. Its sequence number makes a resent RENEW count once.
`top` does not subtract totals: reports arrive every 2.5 s, so samples of 1 s would alternate between 0 and 2.5 times the rate. The
server sums each client's latest report, divided by that report's interval.

## Finding the job

The mount reads `SLURM_JOB_ID` from `/proc/TID/environ`, at most twice per second and thread. Three details:

- A launcher calls `chdir` between `fork` and `exec`, with its own environment. A plain cache would keep that result for the
  program's first `open`, and so for all its writes. So the first open reads again.
- The read needs the lock of the caller's address space, which a thread holds while its `munmap` waits for the mount. So only LOOKUP, OPEN and
  CREATE read; other requests use the cached value.
- Reads and writes use the label of their handle, so they touch neither `/proc` nor the cache.

The job's cgroup would need no such lock, but its name depends on Slurm's configuration, and other schedulers could not set it.

## Bounding the series

4,000 machines would make 40,000 series. Giving labels to the first 100 would leave the one machine that overloads the cluster in a
remainder. So each scrape exports the 100 rows with the most recent time in calls, and an exported row counts double, so that equal
rows do not replace each other. The series are updated at the scrape; a RENEW only adds to three hash tables.

The label is `job_id`, because Prometheus sets `job` itself.

## Cost

Shares of `perf` samples, from one run each on a loaded machine. No run with 4,000 mounts compared it with the earlier code.

| Load | Cost |
| --- | --- |
| 4,000 library clients, three checkpoints of 512 MiB | About 0.9% of the active metadata server's CPU time, for parsing and adding the reports |
| 100,000 writes of 4 KiB through a mount | 0.07% of the daemon's CPU time for the recorder; all its clock readings together take 0.8% |
| 20,000 such writes by a new process | The daemon calls `openat` 6 times, for all purposes |
