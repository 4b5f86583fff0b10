# The last fixes of release 0.3 (commit 40b4951a)

One independent tester, a model, read 223c16ce, 4e1758ea, 64d64d96, d82abd2a, 166ca980, e539d605, 1c0cb055 and 66ad0cad. It ran real processes on one
machine with a load of about 300 on 32 cores, and changed no code. Each case ran once unless a count is given.

## Finds

**1. An `msync` beside another machine's extending write fails with `EIO`, without any fault (confirmed).** With the default lease, a mount maps a file of
32 MiB and 100 bytes, changes every fourth byte and the last one, and calls `msync`. Another mount, which has the file open, writes one byte past the end 20 to 60 ms later.

| Program | Case | Runs with `EIO` | Duration of `msync` |
| --- | --- | --- | --- |
| 40b4951a | As described | 3 of 6 | 1.0 to 7.5 s |
| 40b4951a | Every byte is changed | 0 of 4 | 1.0 to 1.4 s |
| 40b4951a | No extending write | 0 of 2 | 0.9 to 1.0 s |
| c5cb7b70, before CHECKPENDING | As described | 1 of 3 | 6 to 14 s |
| 071fcf7 | As described | 3 of 3 | 1 to 4 s |

The error is reported and the file becomes incomplete. The later write-backs fail too: 47% and 72% of the stores were not saved in the two counted runs.
The cause, from the code and the controls: since 223c16ce, `is_range_idle()` in `write_back.cpp` returns false during the recall of a pin. The queued write-backs
then save single bytes, which is many times slower, and the last page misses the recall's 2.5 s. The parent of 223c16ce was not run, and no fix was tried.
`posix.md` states the deadline, but only the loss of "the rest of the page".

**2. The packages lack OpenSSL's license text (only read).** `libleasefs` now contains OpenSSL 3.0.19, whose Apache license requires a copy of itself. `build-deb` installs
no license or copyright file, and `control` has no `Built-Using`. The tarball has Debian's copyright file, because the program links `libssl.so.3`, but that only points to the text.

**3. `commands.md` contradicts `purge.md` (confirmed).** It says that `find` and `purge` follow a final symbolic link with a trailing slash. Both now refuse it.

**4. `purge LOCAL/` follows a final link of the file system if the local link `LOCAL` points to it (confirmed with `--dry-run`).** `LINK/.` does too, which is [known](purges.md).

**5. The private OpenSSL reads the host's configuration (confirmed).** With `default_properties = fips=yes` or `SECLEVEL=4` in `OPENSSL_CONF`, a TLS connection fails
after 30 s. With `config_diagnostics` and an option of another distribution, it fails at once. The errors name TLS or OpenSSL, but not the file. The command behaves alike.
With the legacy provider or an engine, the connection works, but the process loads the system's `libcrypto.so.3` again.

## What held

| Commit | Result |
| --- | --- |
| 166ca980 | Confirmed: it deletes no file earlier. With a reader paused across a failover, a write got `EDQUOT` after 7 s. The reader later read both a file removed before the failover and one removed after that refusal. Read: the change only shortens waits. |
| 64d64d96 | Confirmed: two stripes that a killed writer had synced were kept as diverged, survived a repeated restore, and were exported intact. |
| e539d605 | Confirmed: with another `key_file` on the intact member, two empty, initialized members created no cluster, also after the key was corrected. The test then reached the tester's timeout, with the members still waiting as intended. |
| 66ad0cad | Confirmed: five spellings of a link with trailing slashes, three relative paths outside a mount, empty paths and `..` across a mount point are refused. |
| d82abd2a | Confirmed: a mount with uncommitted writes answers the probe and keeps them. A mount of 071fcf7, which could not answer, cannot connect. Read: a writer that gets its segment after the probe is recalled without one. |
| 1c0cb055 | Confirmed: the library needs no shared OpenSSL and no glibc after 2.34. No package was built. |
| 4e1758ea | Only read: all three replies with a grant pass the check. A recall that overtakes the delayed reply is repeated by the maintenance task. |
| 223c16ce | Only read: an overdue layout counts as pending for the whole file, so no answer becomes wrong. The changed test keeps its assertions. Its 10 ms step is needed because the checks no longer wait, and its 100 ms reflects that a layout stays pending until its answer arrives. |

## What became of the finds

1. Fixed: a mount sends CHECKPENDING during the recall too. The rule for overdue layouts already limits the wait for a paused writer to one timeout. On an idle machine, 12 runs of the tester's case took 0.21 to 0.31 s.
   Before the change, 3 of 12 took 2.1 to 8.4 s; none failed in either set. Writers that each answer just before the timeout can still delay a recall. The case is a race, and has no regression test.
2. Both packages now have OpenSSL's copyright file and the text of its license.
3. Corrected. The other finds remain.
