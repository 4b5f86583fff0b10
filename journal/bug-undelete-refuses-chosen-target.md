# `undelete --to` refused the chosen directory

**Found by.** An independent tester, a model.

**Symptom.** `undelete /run1/output/file --to /run2/output/file` failed with the advice to use `--to`, if the second
`output` had a wider mode. 8280f62 restored the file.

**Cause.** The privacy check had moved to the server, which compared all directories of the common path suffix. The
request did not say that the user had chosen the target.

**Fix.** Each item has the length of the chosen prefix of its path, where the comparison ends. Directories below the
target, and deleted ones that return above it, are still compared.

**Cost.** One protocol field, which older servers ignore. The command of 8280f62 does not send it, so a new server can
still refuse its `--to`.

**Test.** The two `test_undelete_*` tests in tests/applications/test_trash_directories.py.
