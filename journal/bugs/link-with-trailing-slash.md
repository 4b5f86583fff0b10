# `LINK/` named another tree

**Found by.** An independent tester, a model.

**Symptom.** `leasefs rm -r LINK/`, with a link on a mount to a local directory, emptied the cluster's directory with
that path. Without a key, `trash list LINK/` was empty.

**Cause.** The translation dropped the slash, kept the link, and appended the slash again, so the server followed the
link from its own root.

**Fix.** `admin/local_path` resolves an argument name by name through the kernel, and a trailing slash follows the link
there. The server receives a directory id and a name, and follows nothing. `rm` refuses a link with a slash, with or
without a mount.

**Not chosen.** GNU `rm -r LINK/` empties the target and then fails. Refusing at once loses less.

**Cost.** None.

**Test.** `test_symlink_with_slash_is_not_removed` and `test_keyless_trash_follows_symlink_with_slash` in
tests/cluster/test_command_paths.py; tests/cluster/test_commands_like_coreutils.py compares random spellings with
coreutils.
