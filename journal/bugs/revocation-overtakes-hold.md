# A revocation overtook the hold of a read, many times in a row

- **Found by** the simulator, when an unrelated request changed its random draws. Under continuous commits, one read took 105 ms and eight attempts.
- **Cause.** The reply that grants a hold waits for the journal, and REVOKEVIEW did not. The client answered it before it had the hold, so the commits went on during its read.
- **Fix.** The revocation of a hold waits for the journal too.
- **Test.** `ReadsReturnWholeCommitsWhileWritersCommitContinuously`, unchanged.
