# Behind a proxy, FIX over TLS could verify the wrong host name

A model tester's lead, reproduced with a mock HTTP proxy. The connection's address is the proxy's. If that was also a configured failover host, the gateway expected that
host's name, although QuickFIX/J 3.0.0 tunnels only to the first host. It now verifies the first. Test: `TlsSessionTest.initiatorVerifiesTheTargetOfItsProxy`. No cost.
