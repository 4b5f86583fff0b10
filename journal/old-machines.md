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
