# The size pin evicted a paused writer, and an appender starved it

An independent tester, a model, found both, within minutes of [the change](../size-changes-under-the-pin.md) that made a `stat` take the pin.

- A `stat` of a mapped file waited one lease and evicted a paused writer. That pin is now optional: it evicts nobody, and the call goes on without it after a tenth of a lease.
- Beside a loop of synced appends, the pin timed out, so a store gave `EIO`; 0.3.0 did that too. The pin needs the last page and the end of the file, and the appender recalled the first before each grant of the second.
  A repeated request now asks for both at once.

Tests: `test_stat_of_a_mapped_file_evicts_no_paused_writer`, `test_header_is_saved_beside_a_steady_appender`.
