# The next `MPI_File_write_shared` clears the mark of a refused one (superseded)

See [two-loss-states](../two-loss-states.md) for today's behaviour.

- **Found by** an independent tester, a model. A job writes three records with `MPI_File_write_shared`, and the cluster is full during the second. Every call and `MPI_File_sync` succeed. The file has the first and third record and no mark, and replaces another file.
- **Cause.** Ranks on several machines keep the shared file pointer in a `.lock` file beside the data (`mca_sharedfp_lockedfile.so`). Open MPI ignores the failure of its `write()`, which the mount does not recognize. The third record gets the offset of the second, and so clears its mark.
- **Not tried.** The mount would have to recognize a second component and plain `write()` calls by the stack, with more [false matches](stale-ompio-address.md).
- **Test.** `test_next_shared_write_preserves_the_mark_of_a_refused_one`. Its mark is not strict, because a small write can still find room.
