# Endless waits, the quota audit, ACLs and changed tests (commit ada00a51)

The tester is a model. It wrote the hard mount, and none of the other code here.

## Waits that only the timeout had ended

It read each `kRetryLater` of the metadata server and each retried error of the data servers, and ran 1,089 seeds of the simulator with mount-like clients; none hung.

| Wait | Result |
| --- | --- |
| A commit whose repair has a full source | Never ended. Now `ENOSPC`. |
| A commit to a stripe that all mirrors have lost, also after a truncate to 0 | Never ended. Now `EIO`; `test_commit_to_a_stripe_that_every_mirror_has_lost_fails`. |
| The check for a rewrite of such a file | By reading, never ended. Now `EIO`; it has no test. |
| A read, `SEEK_HOLE` or removal after all disks were wiped; a read after all logs were overwritten | `EIO` within 3 s; the removal succeeds |
| Absent servers, too few failure domains that are up, an unfinished restore, a failing user database | Waits by design, with the reason in the log |

Not tried: a copy that never advances although a replica is in sync and all servers are up, as with a partition between two data servers. It waits.

## The quota audit and ACLs

No honest client was refused or audited as overdrawn at exactly its limit of 8 MiB, for 8 s each: overwrites from one and two mounts, overwrites with zeros, `O_TRUNC`, removal and creation, a
sparse file, and the successor of a dead writer. The ACL checks, inheritance and encoding were only read, without a find.

## Changed tests

| Change | Verdict |
| --- | --- |
| `test_wide_file_space.py` requires 232 and 224 MiB in `df`, in place of 236 and 232; `test_df_shows_all_the_space_of_two_disks` is deleted (`cc6b5604`) | **Looser**, for the new margin of `df` |
| The case `stopped` of `test_data_server_without_a_peer_clock_refuses_an_expired_ticket` waits another 10 s (`c32c94b6`) | **Looser**: it passes because the ticket expires on the stopped clocks too. The old failure is not fixed. It adds that the commit fails. |
| `test_fallocate_fails_or_reserves_the_space` is deleted (`cc6b5604`) | The specified behaviour has changed: `fallocate` checks, and reserves nothing |
| `test_modified_client_cannot_pass_a_byte_limit` is replaced (`4dde821b`) | The specified behaviour is weaker than the old assertion: such a client is stopped at its next grant |
| `RebalanceCancelsNamesAndRetriesStalledMoves` stalls only the target (`2f9b8da4`) | The same assertions under a narrower fault |
| `trust_clock = false` in the tests of stopped clocks; the epoch in `recall_test.cpp`; the ACL attribute; fixtures for racks | As strict |
| Expected failures must pass, in the tests of allocations, clocks and the quota model | Stricter |
| Tests of earlier clients and servers are deleted (`558d73b2`, `2690e0b7`, `b94d665c`) | Their mechanisms are deleted. Of `b94d665c` and `d64fb837`, only the names of the tests were read. |

## Lead

`test_restart_during_a_stalled_merge_blocks_no_commit` failed once on an overloaded machine, in one of its two cases with a timeout of 80 s, and both passed in one repetition. The merge was
rolled back four times, and the WRITE waited for the server with the closed port until its timeout. The cause is unknown.
