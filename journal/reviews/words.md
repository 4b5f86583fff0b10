# Finds in 843ac38, by an independent tester, a model

## A store of 1 byte in 8 counts as a complete rewrite (regression)

- Promise: a file with lost writes replaces no other until it is rewritten, and a write-back commits only the changed bytes of a file that may be incomplete (docs/reference/posix.md).
- Symptom: a writer's mount is killed or paused with uncommitted writes. Another mount stores one byte into each 8-byte record. A rename then replaces a saved file, with zeros for 7 of 8 bytes.
- Cause: `choose_store_unit` returns 8 if `may_be_incomplete`, and the unchanged bytes enter `rewritten_ranges`.
- Test: `tests/applications/test_write_back_units.py`. Controls: `record_size=16`, and eb682f0.
