# A fence is a new epoch

## Problem

I7 forbids a conflicting grant until old tickets are refused, also after a voluntary return. A fence per
returned layout would be 4,000 clients x 4 files x 200 servers = 3.2 million entries per checkpoint, for
grants that almost never come.

## Options

1. A fence per stateid, coalesced. Precise, but it costs the common case and needs a second admission
   rule beside the placement epoch.
2. Only epoch fences, issued lazily. The metadata server remembers which ranges were released, and raises
   the file's epoch when a conflicting grant is requested. Other holders fetch a new ticket and resend
   what was in flight.

## Choice

Option 2. A checkpoint sends no fence at all; a recall from 4,000 clients is one entry per server. The
known weakness, that one fence disturbs every holder, matters little: holders have whole-file layouts, so
an exclusive grant recalls all of them anyway. Expiry needs no fence, and eviction has its own.

A server that has been dead for a day must not delay every fence by a lease. So data servers hold a lease
too (`serve_until`), and each heartbeat reply carries the unacknowledged fences. A first version extended
`serve_until` without them; a server could then miss a fence, be skipped as lapsed, and resume.

## Placement changes use the same step

The first design copied in the background, recalled, switched, and copied the remainder. Instead the
target joins as an additional writable mirror in a new epoch. Every later commit needs its
acknowledgement, so it only has to fetch what was committed before, and no recall is needed. Commit also
waits until a full set of mirrors is in sync. Without that, a commit on (survivor, syncing target) is
durable twice but unreadable after the survivor dies, which breaks P1. Such a fence now [covers only the changed stripes](stripe-fences.md).
