# A new file lost a set-group-ID bit that Linux keeps

**Found by** an independent tester, a model. Mode 02644 became 0644 for a creator outside the group.

**Cause.** The bit was always cleared, but `mode_strip_sgid` clears it only together with group execute.

**Fix.** The same condition.

**Cost.** None.

**Tests.** `NamespaceTest.SetGroupIdDirectoryPassesItsGroupOn`.
