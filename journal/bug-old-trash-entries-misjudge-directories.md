# `undelete` misjudges the directories of entries that 8280f62 made (open)

**Found by.** An independent tester, a model.

**Symptom.** After an upgrade, for entries from before it:

- `rotated`: `rm run/file; mv run previous; mv next run`, with `run` 0700 and an older `next` 0755. `undelete` succeeds,
  and another user reads the file, as in 8280f62.
- `owner`, `partial`: `undelete` refuses if the directory has a new owner, or if 8280f62 has undeleted it. 8280f62
  restored both. `--to` with the same path restores them.

**Cause.** Those entries have no directory ids or modes, so `infer_ancestor()` identifies a directory by age and owner.

**Why it is open.** No code change was tried. `rotated` leaves the same entry and the same kind of directory as an
intact 0755 one; `owner` and `partial` look like a replacement. Accepting those would expose private files, and refusing
`rotated` would refuse every old entry in a readable directory. The defect ends when the old entries expire.
docs/sharing.md now states the rule.

**Test.** `test_entry_of_the_previous_release_is_compared_with_its_directory` in
tests/applications/test_trash_directories.py, an expected failure.
