# The mount does not recognize ompio in a hidden rank, or with built-in components (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** a model, as a limit of [the fix for ompio's ignored errors](ompio-ignores-errors.md). Writes exceed a quota, each returns `MPI_SUCCESS`, the job exits with 0, and the file is not incomplete.
- **Cause.** `find_call_origin()` looks for `mca_fbtl_posix.so` among the caller's mappings. A rank outside the mount's PID namespace has no thread id there, and an Open MPI with built-in components maps no such file.
- **Tests.** `test_refused_write_of_a_hidden_rank_is_reported` and `test_refused_write_of_a_built_in_component_is_reported`. The second loads the component from a file with another name; no real build with built-in components was run.
