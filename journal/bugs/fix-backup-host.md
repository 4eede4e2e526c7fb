# A FIX initiator never tried its second host

**Found by** a model tester of the FIX gateway. While the primary accepted TCP but hung, closed or refused the Logon, `SocketConnectHost1` got no connection.

**Cause.** QuickFIX/J 3.0.0 sets its address index to 0 after each successful TCP connect (`IoSessionInitiator.ConnectTask`).

**Fix.** `HostRotation` rotates that task's address array after a connection without a Logon. It needs reflection, because the library returns only a copy.
Restarting the connector with other settings was rejected without a trial: it recreates the session, and bypasses `ReconnectInterval`.

**Wrong guess.** The first version relied on the filter's `sessionClosed`. A model tester of the fix showed that a refused certificate then rotated nothing. It now uses the session's close future.

**Tests.** `HostRotationTest`, `TlsSessionTest.initiatorTriesTheNextHostAfterARefusedCertificate`.

**Cost.** A dependency on two private field names. If an upgrade of the library renames them, every test of an initiator fails. A connect that races with the rotation repeats a host once.
