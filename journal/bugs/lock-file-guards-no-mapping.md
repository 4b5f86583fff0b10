# A mapped counter under a lock file lost half of its increments

An independent tester, a model, found it. Two machines incremented a mapped counter under the lock of another file. A lock refreshed only its own file, so the second machine incremented an outdated page.
That page then equaled the file, and its write-back succeeded.

A lock or unlock now writes back and drops the pages of every file of the mount that its caller has a shared mapping of. If the mappings are hidden, it does so for every file that may have stores.

Test: `test_lock_of_another_file_guards_a_mapped_counter`.
