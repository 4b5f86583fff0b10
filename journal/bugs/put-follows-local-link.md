# `put FILE DIRECTORY` followed a local link

**Found by** an independent tester, a model, in the fix of [links to directories](mv-replaces-link-to-directory.md). No release has it.

**Symptom.** `inputs` named `/inputs` of the cluster. The local directory `inputs` had a link of the file's name to an archived file on the mount,
and that file was replaced.

**Cause.** The directory and its entry were each resolved as an argument, so only the second led onto a mount.

**Fix.** The entry of a directory that is named from the root of the cluster is named in the same way. No cost.

**Test.** `test_put_into_a_directory_ignores_a_local_link` in `tests/cluster/test_copy_commands.py`.
