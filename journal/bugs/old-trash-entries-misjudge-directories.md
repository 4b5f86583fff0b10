# `undelete` misjudged the directories of entries that 8280f62 made

**Found by.** An independent tester, a model.

**Symptom.** After an upgrade, for entries from before it:

- `rotated`: `rm run/file; mv run previous; mv next run`, with `run` 0700 and an older `next` 0755. `undelete` succeeded,
  and another user read the file, as in 8280f62.
- `owner`, `partial`: `undelete` refused if the directory had a new owner, or if 8280f62 had undeleted it. 8280f62
  restored both.

**Cause.** Those entries have no directory ids or modes, so `infer_ancestor()` identified a directory by age and owner.

**Fix.** An existing directory counts as the former one only if it cannot have been renamed: it or its parent has not changed since the
deletion. The changes that `undelete` itself makes are ignored, until a failover. Below an unidentified directory the entry returns without
group and other access, and `restricted_paths` lists it. A newer directory of another user is still refused.

Recording the ancestors at the upgrade would record the wrong directory in `rotated`.

**Cost.** `owner` and `partial` cannot be told from a replacement, and neither can an intact directory that has changed together with its parent.
Their old entries need a `chmod` afterwards, or `--to`. A file that has another name is refused there, since its mode is shared.

**Limit.** The entry's name, and the target of a symbolic link, become visible. An older directory that took the name and was then deleted too
still counts as the former one: it equals the directory of any `rm -r`. Hiding a name would mean refusing `owner` and `partial` again.
Expected to fail: `test_undelete_of_an_old_entry_exposes_nothing`.

**Tests.** `test_entry_of_the_previous_release_is_compared_with_its_directory` and the one after it in
tests/applications/test_trash_directories.py.
