# Tests of c1aca90, 1a5b0bc, 155ba92, e592ca5, a875523 and f775283

By an independent tester, a model. `tests/applications/test_mpi_skipped_writes.py` shows both finds.

| Find | Promise | Control |
| --- | --- | --- |
| [Skipped blocks read as zeros](../bugs/ompio-skipped-system-calls.md) | Lost writes give `EIO`, not zeros | A sufficient quota; `MPI_File_iwrite_at` |
| [No mark with an interposer](../bugs/ompio-interposer.md) | A failed write of ompio makes the file incomplete | No interposer; b017dc9 |

## What held

`test_recent_changes.py`, one run each:

- `SIGBUS` after a lost lock, for `MPI_File_iwrite_at` and a noncontiguous buffer.
- 24 rounds of 600 stores into a sparse file, compared on a second mount, with a metadata server and a data server killed.
- While a commit lacks failure domains, another mount's calls return, and the writer gets an error.

## Leads, not tested

- A repetition of only the marked ranges may clear the mark while the skipped blocks are still zeros.
- A rank's own thread that blocks all signals counts as `kPossiblyOmpio`, so its checked write after a lost lock may raise `SIGBUS`.
- A descriptor that has lost a lock gets neither a signal nor a mark if another range of its file is marked.
- A failed read through an interposer probably raises no `SIGBUS`.
