# After `umount -f -l`, a file with lost stores replaced another

- **Found by** an independent tester, a model. A child keeps only a mapping, and the unmount comes within 2 s of the opener's exit.
- **Cause.** `DescriptorHolders` inspected only descriptors.
- **Fix.** For an `O_RDWR` handle it also reads `maps` of each process that has no descriptor left. A mapping is inherited and removed without a request, so once
  one is seen, only the RELEASE finishes the handle. `maps` waits for an `exec`, whose FLUSH may wait for this one. So another thread reads it, and a holder is presumed
  after 250 ms or 4,096 mappings.
- **Cost.** A thread and a read of `maps` for each such process in a `close`. With `CAP_SYS_ADMIN`, the opener's own `close` calls need none. If a process had only a mapping, its finished
  file gets an unreported loss if an unmount drops the RELEASE.
- **Tests.** `test_child_with_a_mapping_replaces_no_file_after_a_forced_unmount`, `test_inherited_mapping_replaces_no_file`.
