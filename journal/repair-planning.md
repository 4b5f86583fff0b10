# Finding the replicas to move

## Problem

A restarted data server needs a listing, a dead or draining one needs its replicas moved, and `status`
needs counts. None of this may slow down creates and commits.

## Index or scan

A per-server index of files costs 200 insertions per created file at 200 servers, on the path of
4,000 ranks that each create and delete a lock file. A scan costs nothing until something is wrong. The
scan was chosen, limited by its own size (a pause of 200 ns per stripe scanned), and one scan serves all
servers that ask for a listing together. Files with writers are in a set of their own and never wait for
it. The price: the scan does not yield, so with tens of millions of stripes it pauses the server for
a noticeable time while a server is down or draining. That size was not measured.

## One planner

Repair, drain and rebalance differ only in how a replica's server is classified (healthy, absent,
leaving, unwritable, down). The planner adds replicas until a full set will stay, retires one only
against a replacement, and removes the rest only when a full set is in sync and up.

- Retiring without a replacement was rejected: on a two-server cluster a restart would cause a copy.
- The last in-sync replica is never retired, even at version 0. It may be the only holder of
  uncommitted batches that clients have freed, and two empty replacements would both be "in sync".
- A syncing replica must reach the version of the first update that told it to sync, not the current
  one, which it might never catch while commits continue.

## Rebalance

It balances sizes estimated from file sizes. Reported usage lags behind moves and includes
preallocation, so a plan based on it could oscillate. Each move must lower the higher utilization of its
two servers by 1%, which ends the process.

Moves are not journaled. After a failover an unfinished move looks like a surplus replica, is removed,
and is planned again. The first version planned before that removal: the new server's syncing replicas
counted as load, the plan was empty, and the rebalance ended with 3 of 24 replicas on the new server. It
now plans only when no stripe is moving.

## Failure detection

A heartbeat counts as progress at its arrival time less the reported disk stall, so silence and a hung
disk share one timeout. Lateness of the detector's own timer is credited to every server. While more
than a quarter of the servers are slow together, the timeout is ten times longer: moving replicas
between servers that share an overloaded disk only adds load.
