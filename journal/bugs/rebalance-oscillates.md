# A rebalance moved one replica back and forth without end

- **Found by** the simulator, with seed 1165 at 5d4ed76. An independent tester, a model, had seen a rebalance of sparse files that did not end.
- **Cause.** A server's load is its estimate, capped by its reported usage. Such loads are not additive, so no quantity falls with every move.
- **Fix.** A stripe does not return to the source of such a move during the same rebalance and term.
- **Cost.** One set entry for each such move. A move that proves useless is not undone.
- **Test.** That seed, which `simulated_cluster` runs with 10 or more cores. No scenario forces it.
