# A write to an empty file timed out if both its mirrors had just stopped

- **Found by** CI. Both mirrors of a closed, empty file stopped, and two new servers started. In 1 of 6 runs the next write stayed on the old mirrors and timed out.
- **Cause.** A server is *connecting* for 0.3 s after its connection closes, and for up to 4 s in a new term. An open in that time kept both mirrors. Once the file
  had a writer, they might hold its batches, so the stripe needed one of them as a source. An earlier experiment had ruled this out by waiting for the
  state `down`, but `status` shows a connecting server as down too.
- **Twin.** A stripe with only abort records got two syncing replicas before the grant. They got their update after it, and so needed an old mirror as a source.
- **Fix.** The first writable grant waits while a stripe without batches has no replica in sync and up, but one that is connecting or copying.
- **Cost.** That write waits for the registration or its timeout. A refusal is cached for 50 ms, so that thousands of ranks do not each plan the file.
- **Limit.** If all mirrors of a stripe stop under a writer, or no other server can take the stripe at the grant, that writer's commits wait for one of them.
- **Tests.** `tests/cluster/test_empty_file_placement.py`. All five cases failed without the fix.
