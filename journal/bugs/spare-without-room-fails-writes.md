# A spare without room failed writes that had room

**Found by** an independent tester, a model: finds 4 and 5 and a part of find 2 in its report ([spares](../reviews/spares.md)). They were regressions
of [the spares](one-stripe-file-has-no-replacement.md).

| `ENOSPC` for | Cause | Fix in `SpareSelector` |
| --- | --- | --- |
| Files on two new servers of a full cluster | The 5% rule compared the demand with an old server's free space, which other files had reserved | It compares the room |
| A file whose spare was stopped | A small server without room took over | If no running server has room, an absent one whose last report has it is the spare |
| A file whose stopped mirror had moved to its spare | The same; the mirror's last report counts the replica as used | While a server is absent and the replica exceeds the free space of the best candidate, the file has no spare |
| Other files on a server that is too small for an idle open file | It was charged although it could never take the replica | The review drops it until the file's next grant |

**Cost.** A file can outgrow every possible spare while a server is down, as it could with three servers. Its writes get `ENOSPC` after that server's
return, and the earlier ones have no replacement until space is freed. After a failover, a write without a spare with room waits until the other servers have reported or are down.

**Tests.** In `tests/cluster/test_spare_servers.py`: `test_two_new_servers_relieve_a_full_cluster`, `test_write_succeeds_while_the_spare_is_stopped`,
`test_write_succeeds_after_a_mirror_has_moved_to_the_only_spare` and `test_idle_file_does_not_block_a_server_that_is_too_small_for_it`.
