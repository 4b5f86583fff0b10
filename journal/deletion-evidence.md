# Where servers delete data, and on what evidence

Testers, models, showed a dozen losses with one cause: what was unknown was taken for empty or superseded. This is every place that
deletes or replaces a replica, a segment, a record or an etcd directory. The list comes from a search for the calls that remove, rename
or truncate a file, and for the mutations that drop a replica or a record.

## Metadata server

| Place | Evidence | Lacked it |
| --- | --- | --- |
| `remove_replicas` drops a replica from a placement | A full set is in sync, in distinct domains, on servers that are up and have had a listing | [domains](bugs/mirrors-in-one-domain.md), [listing](bugs/resumed-server-skips-listing.md), [damage](bugs/damaged-replica-counted.md) |
| A new replica is in sync at once | `get_stripe_content` is `kNothing`. A later inventory with a version makes it sync | [drained servers](bugs/writes-on-drained-servers.md), [late servers](bugs/restore-late-servers.md) |
| An update omits a stripe, so its server deletes it | The placement lacks the server, the record is durable, the server has seen no later epoch, and it has reported since the last restore | [restore](bugs/restore-deletes-newer-replicas.md) |
| The update of a deleted file | The id was issued, and no such file exists. Files created after a backup are the documented exception | [old standby](bugs/standby-outlives-restore.md), [old backup](bugs/backup-from-stale-etcd-member.md) |
| An inventory's `REMOVE` | The file was truncated to 0 after the restore, and the replica has nothing from after it | [second restore](bugs/restore-keeps-uncommitted-data.md) |
| An inventory's `SET_ASIDE` | None is needed: the files are renamed | |
| A version from an inventory replaces the stripe's | It is higher, and the stripe has no record since the restore | [old disk](bugs/restore-old-disk.md), [unreadable](bugs/restore-unreadable-replica.md) |
| `trim_records` | Each of at least `mirror_count` writable replicas has reported the version as durable | |
| An abort record frees batches | The layout has ended, or is from before a restore and its file has been changed since | |
| The trash purges an entry | Wall time and cluster time have both passed its expiry, which a restore extends | [restore](bugs/restore-purges-undeleted-file.md), [clock](bugs/clock-step-empties-trash.md) |
| `remove` of a server | It is drained, which it is not while its inventory is awaited | |

## Data server

| Place | Evidence | Lacked it |
| --- | --- | --- |
| A new replica reports itself complete, which lets its source go | It has the stripe's version, and the batches of a complete peer or of every peer that is up. Those include a mirror from before the change | [no source](bugs/replacements-without-source.md), [empty disk](bugs/empty-disk-before-first-commit.md) |
| `confirm_loss` gives a chunk up | Every peer has refused it for 30 s without an I/O error, and none has a disk out of use | [drain](bugs/drain-of-unreadable-source.md) |
| `install_image` replaces a replica's state | The source has a higher version of this history. Local bytes fill the source's lost extents | |
| `remove_superseded_copy`, of two on one server | The other copy is complete, has been repaired from this one and read from its device, and no inventory is pending | [returning disk](bugs/returning-disk.md) |
| Compaction frees a segment | A durable manifest no longer needs it, and nothing holds it. Relocated bytes were verified; a corrupt segment stays | |
| A copy frees the segments of an earlier attempt | They have no live bytes, and a peer offers a later version | |
| A manifest supersedes earlier entries | It has their state, and blocked records are appended again | [disjoint damage](bugs/disjoint-damage.md), [short segment](bugs/short-segment.md) |
| Recovery cuts off a torn tail | Neither the header nor a later group proves it durable, and it is invalid. A read error fails the load | |
| Recovery deletes segments with another salt | An intact header or first group names the salt. Without one, segments go only if their names disagree on it | |
| The start removes `*.tmp` | By its name, it is a spare or an unfinished replacement | |

## etcd

| Place | Evidence | Lacked it |
| --- | --- | --- |
| `retire_data` moves a member's directory | It is empty, copied or has failed three trials, and a quorum of the others has accepted a write | [failed start](bugs/etcd-failed-start-erases-directory.md) |
| `retire_data` deletes a directory | `member.replaced` exists, so this one is the learner's of an interrupted rejoin | |
| `remove_replaced_data` | The member has been promoted, or has passed its trial, and serves | |
| `archive_foreign_data` | None is needed: the directory is renamed | [old member](bugs/etcd-member-from-before-restore.md) |
| `remove_old_identity` | It has this member's address; or its name while this directory is new and that address is dead; or it is a dead, unlisted learner | [moved member](bugs/etcd-moved-member.md) |
| Empty members create a cluster | A majority has had `etcd init`, and they reach no member with a log | [init](bugs/etcd-init-on-empty-member.md) |
| Journal entries are trimmed | A stored snapshot includes them | |
| `metadata restore` replaces a journal | `--force` | |
