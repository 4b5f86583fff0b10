# An open descriptor got EACCES after a lease expiry

Found by an independent tester, a model, with a file that was created with mode 0444 and kept open for writing.

After an expiry the client opens the file again by its id, and the server checked that against the present mode. The request now carries the handle's last ticket, which proves the access that it had. Tickets
have a new `may_write`, because a recall may have left the handle without a writable segment. An exemption for the owner would have missed a `chmod` or `chown` by someone else.

Cost: two bytes in a writer's ticket. A holder of a per-user key can keep a ticket as it can keep a descriptor; revoking the key ends both.
Test: `test_descriptor_keeps_its_access_after_a_lease_expiry`.
