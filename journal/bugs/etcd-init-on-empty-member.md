# `etcd init` on an empty member lost closed files

**Found by** an independent tester, a model. One member lagged, one had an empty disk, and the third was unavailable.
The manual said to run `etcd init` on each member that waits. The empty and the lagging member formed a quorum, and files
that had been closed were gone, also after the intact member returned.

**Cause.** `etcd init` meant two things: "this directory starts a new cluster" and "start without the missing member".
On an empty directory it gave the first, and etcd derives a new cluster's ids from the member list, so the "new" member
was a voter of the old cluster with no entries.

**Fix.** An empty, initialized member votes only in a cluster that a majority of such members has created, under a new
random token ([bug-etcd-member-from-before-restore](etcd-member-from-before-restore.md)). They wait while they reach a
member with a log. Twins: `etcd init` on a waiting member whose directory is a file copy now fails, and two initialized
empty members no longer displace an intact third.

**What failed.** Ignoring the exemption only while a *waiting* peer publishes a log: the peer with the longest log starts
etcd as soon as the others are present and empty, and then publishes nothing. A running member that was never seen as new
therefore blocks the creation too.

**Cost.** The first member of a new cluster waits for a second, and up to 5 s for the third. A later one joins as a learner.

**Tests.** In `tests/cluster/test_etcd_members.py`: `test_initialized_empty_member_forms_no_quorum_with_a_lagging_one`
(the order with the empty member first failed before; in the other order etcd itself can refuse), `test_initialization_of_a_waiting_copy_is_refused` and
`test_two_initialized_empty_members_do_not_replace_an_intact_one`.
