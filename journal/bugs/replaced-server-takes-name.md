# A replaced data server took its name back at a failover

An independent tester, a model, replaced a data server under its old host name, and let the old machine boot again. At a failover the old one registered first.
The replacement was refused from then on, although the address led to it. `status` was `ok`, and one more stopped server made files unreadable.

## Cause

An equal address counted as a restart of the owner, which need not wait for the owner to reconnect.

## Fix

An equal address counts only with the owner's disk or an empty one. Any other process waits until the owner has reconnected or is down.

The old machine still gets the name while the replacement is down, because it cannot be told from an old disk that an operator has put back.
So while two processes claim one name and one address, `status` shows the server as impaired.

Test: `test_replaced_machine_does_not_take_the_name_after_a_failover`.
