# Repeated writes between lost ranges kept a rename refused

- **Found by** an independent tester, a model. With more than 256 lost ranges, the documented recovery ended in `EIO`.
- **Cause.** `RepeatedWrites::record_write` subtracts the checksums of writes in the filled gaps, which were never lost.
- **Fix.** A library handle also logs its uncommitted writes exactly, as strided ranges. The loss ends once each of them has been written again in ascending order,
  whatever else is written. The superset and the checksum remain for other orders, and for more than 65,536 strided ranges.
- **Cost.** 40 bytes for each uncommitted write that continues no pattern, up to 2.5 MiB per handle and per retained loss. The time was not measured.
- **Test.** `test_writes_that_are_repeated_since_the_last_sync_allow_the_rename`, `test_one_unrepeated_byte_of_a_column_keeps_the_rename_refused`.
