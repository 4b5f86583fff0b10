# A deposed metadata server's stopped clock validated expired tickets

**Found by.** An independent tester, a model.

**Symptom.** A virtual machine that runs a data server and the active metadata server is paused with its clock for longer than a lease. A standby takes over
and revokes the lease. The machine resumes without a route to etcd and the other metadata servers. Its data server then accepts READ and WRITE under the
expired ticket, even if it reaches another data server that reports the expiry. That breaks P2, and is not among the exceptions in guarantees.md.

**Cause.** `ExpiryVerifier` accepts a PROBE reply as a clock source (`query_source`), and let it override a peer's verdict (`verify_expiry`).
`probe_clock` answers without a leader lease, until the server resigns after 3 s on its own clock. Peers on the same host are excluded, but the metadata server is not.
The defect precedes 43ef7e9, which fixed only the stop of the data server alone.

**Test.** `test_deposed_metadata_server_validates_no_expired_ticket`. In its control, the metadata server's clock continues.

## The metadata server overrides a peer (fixed)

**Fix.** An override needs a second PROBE with `should_confirm_term`. Its reply waits until a journal entry that was sent after the request is stored, which a
deposed server cannot achieve. A check of the leader lease would not suffice: it runs on the stopped clock, and holds for up to 1 s after the pause.
The probes of clients and links are unchanged.

**Cost.** One optional field. An overridden request waits for the next journal entry, up to 200 ms when idle, and gets kFenced if none is stored within 500 ms.
A metadata server of an earlier release ignores the field and overrides as before.

**Test.** `test_deposed_metadata_server_does_not_override_a_peer`.

## The metadata server answers before any peer (fixed)

If no peer answers within the hedge delay, or the metadata server was the last source, `query_source` still accepts an unconfirmed PROBE. Such writes cannot be committed.
Confirming the term there was considered and not built. That source serves all I/O of a server whose peers are down or slow, so each request would wait up to 200 ms for a heartbeat
entry, or force an append to etcd, and would stall during each election in etcd. There was no time to measure that under load.

It was [built later](../trusted-clocks.md#a-deposed-metadata-server-as-the-clock-source), with a forced append.
