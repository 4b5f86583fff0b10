# One verdict for the cluster

## Problem

With both standbys dead, `leasefs status` looked as it does in a healthy cluster, and its exit status was 0. The alert rules had thresholds of
their own, and knew nothing of etcd's members or of backups.

## Where the verdict is computed

| Option | Verdict |
| --- | --- |
| In the command, which contacts every node | It needs etcd's certificates on a client, and the metrics would need a second implementation |
| In the alert rules | Sites without Prometheus get nothing |
| In the active metadata server (chosen) | One function serves the command and the gauges. Two generic rules replace eight. |

Rules that need a history (failovers, latency, corrupt extents, a repair of over 30 minutes) stay in Prometheus.

## How the active server knows its standbys

A standby that answers a call may still be cut off from etcd, or stuck at a record that it cannot apply. So each one writes to etcd, once a second, the
term and the leader's time of the last entry that it has applied. The active server subtracts that from its own clock. One comparison covers dead,
isolated and lagging servers, and needs no wall clocks. An etcd lease would have deleted the key of a dead server, and with it the evidence that one is missing.

## Backups

"No backup" as a warning from the first second would make every new cluster and every test cluster unhealthy, and teach operators to ignore the verdict.
The age therefore counts from the first start until there is a backup.
