# A rename failed beside a killed writer whose writes were saved

Found by an independent tester, a model: up to 18 of 650 renames of a directory gave `EIO` while writers below it were killed.

The mount commits a killed process's writes and closes with `abort`, so that `lost_transaction_count` shows the unfinished file. A rename that was waiting for that layout took the abort for a loss.
The close now also says that the writes are saved.

Cost: none. Test: `IncompleteFileScenario.UnfinishedCloseDoesNotFailAWaitingRename`.
