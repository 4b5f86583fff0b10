# A metadata server that outlived a restore continued its old state

**Found by** an independent tester, a model. A standby hung during a restore, and resumed once the new journal was longer than
the old one. It applied the new journal's tail to its old state and later took over. Files that had been saved after the restore
were gone, and the data servers deleted their replicas.

**Cause.** A restore starts the indexes again at 1, and readers and appends checked only the index and a rising term.

| Option | Result |
| --- | --- |
| Each entry names the term of its predecessor | Stops the reader, but not an append at the instant when the head has the old index, nor the upload of an old snapshot |
| An id in an etcd key, which every read, append and upload checks | Chosen |

**Fix.** A restore stores a random journal id. A server that meets another id than that of its snapshot loads the new one. A
snapshot carries the id of the state that it was taken from.

**Cost.** One more key in each journal transaction.

**Test.** `tests/cluster/test_restore_with_old_standby.py`.
