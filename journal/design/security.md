# Security

## Problem

Every connection needs a role, rotation and revocation without downtime, and a firm's own authority, while `local
start` stays one command. The alternatives below were rejected on paper.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Where roles live | In the certificate: a firm's authority will not issue our extensions, and a new source needs a new certificate. In the log: replicas must authenticate before a log exists, and revocation would need a quorum | A registry file on each replica |
| Revocation | CRLs or OCSP: more infrastructure, and every certificate of the firm's authority would be valid by default | The registry lists valid fingerprints. During a rotation it lists two |
| Loopback | TLS everywhere: certificate work in each short CLI call, and a client certificate to import before the status page opens. A bearer token: any local process that binds a dead replica's port collects the administrator's token from the reconnecting clients | HMAC challenge and response in which the server proves first |
| Stored token | A SCRAM verifier: tokens exist only on one machine, in the same private directory as the registry, so it protects nothing | The token itself, mode 600 |
| Key and certificate | Two files: a reload between the two renames pairs a new key with an old certificate | One PEM file, which curl and Python also accept |

## Details that needed care

- `scp` truncates and then writes. An empty registry is valid and would close every connection, peers included. The
  format version is therefore the last line, and a test parses every prefix.
- Revocation must also close connections that a replica opened to the revoked peer, so its dialer checks too.
- Refusing new handshakes at a limit lets idle sockets lock out replicas. The oldest pending one is evicted instead.
- "Unknown setting X" would print a token if its file were passed as `--config`. A line without a value is not quoted.
- The JDK's HTTPS server keeps one `SSLContext` for life, so rotation goes through a delegating context.
- HTTP requests enter through an in-process session instead of calling the services, so there is one copy of the
  access rules.

## Check with an external authority

An RSA root and intermediate from `openssl`, three replica processes, and 500,000 fills at 20,000 a second. Meanwhile
replica 3 was killed, given a new host name, port, certificate and empty disk, and made leader. The running client
followed it, and all 500,000 fills were `applied`. curl and Python's `ssl` module accepted the same PEM files.

## Cost of TLS

`bench --duration 10s --cut-interval 1s`, alternately without and with `--tls`, at commit 3b7293d on an otherwise idle
32-core machine, before the replica's heap was tuned. Milliseconds:

| | Plaintext | TLS |
| --- | --- | --- |
| Acknowledgement p50 | 1.33, 1.08, 1.20 | 1.99, 1.52, 1.35 |
| Acknowledgement p99 | 225, 6.8, 6.7 | 281, 11.1, 7.7 |
| Cut p50 | 39, 28, 29 | 47, 30, 29 |
| Slowest cut | 204, 40, 45 | 81, 48, 38 |

The first run of each had two elections without a fault. Bulk encryption is nearly free, but small frames are not: p99
rose by 15 to 64%, against a limit of 20%. [tls-engine.md](tls-engine.md) continues from there.

## A replica of another cluster

It used to complete the handshake, after which Raft discarded its messages without a log line. Comparing the two cluster IDs, as
for clients, would break the rule that a disk bootstrapped by mistake adopts its peers' ID, which it learns from a Raft message.
Raft adopts an ID only on an empty disk or in term 0, so both sides now present their ID only from term 1 on, and the wire format
is unchanged. The refusal alone would have made the status say "replica 2 is down" beside its advice to force a quorum, so both
sides also report the cause to Raft. The check of each message stays, for a connection opened before the IDs were final.
