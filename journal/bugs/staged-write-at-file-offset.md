# `dup2` or a signal handler during a staged `write` damaged the file

An independent tester, a model, found it. Under `leasefs run`, one thread wrote while another rotated the output with `dup2`. In 13 to 19 of 30 files, a record replaced the first, synced one, and no call failed.
A signal handler that exited, reopened or rewound the file left up to 2.5 MB of zeros.

## Cause

A staged `write` advanced the file offset with `lseek` and then published its record. Between the two, the descriptor could name another file, or the process could end.

## Fix

Only positional writes are staged. Blocking signals around the two steps would cost two system calls, and would cover neither `dup2` in another thread nor `SIGKILL`. The code that advanced and
restored the offset is gone, with the rule that only the opener stages and the documented hole after a kill.

A descriptor can also be replaced while it gets its region. The request therefore names the inode, and the library identifies the descriptor again afterwards. That race was found by reading.

## Cost

`write` and `writev` cost what they do without the library, plus two system calls. Fortran's stream I/O uses them; Open MPI and MPICH use `pwrite`.

Not changed: a new region briefly takes up to three descriptor numbers, so another thread cannot predict the result of its `open` meanwhile.

## Test

`check_writes_beside_dup2_reach_one_of_its_files` in `tests/applications/scenarios/interception.py`. Three older scenarios required `write` to be staged; they keep their checks of the results.
