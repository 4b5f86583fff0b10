# Many wide files deposed one metadata server after another

- **Found by** an independent tester, a model, with 20,000 to 30,000 open files of 4,096 stripes, when their client's lease ended or
  a data server restarted.
- **Cause.** Single steps visited every stripe of every such file and outlasted the leader lease. Each successor repeated them.
- **Fix.** Deletions are queued once for each server, in the paced task. A registration tests membership without listing stripes.
  An update holds a bounded number of replicas. The count of degraded stripes visits a million, and computes the rest from the ring.
- **A second cause.** With that alone the restarted server was still not up after 70 s: its listing named all 123 million empty stripes,
  between the steps that planned them. A listing now has at most a million stripes of files that are in it only because they are open.
  The server asks for the others if it stores any of their replicas. The simulator shrinks that limit.
- **Cost.** Beyond its million the count of degraded stripes is an upper bound, which is exact while one failure domain is down.
- **What remains.** The leader lease is still renewed on the thread that runs these steps, so this is no proof for other steps.
- **Test.** `WideFilesTest` compares the CPU time of the longest callback with that of one pass over all stripes. At the end of a
  lease with 3,000 files, it fell from 918 ms to 13 ms.
