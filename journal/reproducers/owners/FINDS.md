# Restores: permissions and false marks

By an independent tester, a model, on commit 843ac38. Regressions are relative to eb682f0.
The reproducers are in `tests/cluster/test_restore_permission_records.py`; the unmarked parameters are the controls.
The promises are rows of the restore table in `docs/operations.md`: "Given another mode or owner, and then written" (1, 3, 5) and "Written or truncated" (2, 4).

| | Symptom after the restore | Cause | Regression | Test |
| --- | --- | --- | --- | --- |
| 1 | A `chmod 600` from before or during a rolling upgrade is undone, although the file was written after the upgrade. | `set_attributes()` ignores records of format 3. A data server of 8280f62 stores the mode record in `finished_transactions[1]` of its summary, which `decode_summary()` does not convert. A mirror that has the mode is ignored if another has reported the same version first. | No | `test_write_after_an_upgrade_keeps_its_mode_across_a_restore` |
| 2 | A sparse file with one intact mirror is incomplete if the other replica was moved away, as documented for an unreadable one, or if its disk is an older copy. | `DeletedFileDetector` infers a deletion from one missing replica. | Yes | `test_sparse_file_with_one_intact_mirror_is_readable_after_a_restore` |
| 3 | The `chmod` is undone if the stripe of the first later commit is lost, although other stripes have later bytes. | `commit_transaction()` resets `has_new_permissions` for all stripes. | No | `test_stripe_that_survives_a_restore_keeps_the_mode_of_its_write` |
| 4 | An intact file of one stripe unit is incomplete if two new data servers joined before the metadata server's upgrade, contrary to the documented order. | `register_server()` sets `has_new_identity` if the backup's `first_boot_id` is 0. | Yes | `test_servers_that_joined_during_an_upgrade_mark_no_file_after_a_restore` |
| 5 | Mode 2755, backup, `chmod 640` and a write give 2640. | `adopt_permissions()` clears `S_IXGRP`, so `clear_set_id_bits()` keeps `S_ISGID`. | Yes, for that bit | `test_restore_clears_the_set_group_id_bit_of_a_written_file` |

Not tested: handover offers, changes of failure domains, 9758cfc, and release abdb37c.
Lead: with 1 or 3, an older owner record on another stripe may give the file to an intermediate owner.
