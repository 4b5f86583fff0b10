# Some values of a data server's configuration were misread

**Found by.** An independent tester, a model.

**Symptom.** `failure_domain = "rack1 "` or `"Rack1"` beside `"rack1"` was another domain, and `""` meant the server's
name, so both mirrors lay in one rack. `index_memory = 4` was accepted, and writes failed. `data_dir = "/a, /b"`, `"/a
"` and `"~/x"` created a directory with that literal name.

**Cause.** The values were used as given.

**Fix.** The metadata server gives a domain the spelling of the first server that differs only in case or surrounding
spaces. A data server refuses an empty domain, an `index_memory` below 1 MiB, and a missing `data_dir` with a stray
space, comma or `~`.

**Not chosen.** Refusing the second spelling would stop the servers of a running cluster at its upgrade.

**Cost.** None.

**Test.** tests/cluster/test_configuration_values.py.
