# Charging quotas with what the data servers hold

## Problem

The client both kept to its quota grant and reported what it had written. One that spoke the protocol itself could commit 64 KiB under a limit of 4 KiB, report
them as holes or beyond the size, or never commit.

## Options

Only the last was built; the others were judged from the code.

| Option | Verdict |
| --- | --- |
| A byte budget in each ticket | Exact, but needs a budget per stripe, its redistribution among 200 servers, and its recovery after a restart |
| Signed receipts in each commit | A MAC per write and 800 receipts per commit. Misses uncommitted bytes. |
| The replica sizes of the heartbeats | They include garbage and exclude what compression saves, so they would charge ordinary overwrites. They cover only changed stripes, so a client could hide each stripe in another session. |
| Refusing a commit above its grant | It would lose returned writes of an ordinary client whenever the bookkeeping is wrong |
| The metadata server measures changed files (chosen) | Nothing is added to a write or commit, and a false alarm loses nothing |

## Design

- A data server builds its index lazily, and the strided checkpoints are bound by the processor. So the first measurement is an upper bound from the queued
  batches. Only a sum above the charge asks for exact counts, which a file without overwrites never needs.
- The charge is only ever raised. A truncate changes the epoch, and the audit then starts again.
- A modified client asks for no quota grant, so the grant at which it is stopped is the writable segment. An ordinary client's grants never pass a limit, which
  makes growth past one the evidence. The exception is a limit that is set or lowered under an open layout, so those layouts have two minutes.
- The reaction is a recall, not a revocation. If an ordinary client is taken for a modified one, as after the rename of a file with uncommitted writes into
  an almost full quota, it commits, and only its overwrites get `EDQUOT` while the quota is exceeded.

## Limits

The overshoot is bounded by time, not by bytes: up to three audits and a lease for each file, and again after a failover. A client that truncates a file continuously
delays its audit for as long. An audit loads the index of every stripe of the file. Its cost during a checkpoint at full scale has not been measured.

## A write that fitted got EDQUOT

`test_random_calls_near_a_quota_match_a_model` failed in about one run of three. Two mounts that commit in another order than they wrote leave a temporary hole. That
made `update_file` remove the file's layouts from the running commit round, so their unused grants counted as written. And a write was refused at once if its own layout had no uncommitted
bytes, although another layout's commit would have filled the hole.

## Known issues and tests

| Row's test | Became |
| --- | --- |
| `test_modified_client_cannot_pass_a_byte_limit` | Specified: it is charged, and stopped at its next grant. `test_modified_clients.py` replaces the test, which demanded that the first commit fail. |
| `test_random_calls_near_a_quota_match_a_model` | Fixed; its mark is removed |
