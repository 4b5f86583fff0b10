# A write stalls if two data servers have slow links

**Found by** an independent tester, a model. A file left one server at 0.5 Mbit/s in 10 s. With two such servers, 24 MiB were not saved after 150 s.

**Cause**, from reading. A client reported a slow server only if its link was the only congested one. It took two congested links for its own slow uplink.

**Fix.** A client reports congested links in up to two failure domains, if they are a minority of the domains that it has written to in the last 5 minutes.
Behind a slow uplink further links become congested, which ends the reports.

**Test.** `test_file_leaves_two_servers_behind_slow_links`.
