# Review of delegated decoding, larger coded batches and the export of shards

The reviewer is a model that wrote none of these changes. It only read them, and ran nothing. It found no way to lose saved data or to return a wrong answer.

| Checked | Result |
| --- | --- |
| A decoder that fails, times out or returns only some rows | The target fetches the rest itself, and alone decides what is lost. |
| A decoder that reaches another server at a source's address | Session ids are random, so the fetch fails. |
| Wrong decoded cells | The decoder checks each row's checksum, and the target the transfer's. |
| Cancellation during a call | Both sides destroy their task group before the drafts. |
| Shards of different histories in one export | Their versions and fragment maps must be equal. |

| Finding | Effect |
| --- | --- |
| A decoder has one fetch window for all stripes, and the wait for it counts towards the timeout | One hung source can make other stripes' requests time out. Their rebuilds then stop using that decoder, and are slower. |
| The export uses only k logs, and fails on the first damaged one, even if further logs are given | The operator must repeat it without that log. |
