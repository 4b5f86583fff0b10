# Overwrites passed a quota once another writer had committed a hole

**Found by.** An independent tester, a model.

**Symptom.** One mount wrote a byte far past the end of a file. Another one's overwrites then raised the usage to 124 MiB
under a limit of 8 MiB.

**Cause.** The overwrites needed no grant, but their commit counted them as filling the hole. The recall of
bug-overwrites-after-extension-pass-quota.md came late after a commit, and no recall helps with overwrites that have
already returned.

**Fix.** A writer needs a grant for each byte that is no overwrite. So the commits of a layout that had free overwrites
now fill at most as much of a hole as it was granted.

**Not chosen.** A field in LAYOUTCOMMIT would be exact, but clients of 8280f62 do not send it.

**Cost.** None. Overwrites can still raise the usage of a file with holes, within the limit.

**Test.** `test_overwrites_beside_a_committed_hole_stay_within_the_limit` in tests/applications/test_quota_limits.py.
