# `trash purge .` after a failed `cd` emptied the whole trash

**Found by** an independent tester, a model. Earlier reviews had noted that `purge` follows a link through `LINK/.` or a local link, and that a path
into a mount point without its mount counts from the root of the file system.

**Cause.** A path that is not on a mount starts at that root. Only `purge` and `rm` had checks, and each had its own.

**Fix.** `check_tree_path` is the rule for every command that changes a tree. It refuses a relative path outside a mount, a path into an empty
local directory or an automounter's, and a final symbolic link that would be followed. Requiring `leasefs:` for every absolute path outside a mount
was rejected, because it breaks each documented call on a server.

**Cost.** Such paths need the prefix `leasefs:`, or the link's target.

**Tests.** `test_tree_commands_refuse_a_path_that_may_mean_another_tree`. An automount was not tested, because the test machine has no autofs.
