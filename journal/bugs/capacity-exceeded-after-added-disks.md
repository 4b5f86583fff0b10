# A server exceeded `capacity` after disks were added

- **Found by** an independent tester, a model: 89 MiB were stored under a `capacity` of 64 MiB.
- **Cause.** Each directory had an equal share. The bytes that the old directory stored above its new share reduced no other share.
- **Fix.** `DiskRouter::divide_capacity` subtracts the usage of such directories and divides the remainder among the others, after each disk change and each space sample.
- **Cost.** A server that is already above `capacity` is full until data is deleted or moved. A directory that is out of use counts with its equal share, since its usage is unknown.
- **Test.** `test_capacity_holds_after_disks_are_added`.
