# A rollback brought the exemption of `etcd init` back

**Found by** an earlier review, a model, and stated in the manual as a limit. A member that was rolled back to a snapshot
from between `etcd init` and its next log entry skipped the wait for the others, formed a quorum with a lagging member, and
lost closed files.

**Cause.** The exemption was a file, and so part of the snapshot.

**Fix.** `etcd run` deletes the exemption of a non-empty log when it starts. So `etcd init` exempts only the process that is
waiting at the time, which is the documented use. A snapshot of an empty, initialized directory is covered by
[bug-etcd-init-on-empty-member](etcd-init-on-empty-member.md).

**Cost.** `etcd init` before `etcd run` no longer skips the wait; it has to be repeated once the member waits.

**Test.** `test_rollback_does_not_bring_an_exemption_back` in `tests/cluster/test_etcd_members.py`.
