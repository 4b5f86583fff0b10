# One abort record for many layouts

## Problem

The MDS does not know which stripes a lost layout wrote, so each abort added a record to every stripe.
Killing a job with 42,000 writable layouts on 200 data servers took the MDS from 64 to 694 MiB and held
its runtime for 0.47 s. With 350,000 layouts the expiry outlasted the leader lease, its records were
never stored, and each successor repeated it: 18 terms in 3 minutes.

## Options

1. Pace the expiry. Memory stays bounded only if 40 million records (200,000 layouts x 200 stripes)
   drain first, so leases and locks would end many seconds late. Mass revocation would need the same.
2. Stream one "client expired" record per server. It is not ordered with the stripe's commits, and it
   does not cover revocation or an aborting close.
3. Let a record name a range of layout ids, and delay it until the aborts of a file stop arriving.

Option 3 was built. It is safe because an abort record only frees space: the layout is removed at once,
so nothing can commit its batches. A range stops at each layout that the file still has, readers too,
since data servers refuse the tickets of aborted layouts. A killed job costs one or two records per
stripe. Survivors that alternate with dead layouts defeat the ranges; then the flush rate is bounded.

The expiry check also removes at most 20,000 layouts per 100 ms and logs one line per client.

## Result

In the simulator, with two real metadata servers, 200 scripted data servers and 4,000 clients that hold
200,000 writable layouts on 50 files and all stop: one abort record per stripe, resident memory from 198
to 199 MiB (the whole process), and a longest event of 70 ms of CPU time. The two changes were not
measured separately.
