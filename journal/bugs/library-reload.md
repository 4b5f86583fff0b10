# Loading the library again after dlclose aborted the program

## Found

By an independent tester, a model. `dlopen`, `dlclose` and `dlopen` ended in `SIGABRT`.

## Cause

libprotobuf stays loaded and keeps the descriptors of the library, so it rejected their second registration.

## Fix

The library is linked with `-z nodelete`.

## Cost

`dlclose` does not unmap it.

## Test

`tests/unit/api/test_process_scenarios.py`: `test_library_loads_again_after_dlclose`.
