# Stores that were lost with a lock marked nothing

Found by an independent tester, a model. A program filled a file through a mapping under `flock`, and its mount was paused beyond the lease. The stores were dropped, the file had no mark, and its zeros replaced a good checkpoint.

The report needed a new layout, which a handle that has lost locks or writes does not get. It now falls back to the ticket of the ended layout, and the server takes that ticket's expiry for the time of the stores.

The mount learns of stores only at their write-back, so the mark can be 30 s late if the program neither syncs nor closes.

Cost: none. Test: `test_stores_that_are_lost_with_a_lock_mark_the_file`.
