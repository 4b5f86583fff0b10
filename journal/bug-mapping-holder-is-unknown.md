# After `umount -f -l`, a file with lost stores replaces another (open)

- **Found by** an independent tester, a model. A child keeps only a mapping, and the unmount comes within 2 s of the opener's exit.
- **Cause.** From reading: `DescriptorHolders` inspects only descriptors.
- **Fix.** None has been tried.
- **Test.** `test_child_with_a_mapping_replaces_no_file_after_a_forced_unmount`, an expected failure.
