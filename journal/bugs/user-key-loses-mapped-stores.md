# A mount with a per-user key lost every store into a mapping

An independent tester, a model, found it. `msync` gave `EIO`, and so did `open` and `SEEK_END` after another machine had extended an open file.

The kernel sends a write-back with user id 0, and a probe has the daemon's user. The metadata server refuses both for a per-user key. Such requests now act as the key's user.

Test: `test_mount_with_a_per_user_key_saves_stores_and_follows_extensions`.
