# Tester "commands": file commands, trash, quotas, keys, configuration (commit 855784d)

Run a script as root with `LEASEFS_BUILD` set and `PYTHONPATH=HARNESS`. All use the unchanged release build, and none
needs a fault. Each showed in 3 of 3 runs, and its control passed in 1 of 1; 8280f62 was run once. Causes come from reading the code; no fix was tried.

### 1. put_into_directory_replaces_other_file (loss; OP2, OP3). **Regression: 8280f62 passes**
- Trigger: `put new/forcing.nc inputs` in a local working directory, where `inputs` names `/inputs` of the cluster. The *local*
  `inputs/forcing.nc` is a link to a file on the mount.
- Expected: `/inputs/forcing.nc`. Got: exit status 0, the link's target in another tree is replaced, and `/inputs` stays empty.
- Cause: src/cli/file_commands.cpp:102 joins the name to the argument's text and resolves that locally again, although the directory
  was found in the cluster. The same should hold for `put FILE .` beside such a link (inferred).
- Fix: if the directory was not on a mount, join the name to its `ClusterPath`.

### 2. undelete_still_exposes_private_files (security; OP31, AC14). Variants of a claimed fix; also in 8280f62
- Trigger: a private directory is removed, and a public one takes its name. (a) A later directory of that name was removed too, by the
  owner or by anyone else, whether or not one exists now. (b) The caller may not see the directory's entry, because its owner removed it.
- Expected: the file stays in the trash. Got: exit status 0, and another user reads it, in all four cases of the script.
- Cause: (a) src/admin/undelete.cpp:64 keeps only the latest entry of a directory, so `send_directory` (:126) never compares the one that held
  the file. (b) src/metadata/trash/trash_service.cpp:174 hides that entry, so nothing is compared.
- Fix: store the parent's owner and mode in each entry, or compare in the server with every older entry of the path.

### 3. entering_file_ignores_uncommitted_writes (broken promise; SP10, SP14). Also in 8280f62
- Trigger: a writer has 7 MiB of returned, uncommitted writes under a limit of 8 MiB. A closed file of 7 MiB is renamed into the quota
  (`--chown`, 2 of 2: given to its user).
- Expected: EDQUOT. Got: success, and 14 MiB used. None of the exceptions in docs/reference/sharing.md applies.
- Cause: src/metadata/quota/quota_checks.cpp:57 `check_transfer` counts only committed bytes, not grants. `undelete` uses the same check.
- Fix: check against the bytes that are not granted, and start a round as GETSPACE does.

### 4. overwrites_after_committed_hole_pass_quota (broken promise; SP10, SP11). Variant of a claimed fix; also in 8280f62
- Trigger: the hole comes from another mount's committed write past the end, not from a truncate. An open writer then overwrites.
  By hand, a writer's own earlier commit does the same.
- Expected: at most 8 MiB. Got: 12 to 124 MiB used under a limit of 8 MiB, in 9 of 9 trials. The documents exempt only a hole of the *same* commit.
- Cause: src/metadata/active_service.cpp:12 lacks the requests that commit, so the grants are recalled only by the maintenance loop.
- Fix: waiting in the commit would leave the overwrites that had returned before it; let the commit report its free overwrites.

### 5. undelete_id_mixes_rotated_directories (wrong answer; OP32). Variant of T13; also in 8280f62
- Trigger: run 1 deletes its restart file, and its directory is *renamed*. Run 2's directory of that name is removed, and restored with `--id`.
- Expected: "the entries that were deleted from it". Got: exit status 0, with run 1's restart file beside run 2's log.
- Cause: src/admin/undelete.cpp:27 takes the lower bound from the previous entry of the path, and a rename leaves none.
- Fix: store the parent's file id in each entry. This would also serve 2.

### 6. trash_entry_is_charged_to_other_quota (broken promise; SP16, OP33). Also in 8280f62
- Trigger: one of two names goes to the trash in /ocean. The other is moved to /ice, which has no trash, and removed.
- Expected: /ocean is charged. Got: /ocean shows 0, and the entry fills the quota of /ice, where `trash purge /ice` frees nothing.
- Cause: src/metadata/state/state_namespace.cpp:123 charges the directory of the last name, whatever entries exist.

### 7. timeout_leaves_temporary_file (broken promise; OP3). Also in 8280f62
- Trigger: `timeout 0.8 leasefs put - FILE`; coreutils sends SIGTERM to the child and then to its process group.
- Expected: only SIGKILL or a crash leaves the temporary file. Got: 1, 5 and 4 files after 30 trials each; none with `--foreground`.
- Cause: `SA_RESETHAND` at src/cli/file_commands.cpp:74. Fix: let a second signal kill only after a second or so.

### 8. undelete_of_older_hard_link_gives_exdev (broken promise, minor; OP31). Also in 8280f62
- Trigger: `rm -r` and `undelete` of a tree with a hard link that is older than an inner quota. Found by the fuzzer.
- Expected: the tree as it was. Got: one name stays in the trash, with EXDEV and exit status 1.
- Cause: src/metadata/quota/quota_checks.cpp:113 treats the restoration as a new link.

### 9. get_json_corrupts_standard_output (wrong answer, minor; OP1). Also in 8280f62
- `get --json FILE /dev/stdout` exits with 0 and appends the JSON line to the file's bytes. src/cli/file_commands.cpp:121 refuses only `-`.

### 10. private_directory_still_ends_du (H19, minor). Also in 8280f62
- The title of journal/bugs/deep-or-private-directory-ends-fsck.md includes `du`, but one 0700 directory still gives an operator who is not root
  an error and no report. src/cli/file_commands.cpp:272 passes no error handler. Fix it, or narrow the claim.

## What held
- 910 commands (`put`, `get`, `mv`, `rm -r`, `undelete`) on sparse files, during 16 kills and pauses of servers: no error, and each copy had the
  right checksum. 68 files in the trash survived a drain and the loss of two of three servers after it.
- Four writers on two mounts (3,252 appends, overwrites, truncates and syncs, 5 failovers) never showed more than the limit.
- A fuzzer of links, renames, nested quotas and the trash, against usage computed from a scan: only 8. It ran just 316 operations, at a load of about 130.
  None of these checkers was tested against a planted fault.
- Usage after an upgrade from 8280f62 with removed quota directories, and after loading a snapshot; EXDEV for trees with outside links.
- `key revoke` alone, during a failover and with a paused data server: no call succeeded after it had returned. `unrevoke` works.
- Root squash, with the owner active on the same mount, after a failover and a recall. Open files stay usable.
- About 60 commands with links, trailing slashes, subdirectory and bind mounts, a per-user key, empty option values, closed streams and Latin-1 names.

## Seen once by hand, no script
- After a root squash, a directory descriptor that root had opened gives EACCES, and `chdir` into a private directory succeeds.
- With a leading space, `--files " 010"` sets 8; with a trailing one, `--retention "3M "` is three minutes. `undelete --since 0s` restores everything.
- `rm -f file/x` and `mkdir -p new/../other` on a mount fail, unlike those of coreutils.

## Leads with no time (from reading only)
- `quota set` that lowers an existing limit does not wait for its recalls (quota_grants.cpp `recall_invalid_grants`); try a slow link.
- After a restore, a late data server's "squash on" gets a new change id, so a later "off" from another late server loses (key_service.cpp `adopt_policy`).
- With an automount that has not been triggered, or in a chroot without /proc, an absolute path counts from the cluster's root (local_path.cpp `resolve_path`).
- `undelete d --to d/old` uses up the entry of `d` for the parent.
- Key policies across a restore, and the servers' configuration files, were read but not run.
