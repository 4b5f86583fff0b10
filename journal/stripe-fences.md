# A placement change fences only its stripes

## Problem

With 4,000 mounts, a checkpoint of 20 s had 12 verdicts of slowness ([time-table.md](time-table.md)). Each started an epoch of all four files, so all 200 servers refused every WRITE that was on its way,
and every holder sent LAYOUTGET: 25 to 39% more traffic, and 90,000 requests in place of 6,000. The moved replicas were 0.3% of all.

## What the fence is for

A commit does not need it: `changed_epoch` makes the client confirm its batches on the new replicas. The fence protects batches that a client has freed and not yet committed. Without it, a client with the
old placement could get both old mirrors' acknowledgements after the copy has ended, and the new replica would count as a mirror without that batch. That concerns only the changed stripe.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Which requests | All | Not built. A refused READ or CONFIRM costs one small message, and truncates and soft layouts rely on the present rule. |
| | Only WRITEs (chosen) | |
| How a server learns the stripes | From its FileUpdate and the copy request | A server that has left the stripe and restarts knows neither. The model's `JOURNALED_STRIPE_FENCE` shows a freed batch that no mirror has. |
| | The journaled fence lists them, and still goes to all servers (chosen) | No new delivery path. It must not count as the fence of released ranges. |
| A stripe that only loses a replica | No fence | Not built. It is safe, but a late WRITE would recreate the removed replica. For the same reason, a ticket of an earlier epoch never creates one. |
| How clients learn | A delta | Not built. Replica states change within an epoch, so a base would be ambiguous, and the compact placement already lists only the moved stripes. |
| | The notice carries the layout (chosen) | One message in place of three. Queued holders get only the latest epoch. |

Merges keep the fence of the whole file.

## Results

`stripe_fence_test.cpp` kills one of 40 simulated servers under 32 writers. WRITEs are refused on 7 of 160 stripes, all of which moved, and no client sends LAYOUTGET.

Real processes, old and new side by side on a busy machine, every byte verified. The new program also had the rule for the tail of [slow-servers.md](slow-servers.md), which gave no verdict.

```sh
tools/link_limited_stall.py --servers 50 --link-mib-s 2 --seconds 12 --clients 400 --event kill --at 0.3
```

| | Stall, s | Received bytes, as a multiple of the checkpoint's, with packet headers |
| --- | --- | --- |
| Old | 13.71, 13.58, 13.49 | 1.073, 1.071, 1.069 |
| New | 13.93, 13.13, 13.02 | 1.055, 1.054, 1.054 |

The simulated stalls with one epoch fell too, together with that rule: from 27.8 to 26.9 s with one link at 69%, and from 26.7 to 26.0 s with a server that pauses.

On 303 machines, four strided checkpoints of 4,000 mounts had 5,000 to 11,000 LAYOUTGETs, and the median server received 668 to 722 MiB of 655. Before, on other machines, it was 90,000 and 913 MiB.

## Left

- A data server now counts each part of a WRITE for the fences, and not each ticket. That cost was not measured.
- A surviving mirror receives the batches in flight of its changed stripe again, although it has them.
- Each epoch still makes every syncing replica of the file run another copy round, which transfers only what is missing.
- A commit still waits for the copy of a stripe that it lists.
