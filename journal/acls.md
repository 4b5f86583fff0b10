# POSIX ACLs

## Problem

`setfacl` failed on a mount, and a copy of a file with an ACL gave its group the rights of the mask: `shutil.copy2` sets the mode, and ignores the
refusal of the attribute. `put` and `get` did the same.

## Representation

| Option | Verdict |
| --- | --- |
| Linux's bytes as two ordinary extended attributes | Each permission check decodes them, and every change of the mode must rewrite one. A path needs a request per component. |
| Two fields of the attributes; the mode keeps the rights of the owner, the mask and others (chosen) | `chmod`, commits and restores need no change. Directory leases already cover the attributes. Two pointers per inode. |

Linux skips an ACL whose mask is empty, so a named user then gets the rights of others. The server does the same, because the mount's kernel checks too.

## The mount

The kernel drops its cached ACL with each GETATTR (`fuse_perm_getattr`), and asks for it again unless the caller owns the inode. That GETXATTR lies between the
GETATTR and the LOOKUP of one path component. The mount answers it from the thread's last GETATTR, and keeps the prefetched path. So `stat` of a path with three
foreign directories still takes one request to the metadata server, and one more FUSE request per component. On a loaded machine, the medians of three alternating
runs were 0.78 to 0.86 ms for four foreign directories and 0.66 to 0.85 ms for own ones.

The server applies the umask (`FUSE_CAP_DONT_MASK`), because only it knows at that instant whether the directory has a default ACL.

## put and get

They copy no ACL, as `cp` without `-p`. Copying it would need a fallback for local file systems without ACLs, and the umask could empty the mask, which lifts the
entries that deny access. The new mode gives a class only what the ACL gives to all of its members.

## The trash

An entry stores the ACL of each directory above it. A replacement of such a directory passes if its group and ACL are equal and its mode is no wider, or if it gives
nobody more than everyone had. A replacement that is more private in some other way needs `--to`.

Entries of commit 8280f62 have no such list. The server inferred their directories from ids and change times, and narrowed the mode when in doubt, which was wrong in
both directions. They now need `--to`, and the inference is deleted.

## Checks

`test_random_calls_match_ext4` makes 2,500 calls as five users for each of four seeds, on two mounts and on a loop-mounted ext4, and compares each result and the
tree. It found that a merge had dropped the accounting of an ACL's bytes in `set_attributes`, so that `namespace_bytes` wrapped and `mkdir` gave `ENOSPC`.

## Known issues and tests

| Row's test | Became |
| --- | --- |
| `test_undelete_of_an_old_entry_exposes_nothing` | Fixed: nothing returns without `--to`. With it, the target is the caller's choice. |
| `test_entry_of_the_previous_release_keeps_its_mode_in_a_changed_directory` | Fixed: no mode is narrowed |
| `test_deleting_user_restores_the_shared_tree_of_another_user` | Specified: it needs `--to` |

| Changed test | Reason |
| --- | --- |
| `test_old_trash_privacy.py`, `test_trash_restricted_modes.py`, and the four tests of the previous release in `test_trash_directories.py` and `test_undelete_selection.py` | They asserted the inference. `test_old_trash_entries.py` has their replaced, renamed, undeleted and shared directories. |
| `NamespaceTest.LimitsExtendedAttributes` | An invalid ACL now gives `kInvalidArgument`; another `system.` name checks the refusal |
