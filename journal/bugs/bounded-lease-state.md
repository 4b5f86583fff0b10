# A client lost its writes with too many layouts, or after 33 failovers

**Found by** an independent tester, a model. With 20,000 files of 30 exclusive ranges each, every reply to CONNECT exceeded 32 MiB. And a client that was paused through 33 restarts of the metadata server got `EIO`, although it kept its lease.

**Cause.** CONNECT and RENEW listed all layouts. The settings kept the clocks of 32 terms, whoever had stamps to verify.

**Fix.** The list ends at 24 MiB; a client has always fetched the layouts that a list omits, at one request for each and each renewal. Clocks beyond 32 are dropped only `eviction_timeout` after the last client has connected. A crash loop of 1,024 terms still forgets them.

**Tests.** `LayoutsBeyondTheSizeOfARenewalStayUsable` and `WriterKeepsItsStampsThroughManyFailovers`.

**Still open**, by reading: that crash loop, and the CONNECT request, which is not paged.
