# Fences of single stripes

A model that did not write the change read commit c42a64d0 for ways to lose data or return a wrong answer. It ran nothing, and found none.

| Question | Answer |
| --- | --- |
| Can a WRITE of an old epoch reach a source after its copy has started? | No. OPENCOPY fences and drains that stripe itself. A commit also needs CONFIRM for acknowledgements below the stripe's `changed_epoch`. |
| Does anything take a higher epoch for a fence of the whole file? | No. Recalls, truncates and merges write their own, and a fence of stripes leaves the released ranges recorded. |
| Does a restarted server forget the stripes? | No. They are in the journaled fence, which it gets again. |
| Can a late notice undo a recall? | No. It passes the same comparison of `(term, seqid)` as a reply, and has no view lease. |

**Lead.** Running writes are now counted per part and not per ticket, with two map updates under the logic lock. That reverses a part of the last step in
[data-server-scaling](../data-server-scaling.md), so batches of 4 kB should be measured again.
