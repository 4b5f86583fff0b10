# Servers that return, share a name or leave

## A mirror that restarts

A written file retires a dead mirror after 0.3 s and starts a full copy. The mirror stayed retired when it returned
a second later, and the commit waited for that copy.

| Option | Verdict |
| --- | --- |
| Wait longer before retiring | Lengthens the stall of every real failure |
| Reinstate the mirror and drop the replacement | A server that keeps crashing restarts the copy each time, which then never ends |
| Reinstate it beside the replacement; the first full set in sync stays | Chosen. Writes go to one more server meanwhile |

A server that registers with an empty disk is not reinstated: it would only halve the source's bandwidth.

## Deadlines

Four timers dropped the writes of a commit that waited for an advancing copy: the retries of LAYOUTCOMMIT, those of
CONFIRM, the loop around both, and the deadline of a recall. A new error code for "wait, it advances" would have
made older clients fail, so any error can carry `is_progressing`, which restarts the timeout of the retry.

Progress is counted per server, not per replica, because a copy may be queued behind others. The first version
also required the target to be up. With a disk of 2 MiB/s, one transfer outlasts `failure_timeout`, the target was
down at every check, and the commit timed out while the copy ran.

A recall needs no such evidence. While the file lacks replicas the holder cannot commit, and its own timeout ends
the wait, so the deadline simply moves.

## Duplicate names

An id on the disk cannot tell a second disk from a replaced one: both are empty. The address cannot either, since
cloned machines advertise the same one. What differs is whether the previous process still runs, so the metadata
server calls it. A restart has closed its connection or has been silent for `failure_timeout`, and does not wait.
While the owner reconnects, as after a failover, a process that has neither a used disk nor its address must wait.

## Removal

Forgetting a server at once would let a new term complete a fence while that server may still admit tickets. The
removal and the end of its last `serve_until` are therefore two records, and the command returns after the second.

## Space for drains

Targets were chosen by the free space in their last heartbeat, which knew nothing of the copies under way, and down
to the last byte. Moves now count those copies and leave 10% of used plus free space. A share of the capacity would
block every drain on a disk that other programs have mostly filled. Repairs may use that reserve.
