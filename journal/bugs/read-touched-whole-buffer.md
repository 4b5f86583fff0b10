# A short read touched its whole buffer

- **Found by** an independent tester, a model. A read into a mapping of a short file died of `SIGBUS`.
- **Cause.** `leasefs_preadv` prefaulted each buffer completely.
- **Fix.** It prefaults only the part below the file size, which it first updates if a piece extends beyond it.
- **Cost.** Such a read by a client that has written takes an additional one-byte read; not measured. Bytes by which the file grows during the call are not prefaulted.
- **Test.** `test_short_read_into_a_mapping_of_an_equally_short_file`.
