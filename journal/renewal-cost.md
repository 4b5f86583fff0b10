# The cost of RENEW

## Problem

RENEW signs a ticket for every layout of a client: 200,000 per second with 500,000 layouts. On a busy
machine that took 2.3 to 5 us per layout, and near 400,000 layouts the active server missed its leader
lease. A profile put about 80% of the handler into loading layouts and their segments, and 4% into
signing. The guess had been that signing and allocation dominate.

## Changes

Measured in the simulator with 4,000 clients and 200,000 layouts, three concurrent runs of each variant
on a loaded machine. The handler's time is from `perf` over the whole run, setup included; the process
time is for 10 simulated seconds of renewals and includes the scripted clients.

| Variant | Handler, s | Process, s |
| --- | --- | --- |
| A message per layout | 1.64, 1.78, 1.93 | 3.68, 4.04, 4.15 |
| Each layout serialized at once from a reused message | 1.85, 1.90, 1.62 | 3.77, 3.95, 3.16 |
| That, and layouts prefetched in three passes | 0.81, 0.92, 0.90 | 2.68, 2.90, 2.86 |

Prefetching halves the handler. Early serialization gains nothing measurable in total; it stays because
it takes work out of the one callback that sends every reply after a journal append. That effect was
not measured by itself.

The cost is still linear in layouts. One renewable ticket per client would remove it, at the price of a
second ticket on every I/O.
