# A restore served old bytes after a change of a failure domain

**Found by** an independent tester, a model. Two servers shared a domain in the backup. One moved to another domain, and the two took a commit alone.
After the restore, and before either had reported, `get` returned the older content.

**Cause.** Unreported servers counted with the domains of the backup.

**Fix.** If a reported server list has another domain for a server that has not registered since the restore, that server gets a domain of its
own, `NAME (unknown)`, until it registers. Adopting the listed domain would be wrong for a list that is older than the backup.
No list shows the change if all reporting servers were down since before it, so each awaited server that has not registered counts as a domain too.

**Cost.** Restored files wait for two servers that are in one domain, until one reports or both are drained.

**Test.** `test_restore_waits_for_a_server_with_a_new_failure_domain`.
