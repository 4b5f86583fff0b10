# A server whose link dropped large packets blocked every write to it

An independent tester, a model, dropped one data server's packets above 1,500 bytes, as a switch port without jumbo frames does. `put` timed out and lost its writes, and `status` was `ok`. A server that was cut off completely cost 2 s.

## Cause

Heartbeats and PINGs passed. The client replaced its silent write channel every 3 s, but each answered PING ended the run of failures, so it never reported the server.

## Fix

A write channel that is stuck again before any WRITE has been acknowledged makes the server unreachable for that client, which reports it like any other.

Still open: a server that answers every large WRITE with a checksum error, as behind a defective network card, is not reported. Its effect on an overloaded cluster of 200 servers was not measured.

Test: `test_file_leaves_a_server_that_answers_pings_but_receives_no_payload`.
