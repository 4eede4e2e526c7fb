# The TLS engine

## Problem

Mutual TLS added 51% to the acknowledgement p99 and 28% to the slowest cut, against a limit of 20%. The JDK's engine allocates
2.6 KB for each pair of small records, so the leader collected often enough for the pauses to reach the p99; see
[fill-latency.md](fill-latency.md).

## Candidates

`experiments/tls-engines`: thread CPU time and heap allocation to wrap and then unwrap one
record. Best of five rounds on JDK 17, on a machine that was also running builds.

| Engine and buffers | 70 bytes, µs | 16,000 bytes, µs | Bytes allocated, 70-byte record | JVM's first handshake, ms |
| --- | --- | --- | --- | --- |
| JDK, heap | 2.4 | 13.8; 7.5 on JDK 25 | 2,600 | 593 |
| JDK, direct | 2.8 | 19.3 | 3,184 | |
| Conscrypt 2.9, heap | 2.5 | 11.1 | 80 | 530 |
| Conscrypt, direct | 2.1 | 8.3 | 80 | |
| Netty 4.2 with BoringSSL, heap | 5.6 | 14.7 | 1,249 | 1,530, with Logback's start |
| Netty, direct: chosen | 1.7 | 7.3 | 80 | |

We expected a native engine to be several times faster on small records. It is not: each operation makes several JNI calls, and
the profile also shows `malloc` and `free`. The gain is the allocation, of which only the two `SSLEngineResult`s remain.

Conscrypt is one jar instead of ten, and starts faster. It lost because it delegates no handshake task, so certificate
verification would run on the sequencer, and because it frees an engine only after an orderly shutdown or in a finalizer. Netty's
engine has an explicit release, and calls the JDK's trust manager, so both engines verify certificates with the same code.

## Buffers

Netty's engine needs direct buffers, which a connection cannot free when it closes. Each thread therefore has one scratch pair,
`TlsBuffers`, which the socket reads into and writes from. A connection keeps only an incomplete record and what its socket
refused. Java code copies each byte once, as it does without TLS, and one system call moves about 128 KiB.

## In the product

One profile of 8 s of the main job with each engine, on a busy machine, both with the new buffers:

| | JDK | BoringSSL |
| --- | --- | --- |
| Leader's samples in the engine, per 100 in socket calls | 35 | 26 |
| Samples in the engine for cut downloads, replicas and client | 222 | 140 |
| Leader's last intervals between young collections, s | 3.9, 2.4, 1.4 | 5.3, 6.6, 7.7 |

Alternating runs on an idle 32-core virtual machine, in milliseconds. The first two of each list are `bench --duration 9s --warm-up
6s --cut-interval 1s` just before 1490bb3; the others are `--duration 12s --warm-up 9s --cut-interval 1500ms` at ac33aaa.

| | Plaintext | `--tls`, BoringSSL |
| --- | --- | --- |
| Acknowledgement p50 | 0.74, 0.97, 0.83, 0.82 | 0.56, 0.72, 0.77, 0.70 |
| Acknowledgement p99 | 4.42, 4.08, 3.17, 2.75 | 2.05, 2.82, 2.45, 2.98 |
| Median cut | 14.8, 17.1, 14.7, 17.1 | 14.1, 16.1, 15.2, 16.4 |
| Slowest cut | 30.0, 26.9, 16.0, 30.0 | 21.7, 16.3, 18.0, 16.8 |
| Leader's cores | 3.0, 2.7, 2.6, 2.9 | 2.4, 3.3, 3.1, 3.8 |

The cost of TLS is below the variation between these runs, partly because the session loops more often take their own threads.
The runs do not isolate the engine's gain in latency. In an earlier set of one run each, the p99 was 5.02 with BoringSSL, 2.67 in
plaintext and 1.95 with the previous code and TLS, while the machine's own `fdatasync` p99 was 2.6, 1.9 and 0.6.

## Costs and surprises

- `ruthven status` took 1.31, 1.23 and 1.41 s with BoringSSL against 0.89, 1.12 and 1.10 s, on a busy machine. Only replicas, the
  FIX gateway and the load generator therefore load it. A replica pays that time before its first connection.
- BoringSSL does not offer P-521 or EdDSA signatures, which the JDK accepts, and Netty has no option for them. `TlsEngineTest` found
  that. A process whose key or authority has such a type keeps the JDK's engine.
- With `jdk.tls.keyLimits` lowered from 128 GiB to 4 MiB, a bulk stream between the two engines ended in `TOO_MANY_KEY_UPDATES`.
  With one frame in flight, key updates every 128 KiB work. The JDK apparently repeats its request for each record that it reads
  until the answer arrives.
- The assembly plugin put the optional Netty dependency into the client jar. `.ci/run` now checks that jar's contents.
- Over 12,000 handshakes from Python, a replica's `malloc` heap was 66, 72, 76 and 76 MB, at every 4,000th.
