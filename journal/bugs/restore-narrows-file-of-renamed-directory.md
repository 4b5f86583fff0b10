# A restore narrows the mode of a trashed file whose directory was renamed (superseded)

Found by an independent tester, a model. It is a regression of 53317be, and a [known cost](restore-misjudges-trashed-file.md) of it.

**How it shows.** A file of mode 0644 is removed from a directory of mode 0700, which is then renamed. After a backup, the file is undeleted
into that directory and written. After the restore it has mode 0600, although its directory was always private. Commit 0ba6e3f keeps 0644.

**Cause.** `compute_undelete_restriction` follows the entry's former path, and counts a directory that is missing there as unrestricted.

**Test.** `test_file_that_stays_in_a_private_directory_keeps_its_mode`
