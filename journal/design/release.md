# Release checks

## Problem

The release had parts that nothing had run: the upgrade procedure, the systemd unit, the alert rules and the
installation steps of `.ci/run`. A Java gateway needed four jars.

## One client jar

| Option | Result |
| --- | --- |
| Merge `runtime`, `protocol` and `client` into one module | Rejected on paper: consensus and storage would depend on the client |
| Replace the Maven artifact by a shaded jar | Rejected on paper: the server's class path would hold those classes twice |
| An additional jar with the classifier `all` | Chosen: 353 KB, no third-party class; it uses only `java.base` and `java.naming` |

## The upgrade

`bin/check-upgrade` executes the guide's own code block, so the two cannot diverge. The load and the administration
commands come from the **old** release, because clients are upgraded last.

The first run, from b054972 to 7c9421d, failed. The status message had gained a last field that the new decoder treats as
optional. That makes a new client compatible with an old replica, but the old decoder refuses trailing bytes. Fills
continued, while `ruthven status` showed the upgraded replica as unreachable, so an operator would never have proceeded to
the second machine. The first guess, the status timeout of 3 s on overloaded cores, was wrong; the script now keeps every
status. The new role then travelled as a prefix of the text field. Review made it a plain fifth role value, since nothing
had been released: a client of b054972 shows a replica as unreachable only while it replays. `ReplicaStatusTest` fixes the
bytes.

From b054972 to 247142d, at 10,000 fills/s with TLS on 4 shared cores, it then verified 2,548,088 acknowledgements and
82 cuts.

## Other findings

| Check | Finding |
| --- | --- |
| `.ci/run` in a minimal Debian 12 | `git`, `curl` and the C headers were not installed. Spin installs `gcc` without the headers, so `build-essential` comes first |
| The unit's `ExecStart` as the user `ruthven`, then SIGTERM | Correct, with exit status 143. Under the guide's `umask 077` the unit file got mode 600, and an upgrade never replaced it |
| Who issued a command | Not recorded for `bootstrap`, `force-quorum` and `transfer-leadership`. The first two run without a quorum, so the record is a log line and not a log entry |
| Unauthenticated clients on every interface | A FIX acceptor needed neither an address nor TLS. It now defaults to loopback and requires mutual TLS elsewhere. With real handshakes it refused no certificate, a foreign one and TLS 1.2 |
| `promtool test rules` | All 12 alerts fire on their fault, and none on a healthy cluster |
| The tests on JDK 25 | All passed at b054972. The later `WarmUpTest` expected one collection to free a stopped replica. In a minimal program, a joined thread's task survived it in 53 of 150 tries on JDK 25 and in none on 17, so the test repeats the collection |

## The unit under systemd

The test machines run no systemd, so the release of ac33aaa ran in QEMU, under Debian 12's systemd as process 1. The unit was
unchanged and installed as its header says, with one replica, TLS and JDK 25, and without warm-up or pre-touching. It started,
loaded BoringSSL from its private `/tmp`, and was bootstrapped. After SIGKILL systemd restarted it and it became `ACTIVE` again.
`systemctl stop` ended with status 143 and the result `success`. Under software emulation a JVM took about 30 s to start, and the
first handshakes of each command timed out, so `ruthven status` reported the replica as unreachable.
