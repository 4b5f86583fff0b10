# Busy clients starved a distant reader and a distant rename

**Found by** independent testers, which are models. With a round trip of 60 ms, a mount read nothing in 40 s beside three appenders. With 1.2 s, a rename over a name that another machine polled had not happened after 60 s.

**Cause.** Each change of the appender is a new epoch, so every ticket arrived outdated; a read asked for a hold only after a completed attempt.
A revocation blocked new directory leases for one second, whether or not the refused change had returned by then.

**Fix.** An attempt that sees three epochs takes a hold of up to 2 s, which delays the appender's commit. Fences that spare READs would cost the appenders nothing, but change the data servers' admission; that was not tried.
The inodes of a refused change are not leased until a second after it is admitted, or for one lease. That also ends the hang of a write to a polled, running program, whose `ETXTBSY` needs 2 s without a refusal.

**Tests.** `StarvationScenario.*`.
