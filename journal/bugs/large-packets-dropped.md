# A server whose link dropped large packets blocked every write to it

An independent tester, a model, dropped one data server's packets above 1,500 bytes, as a switch port without jumbo frames does. `put` timed out and lost its writes, and `status` was `ok`. A server that was cut off completely cost 2 s.

## Cause

Heartbeats and PINGs passed. The client replaced its silent write channel every 3 s, but each answered PING ended the run of failures, so it never reported the server.

## Fix

If write channels keep getting stuck for 10 s without an acknowledged WRITE, the server is unreachable for that client, which reports it like any other.
The first version reported the second stuck channel. `OnlyWritesToMovedStripesAreRepeated` showed that this blames healthy servers behind a queue of 3 s.

A server that answers with checksum errors, as behind a defective network card, is reported too, once the batch has been retried for 2 s.

The effect on an overloaded cluster of 200 servers was not measured.

Tests: `tests/cluster/test_large_packet_loss.py`.
