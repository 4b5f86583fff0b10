# A restore lost the path of a migrated file, or showed its old form

**Found by** a model, in a review. After the restore of a backup from before a migration, the new form was in lost+found without a path. If a server
that had been down still had the old form, the name showed that content without a mark.

**Cause.** The replicas of the new form knew only its storage id.

**Fix.** The switch adds a change marker, and the records of a migrated file carry its id. A restore moves that file to lost+found, and gives its path to the new form.
An old form without replicas is dropped. At first both forms had the path, so a script recovered the empty one.

**Cost.** One stripe record for each migration.

**Tests.** `test_restore_of_an_earlier_backup_keeps_the_path_of_a_migrated_file`, which replaces the expected failure of that name.

## A defect of this fix

Another independent tester, a model, recovered both forms of a file and restored a later backup. The unchanged old form went to lost+found, and the other file got its path, because replicas keep naming the migrated file.
That name now counts only for a copy that the backup does not have as a file of its own. Test: `test_later_restore_leaves_the_recovered_old_form_of_a_migrated_file_alone`.
