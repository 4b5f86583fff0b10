# A write to an empty file sometimes times out if both its mirrors are down (open)

- **Found by** CI. Both mirrors of a closed, empty file stop, and two new servers start. In 1 of 6 runs the next write stays on the old mirrors and fails with a timeout.
- **Cause.** Unknown. Wrong guess: that the file was opened before the mirrors were marked down.
- **Fix.** None has been tried.
- **Test.** The set-up of `test_restore_waits_for_servers_that_joined_while_the_others_were_down`, an expected failure.
