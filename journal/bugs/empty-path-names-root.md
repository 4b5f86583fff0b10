# An empty path named the root

**Found by.** An independent tester, a model.

**Symptom.** `leasefs mv restart.nc "$UNSET"` replaced `/restart.nc`, and `striping set -r ""` changed every directory.

**Cause.** The server resolves an empty path to its base, and only some commands checked for one.

**Fix.** `find_mounted_path`, through which every path argument passes, refuses it, also after `leasefs:`.

**Cost.** None.

**Test.** `test_empty_path_does_not_name_the_root` in tests/cluster/test_command_paths.py.
