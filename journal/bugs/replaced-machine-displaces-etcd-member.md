# A replaced machine removed its successor from etcd

**Found by** an independent tester, a model. The new machine had the old one's host name. When the old one booted again, each removed the other in turn.

**Cause.** A member took any identity with its peer URL for its own former one.

**Fix.** A member with a current log exits if that identity has started and has another id than the log. Its message says how to use the machine again.

**Cost.** A block device that is rolled back to before the member's last rejoin must be emptied by the operator.

**Tests.** `test_replaced_machine_does_not_displace_its_successor`.
