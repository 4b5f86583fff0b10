# A data server reported read errors after they had ended

**Found by** the simulator. After transient disk errors, `status` kept saying `one of its disks gives read errors` with every chunk intact.

**Cause.** The check of suspect chunks set the replica's flag for any read error, even if it then found no corrupt chunk. Only the next check
clears the flag, and none runs without a suspect.

**Fix.** The flag is cleared after that check if no chunk is corrupt. It costs nothing.

**Test.** Seed 296 of `leasefs_simulate` showed it at the commit that added the server list. No test is specific to it.
