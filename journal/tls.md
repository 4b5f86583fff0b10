# TLS for all connections

Connections were authenticated, but a relay could read and change everything after the handshake, tickets included. The target was TLS 1.3 as one
setting that no peer can downgrade, with no certificates to manage, for 0.4 CPU-s per GB at each end.

## Options

None of the rejected options was built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Who decides | Every program has the value, and a mismatch is refused | Peers adopt the metadata server's value: a data server accepts connections before it knows that, and a client could not require TLS without a setting anyway |
| The server's identity | A certificate for the existing signing key, which every key file already pins | An external PSK: all holders of `client.key` could impersonate servers. A derived authority, as for etcd: key files do not hold its public key. |
| The client's identity | The existing proof, bound to the exporter | Client certificates, which would duplicate roles, user ids and serial numbers |
| Order | Hello and Challenge first, then TLS | TLS first: it saves no round trip, and a mismatch or another version would look like garbage |
| I/O | A BIO over the stream's own buffers | A socket BIO: a system call per record, and no receive timestamps. Kernel TLS does not work on the test machine. |

The value takes the upper byte of the Hello's role, which was always zero. Without TLS, the bytes on the wire are therefore unchanged.

## Cost

One mount writes 1 GiB of random data in calls of 1 MiB to two mirrors, and another reads and compares it. The table has CPU-s of the whole process per GB
that it transfers, in three alternating runs on a Xeon with 32 cores and a load of 136 to 178.

| Process | `none` | `tls` | Added |
| --- | --- | --- | --- |
| Writing mount | 0.35, 0.41, 0.40 | 1.12, 0.97, 1.06 | 0.56 to 0.77 |
| Receiving data servers | 0.52, 0.61, 0.59 | 1.01, 0.94, 1.02 | 0.33 to 0.49 |
| Sending data servers | 1.26, 1.18, 1.11 | 1.69, 1.54, 1.62 | 0.36 to 0.51 |
| Reading mount | 1.10, 1.04, 1.07 | 1.51, 1.36, 1.52 | 0.32 to 0.45 |

The writer misses the target, and the others are near it. In a profile, libcrypto took 0.29 CPU-s per GB and `memmove` 0.13: OpenSSL 3.0 copies each record
into and out of its own buffer. The writer also loses its [spliced sends](zero-copy-sends.md). A handshake takes 0.8 ms for both ends together.

The allocator took 0.06 with a memory probe of 48 KiB, which missed jemalloc's thread cache. With that probe, the four rows added 0.58 to 0.64, 0.38 to 0.53,
0.50 to 0.61 and 0.42 to 0.53; the differences are within the noise.

## Traps

- **`fork()`** during a call of OpenSSL on an I/O thread can leave the child with a global lock. Every call holds a shared lock that `fork()` takes exclusively.
- **Exit.** `OPENSSL_INIT_NO_ATEXIT` has no effect if the application used OpenSSL first. A handler from `OPENSSL_atexit` then stops the I/O threads' use of it.
- **The application's OpenSSL.** With the shared libraries, the tarball's `libleasefs` loaded 3.0, and a later `import ssl` in conda's Python failed, even without TLS.
  The library now has a hidden static copy, which no application initializes or cleans up. Its cost is that a fix in OpenSSL needs a new build of the library.
- **Memory limits.** OpenSSL's `malloc` does not reach the library's reserve, so each operation first allocates and frees a block through that.
- **The low-water mark** of a socket must allow for the partial record that OpenSSL holds, or the last bytes of a payload would wake nobody.
- **OpenSSL 3.0 does not update keys by itself**, and one connection can exceed AES-GCM's limit of about 390 GB per key.
- **etcd's start order** took a member that accepts TCP and fails the call for a running etcd. With different values of `encryption`, a member with an old log could
  then have started first. A refusal now means an unknown log, which also prevents the creation of a new cluster.
