# A drain that did not fit its rack filled the rack (open)

**Found by** an independent tester, a model. With two racks and two mirrors, a drain filled the rack's other server to its reserve before it failed.

**Cause.** `check_drain_space` also counted the room of the other rack.

**Fix.** The replica index sums each server's bytes by mirror count. A replica whose file has as many mirrors as there are remaining failure domains cannot leave
its domain, so such bytes must fit there.

If a whole domain is drained, each remaining one must receive the size of those files minus what it has of them. `check_required_domains` computes that from the same sums.

**Cost.** One addition for each change of a replica's size.

**Open.** If more domains than mirrors remain, only the total is checked, so such a drain can still copy a part before it fails. The same holds for the drain of a whole domain
while a server is down or a copy runs. An exact check needs the bytes of each mirror set, which would add hash lookups for each stripe to every commit that grows a file. That was not tried.

**Tests.** In `tests/cluster/test_move_planning.py`: `test_drain_that_does_not_fit_its_rack_copies_nothing`, `test_drain_moves_single_mirrors_out_of_a_full_rack`,
`test_drain_of_a_whole_domain_that_does_not_fit_copies_nothing`, and the expected failure `test_drain_that_does_not_fit_several_domains_copies_nothing`.
