# A sole writer without any data server outlasted its timeout

**Found by** an independent tester, a model. The client reached only the metadata server, and its `close` had not returned after 300 s, with a
timeout of 120 s. The bug came with the last resort of [bug-isolated-client-and-long-reads.md](isolated-client-and-long-reads.md), and was in no release.

**Cause.** The last resort kept moving the file, and each delivery of a batch to a new server started `operation_timeout` anew.

**Fix.** A new delivery continues the timeout of a failing delivery of the same batch. The tester's case now fails after 125 s.
A second tester showed the twin in the CONFIRM calls of a commit, which now pass their timeout on in the same way.

**Remains.** Until then the file keeps moving among healthy servers (placement epoch 45 in that run), which costs copies. Stopping that when no
sampled server answers was not built: the sample has at most 16 servers, and may miss those that could save the writes.

**Test.** `test_sole_writer_without_data_servers_fails_after_its_timeout` in `tests/cluster/test_isolated_writer.py`, and `tests/cluster/test_isolated_commit.py`.
