# `rm -r` followed a new link out of its tree

**Found by.** An independent tester, a model.

**Symptom.** During `leasefs rm -r`, a subdirectory was moved away and replaced by a link to its new location. The
command deleted its files.

**Cause.** The walk listed and removed by full paths, which the server resolved anew each time.

**Fix.** `admin/tree_walk` names each entry by its directory's id and one name, and looks a subdirectory up again just
before it enters it. `striping set -r` on a mount had the same defect, and now descends through descriptors with
`O_NOFOLLOW`.

**Not chosen.** Entering the id from the parent's listing saves that STAT, but empties the moved directory at its new
location.

**Cost.** One more STAT for each directory of `rm -r`, `du` and `fsck`.

**Test.** `test_recursive_removal_stays_in_its_tree` in tests/cluster/test_command_paths.py.
