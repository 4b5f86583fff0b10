# Review of `leasefs migrate`

A model that did not write the code read its first commit, for ways to lose data or return a wrong answer. Nothing was run. The author got these findings.

| Finding | Sequence |
| --- | --- |
| Refuted: a restore deletes the only form of a file | For a backup between the last pass and the switch, the nameless target seemed to match its replicas and be deleted. But the restore first ends all leases, so those replicas are `unknown` in lost+found. |
| A restore can show old content unmarked | A server with all stripes of the old form is down at the switch, and the file is written afterwards. For an earlier backup, that form matches. The new one is in lost+found as `unknown`. The author documents that. |

No defect was found in these:

- Bytes that are newer than their listed stamps. The stripe's version has then changed, so the next pass lists and copies them again.
- Merges of adjacent extents in the target's batches, which need equal stamps.
- A truncate or a second migration during the copy, and readers that hold a ticket for the old storage.

Space grants, quotas and the command's options were not examined.
