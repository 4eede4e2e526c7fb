# Start-up of commands, and exports

## Problem

On an idle 32-core machine `status` took 350 ms. `cut export` of 2 million rows took 0.87 s as CSV and 1.02 s as Parquet,
although a warm JVM needs 104 and 147 ms. `-Xlog:class+load` served as the timeline.

Figures marked busy are from a machine with a load average of 45 to 65, where everything took about twice as long.

## Start-up

| Cause | Change | Measured, busy |
| --- | --- | --- |
| Half of 128 GB is a heap without compressed pointers, so `load`, `cut` and `risk` silently ignored the archive | `-XX:+UseCompressedOops` | `load fills` of one row took 1,003 ms without any archive, beside 385 for `positions` with one |
| A dynamic archive of JDK 17 omits picocli, whose class files are for Java 5 | A static archive | CPU time of `status` from 1,100 to 880 ms, the launcher's share included |
| The training's socket never answered, so it missed every path that succeeds | It runs real commands against a replica in its JVM | 11 classes of an export are outside the archive; over 300 of `status` were |
| Looking up a resource or a service opens every jar, and Bouncy Castle's is large | The commands are a map, and the selector provider is named | 70 ms of the timeline |
| picocli initializes all of `java.time` for its converters | Two converters of our own | 35 ms of the timeline |
| `Mac.getInstance` loads every security provider, down to that for smart cards | HMAC over `MessageDigest`, tested against `Mac` | The first `Mac` took 67 to 81 ms in five fresh JVMs, on a busy machine and without the application's class archive. Reverted in review: authentication should not depend on our own cryptography |
| picocli builds the parser of every sibling subcommand; one thread initializes everything | Only the invoked one; a second thread preloads | Not timed alone |

`-XX:ErgoHeapSizeLimit=30g` was a wrong first fix: it limits the heap after the pointer size has been chosen. G1 lets JDK
17 map the archived module graph, which saved about 5% of `status`, but its write barrier made an export take 352, 408,
393 ms on the idle machine against 356, 338, 338 with the serial collector. Turning off bytecode verification gave 401, 364,
363 and was not kept. Of what remains, 42 ms are the JVM's start and 70 ms picocli, mostly proxies for its annotations.

The price is a slower first command after an installation or a build: the training and the dump take a few seconds.

## Exports

In profiled code, threads contend for the profile's counters until C2 has finished, which is after most of the export.
A CSV export took 2.07 s and 6.2 s of CPU time with the default compilers, 1.98 s with C2 alone, and 1.36 s with C1 alone
(busy). So exports use C1, and avoid its slow 64-bit division.

The profile then showed cache misses on three objects per instrument. Primitive arrays reduced the encoding's CPU time from
3.5 to 2.2 s for CSV and from 4.5 to 3.0 s for Parquet (busy). `dd` writes the 106 MB in 45 ms and syncs them in another 60,
so the file is now synced in the background while it is written. Direct I/O took 150 ms.

| Parquet encoding | MB |
| --- | --- |
| Plain | 116 |
| Deltas for integers and a dictionary for text, 16,384 rows per group | 51, of which symbols 15.6 |
| The same with 65,536 rows per group (kept) | 43 |
| DuckDB's default | 47 |

A whole command cannot match `COPY` inside a running DuckDB, about 130 ms: the launcher, the JVM and picocli take that long
before the cut is opened. Verification then takes 48 ms, the instruments and marks 31, and writing CSV 150.

Against the `duckdb` program, which reads its own database file and does not sync, the medians at 2c85c4d on the idle machine
were 350 against 367 ms for CSV and 376 against 414 ms for Parquet. The ranges overlap. `status` took 192 to 218 ms. With
`-XX:ActiveProcessorCount=2` (busy), a CSV export went from 4.6 to 2.8 s and `risk var` from 8.9 to 7.8 s.

## `cut create`

The target is 400 ms from process start to file. The class-load timeline showed two stretches on the critical path. The
first `Mac` of the handshake took 60 ms, because `JceSecurity` searches every jar for service providers. Hashing took 70
to 90 ms, because C1 has no SHA intrinsic.

Medians of 13 alternating runs, in ms, on each of five 8-core machines with one idle local replica and 2 million rows:

| Variant | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Only the security providers load in the background, which was my first guess | 593 | 246 | 611 | 408 | 553 |
| The first `Mac` is created in the background | 453 | 219 | 442 | 370 | 466 |
| **And both compilers run** | 392 | 201 | 391 | 319 | 430 |
| And SHA-256 warms up from the first instruction | 413 | 199 | 394 | 297 | 462 |
| Second row with G1 | 447 | 224 | 433 | 344 | 502 |
| Second row without huge pages | 445 | 226 | 444 | 354 | 486 |

One series was 300 ms slower for no visible reason. The jars had been replaced in place, so the JVM rejected the archive
and silently shared nothing, not even its own classes. The archive's name now depends on their modification time.

With TLS the command takes about twice as long, of which 230 ms are AES-GCM before C2 has compiled it. Adding TLS to the
training reduced the classes outside the archive from 954 to 379. BoringSSL saved CPU time but no wall time.
