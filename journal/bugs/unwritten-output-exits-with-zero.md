# Commands exited with 0 although their output was not written

**Found by.** An independent tester, a model.

**Symptom.** `ls`, `du`, `status`, `quota show` and `fsck` succeeded silently with standard output on a full file
system.

**Cause.** The result of `fflush` was ignored.

**Fix.** Printing a result fails at once, which also ends `top`. `main` checks the stream and the `close` of a duplicate
for all other output. A closed standard descriptor is reserved at the start, since a socket got its number and the
output.

**Cost.** None.

**Test.** `test_unwritten_output_is_an_error` in tests/cluster/test_command_paths.py.
