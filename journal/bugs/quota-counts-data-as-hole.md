# Under a byte quota, saved data counted as a hole

**Found by.** An independent tester, a model.

**Symptom.** A descriptor overwrote a file while another machine committed a write past its end. It then truncated the
file and wrote 1 MiB. `st_blocks` and the usage stayed 0, and `tar --sparse` archived zeros.

**Cause.** The fix of bug-overwrites-beside-committed-hole.md subtracted free overwrites from the grant, which the client
did not. The metadata server then capped the written bytes of a later commit at 0.

**Fix.** LAYOUTCOMMIT has `quota_bytes`, the bytes that were no free overwrites. For a client without that field, each
commit is capped at the whole grant. A mount reports at least one block for each file with a size above 0, so `tar` also
reads the files that earlier releases have miscounted. Their usage stays too low until they are rewritten.

**Cost.** A file that is one hole shows 512 bytes. The free overwrites of an older client can add its grant to the usage
with each commit, until its grant is recalled.

**Test.** `test_archive_has_a_file_that_was_rewritten_under_a_quota` and `test_file_without_counted_bytes_has_one_block`
in tests/applications/test_allocated_bytes.py.
