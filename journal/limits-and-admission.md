# Limits end in a refusal or in fair waiting

Plain use stopped 0.3.0 at its own limits; see the bugs [open-logs-deadlock](bugs/open-logs-deadlock.md), [unadmitted-metadata-growth](bugs/unadmitted-metadata-growth.md) and
[aborts-create-replicas](bugs/aborts-create-replicas.md). The options below were compared by reading the code; only the chosen ones were built.

## Admission of metadata

| Option | Result |
| --- | --- |
| One limit for all growth | A full namespace would refuse `rm` into an empty trash, and the `flock` with which HDF5 opens a file for reading. |
| A separate limit for each kind | It refuses use that fits today, such as many open files in an empty cluster. |
| **One limit, and beyond it a share of 1/16 for each of trash, locks and layouts** | Chosen. Writers are admitted up to 5/4 of the limit, so they still work when all three shares are used. |
| Charging a writer for all its stripes in advance | 8 kB for each file of 800 stripes: 512,000 small files would be refused although they fit. |

Commits and repairs cannot be refused, and still enlarge the state: 4 bytes for each stripe that gets data, and 6 for each that moves.

## A cluster that is already full

Under its alarm etcd accepts no write, and no entry can be deleted before a snapshot covers it. So only more room helps.

| Option | Result |
| --- | --- |
| Compressed snapshots | Smaller, but they cannot be written under the alarm either. |
| A higher quota when a member starts with a full database | The metadata server learns its limit from that quota, so the limit would rise too, and differ between members. |
| **etcd always gets three times `quota`** | Chosen. A full journal and a snapshot of 4.9 times the limit fit. The same reserve takes the growth that cannot be refused. Twice was too little for the 320% that a tester reached. |

A member's database file can thus reach 24 GiB with the default, but only in those cases.

## Messages that grow with the state

| Message | Bound |
| --- | --- |
| APPLYFENCES | Pages of 128 KiB. One message with all fences had to succeed within 1 s, or it was repeated until they expired. |
| A heartbeat's reply | 1 MiB of fences. With more it has none, and no `serve_until`, which must not reach a server before them. |
| DESCRIBELAYOUT | Pages of 256 KiB of holders, and none for `fsck`. |

## Abort records

| Option | Result |
| --- | --- |
| No abort if the client has saved all writes | It helps a killed process, but not a crashed machine. |
| A replica without a log applies the record in memory | After a restart it is behind a version that no peer has. |
| Heartbeats list uncommitted layouts, and the metadata server answers with records | Work in every checkpoint. Migrations and commit rounds rely on all records existing once no abort is pending. |
| **The flush asks which stripes at version 0 have a log** | Chosen. A stripe also gets the record if all its replicas that are in sync are down. |

A batch that reaches an empty stripe after that question, or only a server that is down, keeps its space until the file's next abort or its deletion.
