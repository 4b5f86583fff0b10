# Bytes that `read` delivered into a mapping were lost

An independent tester, a model, found it. Four processes each read their part of a file into a shared mapping of another, and called `msync`. Whole pages stayed zeros, without an error.

A direct read pins the caller's pages until its reply. An `open`, an `mmap` or a `stat` with a new time removes them from the page cache all the same, and the kernel sends no request for the `mmap`.

While any file of the mount may have stores, each read now asks for the mappings of its buffer. If one belongs to the mount, the daemon stores the bytes page by page with `process_vm_writev`, and loads them again
until they match. The reply then copies the same bytes. It needs Linux 6.11 and the right to trace the caller, and does not cover io_uring, native aio, or an `O_DIRECT` read from another file system.

Test: `test_read_into_a_mapping_is_saved_beside_opens`.

Expected to fail, for what is still open: `test_untraced_read_into_a_mapping_is_saved_beside_opens`.
