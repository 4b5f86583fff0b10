# TLS

A review of commit e5d1d01e by a model that did not write it, on local clusters and a loaded machine.

## Finds

| Find | Cause | Now |
| --- | --- | --- |
| After loading a `libleasefs` with the tarball's run path, `import ssl` failed in conda's Python 3.12 with `OPENSSL_3.3.0 not found`, even without TLS. | The library loaded the bundled `libcrypto.so.3`, and the dynamic linker reused it. | The library has a hidden static copy, and grows by 5 MB. `test_library_loads_no_shared_openssl` |
| Two empty, initialized etcd members created a new cluster while an intact member waited with another `encryption`. By the code, another key or protocol version had the same effect. | A member that refused the handshake counted as absent, and only a waiting or running member prevents a creation. | A refusal means an unknown log, and only a running majority or an exemption overrides it. `test_two_initialized_empty_members_do_not_replace_an_intact_one[True]` |
| The relay tests had a race, found by reading. | A restarted data server can count as up before it has registered the relay's address, so traffic could bypass the relay. | They wait for the address. |

## What held

- A running etcd never answers the handshake, so it still counts as running in a rolling restart.
- All five callers of `create_tcp_network` pass the setting. The interception library links only libc.
- The client sets `SSL_VERIFY_PEER`, and the callback accepts only the pinned key. Sessions are not resumed, so every handshake has a certificate.
- A cluster with stored files was switched on and off by the manual. Writes of 300 MiB read back correctly after a data server or a metadata server was paused for 13 s.
- With `--encryption tls`: five history tests, four tests behind slow links, backup, archive, restore with `finish-restore`, two tests of etcd's start order,
  and the library's tests of `fork()`, exit and memory limits.

## Open

- The Debian package's library no longer gets the system's OpenSSL updates. The program does.
- A client built before this setting reports `the server refused the key` when the servers use TLS, because it cannot decode the cause.
- With an OpenSSL configuration that allows only FIPS algorithms and has no such provider, a command waits for its timeout before it reports `TLS configuration failed`.
- Not tried: separate machines, the cluster tests under sanitizers, and the cost.
