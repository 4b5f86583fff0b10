# A file stayed on a server whose link was nearly dead

- **Found by** an independent tester, a model. With 500 kbit/s to one of six data servers, `fsync` of 8 MiB gave `ETIMEDOUT`. With that link down, it took a second.
- **Cause.** The server answered PINGs and heartbeats. The metadata server's rule for slow links needs waiting RESERVEs and a busy cluster to compare with, which one
  small writer probably never gives it. The client took any congestion for that of its own uplink.
- **Fix.** If a WRITE fails on the only congested link, and other links have carried WRITEs, the client reports that server. Those failures do not
  throttle it, unless the repetitions fail too; then [ticket renewal](slow-uplink-livelock.md) lets them finish.
- **Cost.** The first lease is still lost, and `status` says that a client cannot reach the server. Two slow servers at once count as a slow uplink.
- **Test.** `test_file_leaves_a_server_behind_a_slow_link` in `tests/cluster/test_slow_paths.py`.
