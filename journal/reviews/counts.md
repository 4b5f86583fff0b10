# Restores with metadata format 5

By an independent tester, a model, on b017dc9, for commits 5294ec4, 50c9d85 and a21780e. The tests are in
`tests/cluster/test_restore_path_records.py`; the first parameter of each is its control. Each linked entry has the promise and the cause.

| Find | With 4a339d2 |
| --- | --- |
| [An uncommitted write hides a missing stripe](../bugs/uncommitted-stripe-hides-missing-stripe.md) | Fails, and so does the control |
| [A late replica of a new stripe loses its private mode](../bugs/late-new-stripe-loses-private-mode.md) | Fails |
| [A rename sets a late replica aside](../bugs/rename-sets-late-replica-aside.md) | Passes |
| [A count record sets a late replica aside](../bugs/count-record-sets-late-replica-aside.md) | Passes |
| [A write in the trash removes group access](../bugs/restore-restricts-file-written-in-trash.md) | Passes |

## What held

`test_random_tree_restores.py`, seeds 0 to 14: 45 restores of 40 files each, from clusters that started with 8280f62, 4a339d2 or b017dc9.
The trees have restricted directories, sparse files, links, renames, truncates, rewritten aborts and a drain. No file was marked, or
changed its mode or content. The workload omits a growth by truncate after the backup under 8280f62, which stores no record of it.

## Leads

- A file that is opened, put below a private directory by `chmod`, removed to the trash and only then written has `path_checksum` 0, so a
  restore should expose those bytes.
- A trash entry from before the upgrade has `path_checksum` 0, so a write after `undelete` into its private directory should restrict the
  restored mode.
- Commits to a new stripe while both mirrors of the stripe that gets the count record are down.
