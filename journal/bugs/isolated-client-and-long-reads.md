# A client without most data servers, and a long read under commits, time out (open)

The manual recorded both. Each has an expected failure in `tests/cluster/test_slow_paths.py`. The options for what stays open were judged from the code, and not built.

**A client that cannot reach most data servers** loses its uncommitted writes after `operation_timeout`, with an error. Acting on its reports
moved shared checkpoints off healthy servers ([degraded-servers.md](../degraded-servers.md)). So did the limit of two rejected servers
per minute, which a tester saw fail a client without 4 of 10 servers. Both are now fixed for a file of up to 1 GiB with no other writing client: after 30 s
of reports it leaves every reported server, at the cost of copies and an uneven placement. A shared or larger file would crowd onto a few servers, and stays.

**A read that needs more than half a lease** fails with a timeout while commits never pause. Nothing is lost. Renewing the reader's hold would make the
writers' commits time out instead, and lose their writes. A fix needs replicas that serve older versions.

## Lost leases and servers marked down under load

Neither showed on one machine. With the write throttle, 120 mounts behind four links of 48 Mbit/s wrote segmented, strided and grid checkpoints of 160 MiB to 20
servers of 8 Mbit/s, three times each, at a load average of about 200 on 32 cores. All nine verified, 2 to 3% of the segments were resent, no lease expired
and no server was marked down. The old code did not run this load, so it says nothing about the cause, and nothing has run on separate machines.
