# A restore purged a file that had been undeleted

## Found

By an independent tester, a model. The file was in the trash at the backup. Its restored entry had expired, so its data
was deleted as soon as the metadata server started.

## Cause

The restore kept the expiry times.

## Fix

The retention of every entry starts again at the restore, and lasts at least seven days, so that owners can notice what
is missing.

## Cost

Entries that really had expired are listed for that long; they have no data.

## Test

`tests/cluster/test_restore.py`: `test_file_that_was_undeleted_after_the_backup_stays_in_the_trash`.
