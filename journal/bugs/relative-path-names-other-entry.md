# A relative path named, and removed, another file

**Found by.** An independent tester, a model.

**Symptom.** After `umount -l`, `leasefs rm -r output` in `/run1` removed `/output`. After another machine had renamed
the working directory and reused its name, `leasefs rm checkpoint` removed the new directory's file.

**Cause.** The translation relied on `getcwd` and the mount table. The first is outdated after a remote rename, and the
second lacks a detached mount.

**Fix.** Resolution starts from a descriptor of the working directory. A mount is recognized by its device number, and a
FUSE device that the table lacks counts as one. Requests start at the directory's inode number, which is its id; methods
that take only a path get the directory's current path from the server. The local destination of `get` also used
`getcwd`, and now uses descriptors.

**Not chosen.** Refusing every relative path outside a mount would break the documented `leasefs put file name`. It
starts at the root only if the working directory is known to be local.

**Cost.** None.

**Test.** `test_relative_path_in_renamed_directory` and `test_relative_path_on_detached_mount` in
tests/cluster/test_command_paths.py.
