# A write stalls if two data servers have slow links (open)

**Found by** an independent tester, a model. A file left one server at 0.5 Mbit/s in 10 s. With two such servers, 24 MiB were not saved after 150 s.

**Cause**, from reading. A client reports a slow server only if its link is the only congested one. It takes two congested links for its own slow uplink.

**Not tried.** Reporting any minority of congested links. A throttled client uses one link at a time, so behind a slow uplink that could report healthy servers.

**Test.** `test_file_leaves_two_servers_behind_slow_links`, an expected failure.
