# `fstat` showed an old or an uncommitted size, and `open` a false `ELOOP`

Independent testers (models) found all three. The tests are in `tests/applications/test_kernel_size.py`.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| `fstat` after `realpath` missed a commit | The lookup that ended one call answered the GETATTR of the next. | The cached lookup has its system call, and answers only that. | `test_lookup_of_an_earlier_call_does_not_answer_fstat` |
| A crash took back a size that `fstat` had shown | The file's first write began during the round trip, and the client added it to the reply. | GETATTR always reports the committed size, except for `open` and `SEEK_END`. | `test_size_in_stat_survives_a_crash_after_the_first_write` |
| `open(O_CREAT)` gave `ELOOP`, or `EINVAL` for a FIFO | Another machine made the name between LOOKUP and CREATE. | `ESTALE`, after which the kernel resolves the path again. | `test_create_follows_a_symbolic_link_that_appears_meanwhile` |

The first fix costs two reads of `/proc` for each component. A caller that the mount may not trace loses the cache, so each component takes two
round trips instead of one, as it already did for a caller in another PID namespace.
