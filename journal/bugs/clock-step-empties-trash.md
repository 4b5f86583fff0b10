# A forward step of the wall clock emptied the trash

**Found by.** A model that compared the manual's promises with each other.

**Symptom.** Entries expired by the active metadata server's wall clock alone, although the manual said that wall clocks
do not matter.

**Cause.** An entry had only a wall time as its expiry.

**Fix.** It also has an expiry in cluster time, which is monotonic, and both must have passed. Cluster time alone would
not do: it advances by up to ten minutes at a failover. Entries of earlier releases have only the wall time.

**Cost.** Cluster time stands still while no metadata server is active, so an outage keeps entries longer.

**Test.** `TrashExpiryTest` in tests/unit/metadata/trash_expiry_test.cpp.
