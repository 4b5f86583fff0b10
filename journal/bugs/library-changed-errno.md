# Library calls changed errno

## Found

By an independent tester, a model. Successful calls changed `errno`, although `leasefs.h` says that no function sets it.

## Cause

The calling thread runs system calls of the client, such as `sem_trywait`, and nothing restored the value.

## Fix

An `ErrnoGuard` in each function restores it.

## Cost

One load and one store per call.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_calls_preserve_errno`.
