# Reports of independent testers

Each report is the work of one independent tester, a model. It names the commit that it tested, each find with its cause, what held,
and the leads that it had no time for. The short ids there, such as M8 or CO26, are those of the testers' own lists of bugs and promises.

[annals](annals.md), [backups](backups.md), [budgets](budgets.md), [buffers](buffers.md), [cache-leases](cache-leases.md), [caches-fences-and-shards](caches-fences-and-shards.md),
[capacities](capacities.md), [checkpoints](checkpoints.md), [chronicles](chronicles.md), [clocks](clocks.md), [commands](commands.md), [connectors](connectors.md),
[copies](copies.md), [counts](counts.md), [delegated-decoding](delegated-decoding.md), [descriptors](descriptors.md), [exits](exits.md), [finishes](finishes.md),
[growths](growths.md), [handovers](handovers.md), [histories](histories.md), [history](history.md), [interception](interception.md), [inventories](inventories.md), [jobs](jobs.md),
[last-fixes](last-fixes.md), [ledgers](ledgers.md), [libraries](libraries.md), [lineages](lineages.md), [log-encoding](log-encoding.md), [loss-states](loss-states.md), [marks](marks.md),
[migration](migration.md), [migration-interactions](migration-interactions.md), [mount](mount.md), [mounts](mounts.md), [moves](moves.md), [notices](notices.md),
[operator](operator.md), [outages](outages.md), [pages](pages.md), [pending-writes](pending-writes.md), [prefetching](prefetching.md),
[probes-grants-and-fsync](probes-grants-and-fsync.md), [procedures](procedures.md), [programs](programs.md), [promises](promises.md), [purges](purges.md), [racks](racks.md),
[ranks](ranks.md), [records](records.md), [renames](renames.md), [reserves](reserves.md), [restores](restores.md), [runbooks](runbooks.md), [send-window](send-window.md),
[shared-writer](shared-writer.md), [shifts](shifts.md), [signals](signals.md), [silence](silence.md), [slots](slots.md), [snapshots](snapshots.md), [spares](spares.md),
[stripe-fences](stripe-fences.md), [timelines](timelines.md), [tls](tls.md), [trashes](trashes.md), [upgrades](upgrades.md), [volumes](volumes.md),
[waits-and-quotas](waits-and-quotas.md), [watchdogs](watchdogs.md), [words](words.md), [write-path-tests](write-path-tests.md).

## Their scripts

The scripts of the report NAME are in the history: `git show 071fcf7:journal/reproducers/NAME/`. So are two drafts of fixes, in
`071fcf7:journal/drafts/`. Many scripts import a harness that was never in this repository (`HARNESS` in the reports).

A script that showed one bug has a regression test, which the [bug's entry](../README.md#bugs) names. The random ones went as follows.
That comparison was made from the scripts' descriptions and the tests' names, not from a measure of coverage.

| Scripts | Now |
| --- | --- |
| `programs/quota_model_fuzzer.py` | `tests/applications/test_quota_model.py` |
| `programs/mpi_calls.c` | `tests/applications/test_mpi_file_calls.py` |
| `test_rotation_across_failovers` in `volumes/scenarios.py` | `tests/applications/test_rotation_at_space_limit.py` |
| `histories/etcd_rejoin_fuzzer.py` | `tests/cluster/test_etcd_rejoin_faults.py` |
| `moves/command_fuzzer.py` | `tests/cluster/test_commands_during_failovers.py` |
| `restores/damage_fuzzer.py` | `tests/cluster/test_damage_on_all_mirrors.py` |
| The recorders and checkers of seven testers, and the loads under faults | Deleted; `tests/history` does the same |
| Random merges, repairs, rebalances, outages and disk failures | Deleted; the simulator injects these faults |
| Random restores, losses, write notices and rolling upgrades | Deleted; their models describe mechanisms that were replaced |
| Measurements | Deleted |
