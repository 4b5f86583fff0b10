# After a restore, a late server's root squash overrode its later removal

**Found by** an independent tester, a model, from reading. One data server knew only "squash on", another also the later "off". If both
came late after a restore, in that order, the key stayed squashed.

**Cause.** `squash_change_id` ordered the changes, and also told which clients may hold handles from before the squash. For the second purpose,
the adoption of a late policy allocated a new id, which made it the latest change.

**Fix.** The adoption keeps the change id, and records its own in `squash_adoption_id`.

**Test.** `test_latest_squash_change_wins_among_late_servers` in `tests/applications/test_key_policy_enforcement.py`.
