# A restore removes group access from a file that was written in the trash

Found by an independent tester, a model. It is a regression of a21780e.

**How it shows.** A file with mode 0660 lies in a directory with mode 0770 and a trash. After the backup it is removed while a job has it
open, and the job writes once more. The restore returns it with all its bytes and mode 0600, although no mode has changed and nothing has
moved. In a directory with mode 0775, or with 4a339d2, it keeps 0660. docs/operations.md lists only a `chmod` or a move as causes.

**Cause.** `remove_entry` sets `has_new_permissions`, and `compute_path_restriction` returns `kOwner` for a file without a name whose
`path_checksum` is not 0.

**Fix.** The removal of a file's only name stores its restriction in `unlinked_restriction`, which later commits record. That also covers a
directory that became private between the file's last commit and its removal; the restore exposed the later bytes of such a file.

**Cost.** One field in metadata format 5, and a walk to the root for each removal or rename of a file.

**Test.** `test_file_that_was_written_in_the_trash_keeps_its_mode`
