# One stalled request blocked the FIX gateway's metrics

Found by a model tester of the FIX gateway.

The JDK's HTTP server read requests on its only thread, without a timeout, so half a request silenced every alert. Each request now has
its own thread, which is interrupted after 10 s. The server's own timeout is a JVM-wide property that is read once, so it was not used.

`GatewayStoreTest.stalledRequestDoesNotBlockTheMetricsAndTimesOut` shows it. The cost is a thread per open request.
