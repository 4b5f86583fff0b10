# `mv` replaced a link to a directory

**Found by.** An independent tester, a model.

**Symptom.** `leasefs mv a LINK; leasefs mv b LINK`, with an absolute link to a directory on the mount, destroyed `a`
and exited with 0 twice. `put` did the same.

**Cause.** The server resolved the link's local path from its own root, and any error counted as "not a directory".

**Fix.** On a mount the kernel follows the link. Without one, `mv` refuses a link that the server cannot follow, and
other errors are reported. `put` follows a link to a file, as `cp` does. Reading coreutils' behavior showed a twin: `mv
LINK FILE` replaced the file by a link to itself, and is now refused.

**Cost.** One to three more STATs for each `mv` and `put`.

**Test.** `test_symlink_to_directory_receives_entries` and `test_file_is_not_replaced_by_its_own_symlink` in
tests/cluster/test_command_paths.py.
