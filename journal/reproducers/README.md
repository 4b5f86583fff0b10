# Reports and scripts of independent testers

Each directory is the work of one independent tester, a model. Its `FINDS.md` names the commit that it tested, each find with its cause, what held,
and the leads that it had no time for. The short ids there, such as M8 or CO26, are those of the testers' own lists of bugs and promises.

A script starts its own cluster and exits with 1 if its bug shows, or 2 if its set-up failed; `--control` leaves the trigger out. The scripts are
evidence, not tests: they import a harness that is not in this repository (`HARNESS` in the reports), and modules of the other directories here.
The regression tests are in [tests/](../../tests), and each [bug's entry](../README.md#bugs) names its own.
