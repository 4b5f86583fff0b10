# Commands and the library bypassed access checks

An independent tester, a model, found the first four. The last was found by comparing the server's checks with those of Linux.

| Effect | Cause | Fix |
| --- | --- | --- |
| Root's `put` gave another user's private file to whoever renamed it to the temporary name | It set the owner by name | It uses the id of the file that it has created, and fails if the name has another |
| A user kept a removed group for as long as the server's lookups failed | The last answer had no limit | An answer lasts 30 s; then the user's calls wait |
| `leasefs_link` pinned another user's unreadable file | Only a mount's kernel applied `fs.protected_hardlinks` | The server applies it |
| A keyless `du` showed the sizes in a directory without the search permission | The server hid attributes only from per-user keys | It hides them from everyone, and commands and the library give `EACCES` |
| Root's `put` and `get` followed another user's link in a sticky directory | Only a mount's kernel applied `fs.protected_symlinks` | The server and `put` apply it |

`put` checks the temporary name just before its rename. Whoever can swap it in between can also replace the destination afterwards. `fs.protected_regular` is not repeated, because distributions differ on it.

## Cost

While the user database is down, holders of per-user keys can open nothing. Hard links to other users' files are refused even on machines that turn the protection off, and for a process that has `CAP_FOWNER` or `CAP_DAC_OVERRIDE` without being root.
A second tester found the latter; the server honours those two capabilities in no call.

## Tests

`tests/applications/test_command_access.py`, and `ConfinementTest.LinkNeedsTheRightToReadAndWriteAnotherUsersFile`. `FailingUserDatabaseDelaysUsersWithoutARecentAnswer` replaces a test that required the old groups to stay.
