# A deposed metadata server's stopped clock validates expired tickets (open)

**Found by.** An independent tester, a model.

**Symptom.** A virtual machine that runs a data server and the active metadata server is paused with its clock for longer than a lease. A standby takes over
and revokes the lease. The machine resumes without a route to etcd and the other metadata servers. Its data server then accepts READ and WRITE under the
expired ticket, even if it reaches another data server that reports the expiry. That breaks P2, and is not among the exceptions in guarantees.md.

**Cause.** `ExpiryVerifier` accepts a PROBE reply as a clock source (`query_source`), and lets it override a peer's verdict (`verify_expiry`).
`probe_clock` answers without a leader lease, until the server resigns after 3 s on its own clock. Peers on the same host are excluded, but the metadata server is not.
The defect precedes 43ef7e9, which fixed only the stop of the data server alone.

**Test.** `test_deposed_metadata_server_validates_no_expired_ticket`. In its control, the metadata server's clock continues.
