# A mapped counter under a lock file lost half of its increments

An independent tester, a model, found it. Two machines incremented a mapped counter under the lock of another file. A lock refreshed only its own file, so the second machine incremented an outdated page.
That page then equaled the file, and its write-back succeeded.

A lock or unlock now writes back and drops the pages of every file that may have stores and of which its caller has a shared mapping. If the mappings are hidden, it does so for all those files.

## Defects of this fix

Another independent tester, a model, found three.

| Effect | State |
| --- | --- |
| Each lock dropped an unchanged, read-only data set from the page cache | Files that are not open with `O_RDWR` are left alone, as before the fix |
| Another thread's `O_DIRECT` read from a local disk into a mapping was lost in 13 of 8,178 reads | Open |
| Beside a thread that stores into 4 MiB, an unrelated lock takes 5.3 s, because the kernel writes back one page at a time | Open |

The fix stays, because the original bug lost half of the updates of a program with one thread. The rule left to try is to drop another file's pages only if another client has changed it.

Test: `test_lock_of_another_file_guards_a_mapped_counter`.
