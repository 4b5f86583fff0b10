# An invalid compressed block was committed

**Found by** a model, while it designed compression, and stated in the journal as a limit. A client whose compressor or
memory produced an invalid block with valid chunk checksums stored it on both mirrors. The commit succeeded, and reads
failed.

**Cause.** A server did not decompress a WRITE.

**Fix.** It decompresses each block, off the event loop, and refuses the batch with `kCorrupt`. The client then fails the
write, since it cannot decompress the batch either. A copy from a peer was already verified by its source.

**Rejected.** A check in the client: it would not protect against older clients, nor against damage before the chunk
checksums are computed.

**Cost.** About one core per 1.5 GiB/s of original bytes that a server receives compressed, by the figure in
[compression](../compression.md). Uncompressed writes are unchanged.

**Tests.** `WriteWithAnInvalidBlockIsRefused` in `tests/unit/data/compression_test.cpp`.
