# fsync succeeded although another descriptor's commit had failed

Found by an independent tester, a model. One descriptor wrote, the mount lost its lease, and `fsync` on a second descriptor of the file returned 0.

The handler committed all handles of the file and discarded the results of the others. Returning them would fail every `fsync` while a stale descriptor stays open, and none once
it is closed. So the session counts losses per file, and each descriptor gets `EIO` once, as with Linux's `errseq_t`. One that opens later gets it if
nobody has seen the loss, as in `sync FILE`. Nobody gets it once the file has been written again.

Cost: none. Test: `test_fsync_reports_the_loss_of_another_descriptor_once`.
