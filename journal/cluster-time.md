# One clock per term, and election by appending

## Problem

Stamps order overlapping writes, so they must stay ordered across a failover, between clients that have
and have not heard of it. Ticket expiry must stay safe too.

## Options

1. Standbys track the leader's clock, and the successor hands out its own *interval* until grace ends.
   Writers never pause, but a cold start needs a second mechanism, and the interval widens by 200 us
   per second of grace, which every write call pays.
2. Every term is a cold start above a journaled ceiling. Tickets name their term and are compared with
   that term's clock, so the jump expires nothing. New stamps on a file wait until its other writers have
   reconnected or expired.

## Choice

Option 2: one mechanism, exercised by every failover. Because layouts are journaled, the wait is per file
and not for the whole grace period. The price: if a writer of a file is unreachable during a failover, new
writes to that file wait up to one lease. Commits of data already written do not wait. A checkpoint cannot
finish without that writer in any case.

## Election

etcd's leases have a minimum of about 2 s at default settings, which is the whole budget for the first
commit after a failover. So the journal elects its own leader: a successful append is a 1 s leader lease,
and a standby that has seen nothing for that long appends at the next index. When etcd is slow because a
checkpoint saturates its disk, the standby's append queues behind the leader's and fails, so load alone
causes no failover.
