# Root kept opening a private file after the squash

**Found by.** An independent tester, a model.

**Symptom.** Root reopened a file with mode 0600 for seconds after `key set --root-squash on` had returned.

**Cause.** A mount reuses a closed handle, and cached names, while a directory lease shows that the file is unchanged.
The squash changed no lease.

**Fix.** The command suspends directory leases until all have expired, and gives every directory a new version. A client
that connected before the squash can still close a handle that root opened, so it gets no lease for a file that some
user may not read. `key revoke` likewise waits out the view leases, under which evicted mounts read cached bytes for up
to 0.5 s.

**Not chosen.** Bounding the reuse of a handle in the client would leave the mounts of earlier releases as they are.

**Cost.** All mounts look their cached names up once more. Mounts from before the squash do not cache private files
until they are mounted again. `key revoke` takes 0.5 s longer if it evicts a client.

**Test.** `test_root_squash_applies_to_cached_handles_and_names` in tests/applications/test_key_policy_enforcement.py.
