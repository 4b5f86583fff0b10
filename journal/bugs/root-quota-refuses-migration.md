# A quota of user 0 refuses the migration of another user's file (open)

- **Found by** an independent tester, a model, in [a review](../reviews/migration-interactions.md). With a limit of 8 MiB, a file of 6 MiB was not migrated.
- **Cause.** The copy belongs to user 0 and group 0.
- **Test.** `test_quota_of_user_0_does_not_limit_the_migration_of_another_users_file`, an expected failure.
