# Overwrites after an extension passed a quota

**Found by.** An independent tester, a model.

**Symptom.** Another mount extended an open file with `truncate`. Its writer's overwrites then raised the usage to 36
MiB under a limit of 8 MiB.

**Cause.** The writer's grant said that overwrites are free, because the file had no hole. Once it has one, the metadata
server counts each written byte as filling it.

**Fix.** When such a file gets a hole, its grants are recalled, and the truncate waits for that. The overwrites then
need room, as for any file with holes.

**Not chosen.** Reporting overwrites in the commit would also keep the usage from rising, but only for the files and
clients that know of it.

**Cost.** A round trip to the writers for the first hole.

**Test.** `test_overwrites_after_an_extension_stay_within_the_limit` in tests/applications/test_quota_limits.py.
