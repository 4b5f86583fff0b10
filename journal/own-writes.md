# The only writer reads its own writes

## Problem

Classic netCDF reads each 8 KiB block before it writes it. Each such read committed the handle's writes, or asked the
metadata server for the end of the file, and writable handles had no read-ahead. With a round trip of 0.2 ms,
netCDF-Fortran wrote 3.5 to 9 MiB/s where a Fortran stream wrote 217.

## Options

| Option | Verdict |
| --- | --- |
| Read from the unacknowledged batches | They are freed within milliseconds, and have no index by offset |
| Let data servers return uncommitted batches | A round trip per read, and a second index on each server |
| Copy every write into a cache | One more copy for each checkpoint, which MPI-IO, HDF5 and Fortran open for reading too |
| Copy 64 KiB, and the cache's capacity again after each read | Chosen |
| Also beside other writers | Their newer writes would be missed, and own ones need their stamps to be merged with committed bytes |

A read whose uncommitted bytes are not all cached commits as before. That happens at most once per cache capacity of
sequential writes, and the bytes then come with read-ahead. Pages for the kernel's cache always commit first, because
other processes see them.

## Result

MiB/s through a mount, with a round trip of 0.2 ms and 4 data servers; netCDF-Fortran writes 63 MiB of random values, which a
second mount verifies. Three alternating runs at a load average of 37 to 160 on 32 cores, so only ratios mean anything.

| Program | Before | After |
| --- | --- | --- |
| `pwrite` of 8 KiB | 159, 79, 226 | 185, 99, 204 |
| netCDF without fill values | 11, 12, 10 | 81, 49, 99 |
| netCDF with fill values | 4.2, 2.4, 3.9 | 37, 31, 55 |

What remains is the kernel's requests: netCDF makes two calls per 8 KiB block, and about twice as many with fill values.

## What the view lease had to learn

The earlier shortcut for an only writer relied on a data server's fence to reveal an eviction, so it excluded holes and the
end of the file. Now the view lease does that. Two changes reached an only writer neither by a recall nor through that lease:

- After an eviction only commits waited for the lease. A writable read must also see uncommitted writes, so writable grants
  wait too, for at most 0.5 s.
- Another client's mark of lost writes changes the view without a recall. Its reply now waits until the only writer has
  given up its lease.

A read is therefore no longer proof that its own handle's writes are committed, which the history check had assumed.
