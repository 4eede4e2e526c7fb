# A FIX initiator used plaintext off loopback by default

Found by a model review of the documents. Only the acceptor's address was checked, so the manual's own example sent fills
unauthenticated and in the clear.

An initiator without TLS now refuses to start unless every host, failover host and proxy is `localhost` or a loopback address, or
`RuthvenAllowPlaintext=Y`. Names are not resolved, because each connection looks them up again. The commands that only work on the
store still accept the old settings.

`TlsSessionTest.plaintextOffLoopbackNeedsASetting` shows it. The cost is an upgrade step for sessions on private lines.
