# Opens without a request

## Problem

With [all names leased](cache-leases.md), a repeated `import xarray, netCDF4` still sent 1,114 OPENs and as many closes, for bytes that were in the mount's data cache.

## Options

An open descriptor must keep its file after another machine has removed it. That is what the layout is for.

| Option | Verdict |
| --- | --- |
| Keep every closed handle | 4,000 mounts with 1,100 handles are 4.4 million soft layouts, and each delays the deletion of its file |
| Open in the background at a revocation, and fail with `ESTALE` if that is too late | A mount that is paused for a second would lose files that it keeps today |
| The same, but keep serving the cached bytes | Wrong if the file was written before its removal |
| The server retains removed files while a client that defers opens has not confirmed a revocation | Chosen. The retention after a failover already does that, and ends when space is needed. |

The client says when it starts and stops deferring, so an idle or dead mount without such opens retains nothing. Only a file that the mount has opened before is deferred. Its old ticket
reclaims it after a failover, and stands for the permission if the mode has changed since the open.

## Result

Behind 200 us with a trusted clock, three repeated imports each, at a load of about 110 on 32 cores. The runs did not alternate.

| | All requests | Seconds | Local disk |
| --- | --- | --- | --- |
| Without | 2,207 to 2,251 | 4.10, 4.41, 4.18 | 0.90, 0.99, 0.87 |
| With | 116, 52, 36 | 1.75, 2.21, 2.48 | 0.75, 0.76, 0.83 |

The first import on a mount gains nothing. Libraries above a sixteenth of `mount_cache` are still opened and read from the data servers.
