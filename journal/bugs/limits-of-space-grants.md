# Three cases that space grants do not cover (open)

The project's own tests and documents recorded them. Each has an expected failure in `tests/cluster/test_space_limits.py`.
The options below were judged from the code; none was built.

| Case | Result | What a fix needs |
| --- | --- | --- |
| Another program fills a data server's file system | The commit fails with `ENOSPC` if no other server has room | Allocating each grant on every mirror before `write` returns. A spare file is no fix: the other program takes its blocks as they are freed. |
| The first server failure, if every server besides the file's mirrors has under 5% of their free space | The commit times out unless the server returns | Refusing all writes there, so that two new servers could not relieve a full cluster. `test_two_new_servers_relieve_a_full_cluster` requires such writes to succeed. The other cases are [fixed](one-stripe-file-has-no-replacement.md). |
| A file of 70% of the capacity with one stripe per server | `write` fails with `ENOSPC`; nothing is lost | The room for a replacement is a third of the space. Giving it up would lose writes at a failure. Two stripes per server suffice; see [segments.md](../segments.md). |

**Partial fix for the first case.** The client discarded the writes at the first refusal. It now repeats them for half of `operation_timeout`, so a program that
fills the disk for less than that loses nothing (`test_commit_waits_until_another_program_frees_the_disk`). The cost is that `ENOSPC` from a commit comes that much later.
Waiting for the whole timeout was tried: seed 297 of the simulator then had a `close` that did not return within it.
