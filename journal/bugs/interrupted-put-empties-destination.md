# An interrupted `put -` emptied its destination

**Found by.** An independent tester, a model.

**Symptom.** SIGINT for `producer | leasefs put - DEST` before the first byte sometimes left `DEST` empty, with exit
status 0.

**Cause.** The producer died first, so the command saw the end of its input. It checked for a signal only after a
completed write.

**Fix.** `put` and `get` check once more just before the rename.

**Cost.** None.

**Test.** `test_put_that_is_interrupted_without_input` in tests/cluster/test_copy_commands.py.
