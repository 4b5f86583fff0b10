# An upgrade ends with one conversion

## Problem

The journals of formats 3 to 5 omit records that their stripes have, so a replay knows only bounds of a stripe's version.
[The padding](restore-decides-once.md#journals-of-formats-3-to-5) made a replica skip no listed record, and left four gaps:

| Gap | Effect |
| --- | --- |
| A repeated commit was recognized only by a table of 65,536 layouts | [Both mirrors lacked a commit that they had applied](bugs/upgrade-repeats-forgotten-commit.md) |
| Nothing covered the unlisted records after the last listed one | [A late mirror skipped a new truncate](bugs/late-mirror-undoes-truncate.md) |
| Losses were replayed by the rules of format 7 | [Cleared marks returned](bugs/upgrade-revives-loss.md) |
| A standby could save a snapshot in the middle of the replay | It would drop the bounds, so that later trims of the old format cover too much. Found by reading |

## Decision

The first record of format 8 converts the state, in `finish_legacy_replay`. No snapshot precedes it, and a restore applies an empty one.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Exact versions | Not computed | The applier of 0.2.0, about 800 lines. Release 0.3.0 has since written trims that count its padding, so both replays would have to stay, and it cannot help a snapshot of format 7 |
| New records and late mirrors | A last padding raises each version above its upper bound | No new record until the replicas have reported: a truncate would wait for a dead server |
| A repeated commit of a forgotten layout | Pending commits become `LEGACY_COMMIT`. A replica in sync has stored every batch, and only the record removes them, so it skips one without batches | A larger table: 0.2.0 has written the tables. Skipping any commit of a forgotten layout: a mirror that lacks its batches would answer with older bytes. A record's `stripe_unit` as the sign of its format: a message has one for all its records |
| Stripes that 0.3.0 has left without a replica in sync | A syncing replica skips it once every peer has answered and none has later content, by the truncate epoch and the ranks of the visible extents | Comparing versions: padding gives a mirror that missed the commit the same version as one that has it |
| Losses | `LegacyLosses` follows the rules of formats 2 to 5 beside the replay, and replaces the `LossState` at the conversion | Changing the `LossState` during the replay: the padding depends on it, and must equal that of 0.3.0 |

An ordinary `COMMIT` is never skipped without its batches. The fault-free path is unchanged. A stripe of a file that changed since the last snapshot of 0.2.0 gets at least 8
more records once.

## What remains

- A mirror that was absent from the upgrade to 0.3.0 until the next upgrade can still be ahead of the metadata: a snapshot of format 7 has no bounds.
- A replica in sync whose disk is rolled back during the upgrade, to between a commit's batches and its record, skips that commit if it has forgotten 65,536 layouts.

The first version of the test with a late mirror passed on 0.3.0. It truncated through a writable handle, for which the metadata server replaced the absent mirror.
