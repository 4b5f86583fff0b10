# A rename within one directory gave `EXDEV`

**Found by.** An independent tester, a model.

**Symptom.** A name whose link in an older directory predated the quota could not be renamed.

**Cause.** The check compared the target's quota with that of the charged directory, not of the renamed name.

**Fix.** It compares the two directories of the rename, and checks the room of any quota to which the charge moves.

**Cost.** None.

**Test.** `test_link_from_before_the_quota_is_renamed_within_it` in tests/applications/test_quota_limits.py.
