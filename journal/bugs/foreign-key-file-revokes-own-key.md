# Another cluster's key file revoked this cluster's key

**Found by.** An independent tester, a model.

**Symptom.** `key revoke OTHER/client.key` evicted this cluster's mounts.

**Cause.** Only the file's role, user and serial number were used.

**Fix.** The file's server public key must equal that of the configured key.

**Cost.** None.

**Test.** `test_key_file_of_another_cluster_is_refused` in tests/cluster/test_command_paths.py.
