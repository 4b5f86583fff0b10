# A late mirror undid a truncate after an upgrade

**Found by** an independent tester, a model. A file grew under 0.2.0 while one mirror was down. After the upgrade the other mirror started late, and
the file was truncated to 0 meanwhile. A later hole read as the old bytes.

**Cause.** Each growth had a record that the journal does not list. The truncate got a version that the late mirror had already reached.

**Fix.** The [conversion](../upgrade-replay.md) pads each such stripe beyond the upper bound of its version. A standby saves no snapshot before it.

**Cost.** Some records without effect, once.

**Tests.** `test_late_mirror_with_unlisted_records_undoes_no_truncate`, `test_random_history_survives_an_upgrade_with_a_late_server`,
`LegacyReplayTest.NewRecordHasAVersionAboveEveryUnlistedOne` and `JournalTest.StandbyTakesNoSnapshotOfAStateThatCannotBeSerialized`.
