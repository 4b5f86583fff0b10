# One failed start erased an intact etcd directory

**Found by** an independent tester, a model. A member's client port was in use during one trial run. `etcd run` erased the
directory to rejoin, another member then lost its disk, and no quorum formed again.

**Cause.** With a quorum of the others, any exit of etcd counted as damage. The limit of three applied only without a quorum.

**Fix.** The client port is tested first, and a port in use ends `etcd run` with that message. A marked directory always
gets three trial runs. The old identity is removed before the data is touched, and the data moves to `member.replaced`
until the learner has been promoted.

**Cost.** A rolled-back or damaged member rejoins about 3 s later, and needs room for two databases meanwhile.

**Tests.** `test_port_in_use_does_not_cost_an_intact_directory` and
`test_one_failed_trial_run_does_not_cost_an_intact_directory` in `tests/cluster/test_etcd_members.py`.
