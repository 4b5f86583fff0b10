# One protocol version per release

## Problem

The releases promised rolling upgrades. So each change of a message needed a flag, a fallback and a test with mixed programs, and several
known wrong reads existed only for old clients. The fixes that were due, such as new states of a file, could not be made safe for them at all.

## Options

| Option | Verdict |
| --- | --- |
| Negotiate features | What existed: 9 flags that current programs always set, and about a dozen fallbacks |
| Change only the handshake's magic | Both sides would report a wrong key |
| A version in the handshake, and a full stop for upgrades | Chosen |

The last byte of the magic was already a `1`, so the released programs count as version 1. A server puts its own magic into the unused
nonce of a refusal; version 1 leaves that zero. So a new client names both versions against any server, and a new server logs both. An old client can only say
that its key was refused.

## What failed

- A new data server in front of old metadata servers logged nothing, because no call waited for the error. The upgrade test found it. The link now logs the second refusal.
- The scripted clients of the tests were old clients: they set none of the flags. Three test helpers broke on compact placements and views.

The stored fixtures alone would spare CI three builds of old releases, but they have no etcd directories, keys or configuration files, and cannot show the handshake.

## Known issues

| Test of the README row | Outcome |
| --- | --- |
| `test_earlier_descriptor_on_a_mount_of_the_first_release_reads_no_zeros` | Fixed: such a mount is refused |

## Tests

| Test | Change and reason |
| --- | --- |
| `test_rolling_upgrade_causes_no_violation_and_no_error` | Replaced by `formats/test_upgrade.py`: a full stop from all three releases, and the refusal in both directions |
| The row's test, `test_mount_of_the_first_release_saves_and_reads_no_zeros`, `test_previous_release_gets_only_original_bytes`, the two mixed cases of `test_archive_has_a_file_that_was_rewritten_under_a_quota` | Deleted: mixed programs |
| `OldClientStampsOnlyWhileTheFileHasNoLease`, `ServerThatRefusesBlocksGetsOriginalBatchesUntilItIsUpgraded`, `PeerThatDoesNotAcceptBlocksGetsOriginalBatches` | Deleted with their mechanisms |
| The history checker's exceptions for earlier releases, and `test_only_seek_data_on_a_previous_mount_may_miss_uncommitted_writes` | Deleted, which makes the checker stricter. `monotonic-read` is now tested with a mapped reader. |
| The trash tests that upgraded by a failover | They stop the cluster; the assertions are unchanged |
| `ServerFixture::read_bytes`, `FakeDataServer`, `make_commit_request`, the stripe count in `repair_test.cpp` | They behave as current peers: receipts, key policies, compact views |
