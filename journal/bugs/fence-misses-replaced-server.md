# A replaced data server accepted a ticket after its recall

**Found by** an independent tester, a model. A data server was partitioned from the metadata server, or paused, and a replacement took its
name at another address. `recall` and `evict` then succeeded at once, and the old process accepted READ and WRITE under the old ticket for 8 s.

**Cause.** Acknowledgements of fences are kept per server id, so the replacement acknowledged for both processes.

**Fix.** Before a new process with another address or disk takes a name, the metadata server journals a fence without a file or client, which
expires at the name's `serve_until`. Until then, fences complete only when their tickets have expired. A new term that finds such a fence
waits for the inherited expiry. Servers of 8280f62 accept the record and ignore it.

**Cost.** After a change of address or a start with an empty disk, recalls, evictions and grants that need a fence wait up to one lease, as they
would if the server had stayed down. A failover in that time restarts the wait. A restart with the same address and disk costs nothing.

**Remains.** A copy of the disk on another machine that also takes over the address cannot be told from a restart.

**Test.** `test_replaced_server_refuses_a_recalled_ticket`, with and without a new term.
