# `get FILE /dev/stdout` replaced the job's log

**Found by.** An independent tester, a model.

**Symptom.** With standard output in a file, the command renamed a new file over it, and the job's other output was
lost.

**Cause.** It resolved the link in `/proc/self/fd` to the file's name.

**Fix.** A link in procfs is a stream. The command writes to a duplicate of its own inherited descriptor, and appends to
the file of another process's.

**Not chosen.** Reopening the path, as `cp` does, truncates the log or writes at another offset. Treating every file
with an inherited descriptor as a stream would make `flock FILE leasefs get ... FILE` non-atomic.

**Cost.** None.

**Test.** `test_get_to_a_descriptor_keeps_its_file` in tests/cluster/test_copy_commands.py.
