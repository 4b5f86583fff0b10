# A per-user key's descriptor gives `EACCES` after an eviction (open)

- **Found by** an independent tester, a model. A job had a saved file open and its working directory below a directory that became private. After its mount's eviction, `read`, `write` and `mkdir` gave `EACCES`. The client key is not affected.
- **Cause**, from reading. `Confinement::compute_access_proof` includes the client id, which changes with the lease, and `Confinement::is_accessible` ignores the previous ticket of a reopen.
- **Test.** `test_descriptor_of_a_per_user_key_outlives_an_eviction`, an expected failure.
