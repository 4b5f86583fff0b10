# glibc 2.34, Linux 6.1 and later etcd releases

## The tarball on Enterprise Linux 9

The tarball must be built on plain Debian 12. Three references in it were too new:

| Reference | In | Lacking in |
| --- | --- | --- |
| `arc4random@GLIBC_2.36` | libstdc++ | glibc 2.34 |
| `_dl_find_object@GLIBC_2.35` | libgcc_s | glibc 2.34 |
| `std::condition_variable::wait@GLIBCXX_3.4.30` | libspdlog, the program | GCC 11's libstdc++, which a C++ program loads before `libleasefs` can load the bundled one |

| Option | Verdict |
| --- | --- |
| Build against an older sysroot | Every library of Debian would have to be rebuilt. |
| Bundle another distribution's libstdc++ | A second source of packages, and the third reference remains. |
| Bundle glibc | Name services such as SSSD load the machine's modules, and the library could not be used at all. |
| Use the machine's C++ runtime | Needs only the third rewritten, but the tarball would no longer be self-contained. |
| Rewrite the three version references, and define the two functions in a small library | Chosen. |

The loader checks a file's list of needed versions before any symbol, so a preloaded definition alone is not enough.
`tools/limit_symbol_versions.py` changes that list, and fails the packaging at any reference that it does not know. The two definitions have
the version `GLIBC_2.34`, which no glibc gives them. So they are used on every machine, and only by the two bundled libraries.

Checked in a chroot that held only conda-forge's glibc 2.34, BusyBox and the tarball, with `io_uring_setup` failing with `EPERM`: a verified checkpoint
through the library and one through a mount, and the C example, also with GCC 11.2's libstdc++ and libgcc_s preloaded.

## Later etcd releases

Debian's newest etcd is 3.5.30, and conda-forge's is 3.4.16, so 3.6 and 3.7 were only compared with their source. The run with 3.5.30 found two
faults, both under the alarm `NOSPACE`:

- `test_alarm_from_live_keys_ends_when_they_are_deleted` timed out. After a compaction, `dbSizeInUse` of both 3.4 and 3.5 stays at its old value until later
  writes, so the monitor saw nothing to defragment. It now defragments a full member after 5 s anyway. The alarm had ended within 12 s in 1 of 9 runs on a
  loaded machine, and then did in 6 of 6. Several attempts at a test that always fails without this passed without it.
- A restarted member proved the others' quorum with a put, which the alarm refuses. So the documented restart with a higher quota never
  completed. It now sends a deletion.

## Linux 6.1

The kernel refuses `MAP_SHARED` for a file opened with `FOPEN_DIRECT_IO`. Opening without that flag would let `read` and `write` use the page
cache, which other machines' writes do not invalidate. So the error stays, and the tests of shared mappings are skipped.

The test machine has no KVM. Under emulation, three metadata servers that poll etcd at nice -10 took all the processors, and etcd never
started. User-mode Linux was no faster. `tools/run-in-qemu` therefore tells the guest a multiple of the real TSC frequency, which slows its clock.

These ran under Debian's 6.1.197, spread over several commits. The pytest runs mostly had one metadata server, to save emulated time.

| Tests | Result |
| --- | --- |
| The demo; a checkpoint on tmpfs | Verified |
| `common_test`, `system_test`, `rpc_test`, `etcd_test`, `data_test` | Passed. In an earlier run on an overloaded host, `StepLengthTest` had missed its ratio of times. |
| `tests/applications` | Of 166, 150 passed, 14 were skipped, and 2 did not run for lack of time. One first failed: `sendfile` stops at a lost byte there, where 7.3 fails the whole page. Both are right. |
| `tests/cluster`: activity, deployment, disk failures, mount paths, space, striping | 37 passed, and one was skipped |
| The other unit and cluster tests, the simulation, `tests/history`, `tests/formats` | Not run |
