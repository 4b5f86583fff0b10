# Failed write-backs delay an unlock on a full cluster (open)

**Found by.** An independent tester, a model.

**Symptom.** An unlock after 2.6 MB of stores took 68 s, on a full cluster with injected faults.

**Likely cause.** After one write-back has failed with `ENOSPC`, each further page fails and is marked separately.

**Fix.** None was tried, and no test reproduces it.
