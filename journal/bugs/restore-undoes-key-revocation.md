# A restore brought a revoked key back

**Found by.** An independent tester, a model.

**Symptom.** After backup, `key revoke` and restore, the key read and removed files, and `key list` was empty. The
manual said so.

**Cause.** The metadata held the only copy of the key policies.

**Fix.** The active metadata server exchanges the policies with each data server after each registration and change
(`metadata/key_policy_copies`), and that saves them on its disks (`data/service/key_policy_store`). Each flag has the id
of its last change. Ids increase across restores, so the higher one wins, and a later `unrevoke` survives too. A restore
sets `awaits_key_policies`, under which requests with client and operator keys wait. Since data servers now know the
policies, they also refuse a revoked operator key.

**Not chosen.** Merging from etcd in `metadata restore` fails in the very case of a restore, where etcd is lost. The
identity file holds at most one block. Waiting for every data server would let one dead machine block the cluster; so a
key can be accepted for a while if all servers that know of its revocation are late.

**Cost.** `key` commands take about 0.1 s longer, and up to 10 s if a data server cannot save the file. After a restore,
clients wait for the data servers: at most 10 s after the first. A policy without flags keeps its few bytes of metadata.

**Test.** `test_later_policies_survive_a_restore`, `test_revocation_that_only_a_late_server_knows` and
`test_data_servers_refuse_a_revoked_operator_key` in tests/applications/test_key_policy_enforcement.py.
