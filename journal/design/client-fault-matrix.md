# Each client against each kind of fault

**Problem.** Most faults had been fixed in the one client in which they were reported. Each cell below was checked by reading
the code, and names its test. The command line and the FIX gateway reach the cluster through the Java client, so "Java" means
that its code and test apply. Bold cells were gaps.

| Kind | Java client | Python client | Command line | FIX gateway |
| --- | --- | --- | --- | --- |
| Order of a retry whose rejection was lost | `ForwardingScenarioTest.lostRejectionSurvivesACheckpointAndARestartOfAllVoters` | Sends no bookings. **HTTP:** `HttpApiTest.retryAppliesNoFillAfterALaterOne` | Java; it sends nothing after an unknown result | Java. It resubmits after a timeout, but only trades, whose order changes no position |
| Order through forwarding | `ForwardingScenarioTest.delayedRouteNeitherReordersNorDisplacesItsSuccessor` | The same HTTP test uses every replica | Java | Java |
| Restore or rollback: reads, cuts, commands | `HistoryIdentityTest.rollbackFailsEveryReadCutAndCommand` | `test_download_identifies_and_checks_the_history` | **Nothing linked two commands:** `DeploymentTest.historyFileFailsEveryCommandInAnotherHistory` | `FixSessionTest.restoreStopsTheGatewayAndItsRestartRequestsEverything` |
| The same for streams | `ChangeStreamScenarioTest.resumingAnotherHistoryFails` | The same Python test | `DeploymentTest.streamOfAnotherHistoryFails` | Has none |
| A gateway's own sources; `flush()` | `HistoryIdentityTest.gatewaySeesOnlyItsOwnSources` | No gateway | Waits for each result: `LoadCommandTest.reportsOneResultPerRowAndAppliesGroupsAtomically` | `FixSessionTest.restartBooksEveryReportWithoutAResult` |
| Fork | A JVM cannot | `test_forked_processes_read_their_own_accounts`. **A stream waited for its parent's thread:** `test_stream_names_a_fork` | Cannot | Cannot |
| An `Error` in a listener or thread | `ClientFailureTest`. **`onReload` left a book stale:** `LiveBookScenarioTest.listenerThatThrowsStopsTheBook` | No listeners | Java | **The refresh task ended silently;** it now stops the gateway. No test |
| Connection dropped by a firewall | `IdleConnectionTest.probesDetectAConnectionThatIsDroppedSilently` | `test_replaces_a_silently_dropped_connection`; costs 1 s | Java | Java; FIX heartbeats toward the venue |
| Slow name lookup | `HostResolverTest.slowNameTakesOneThreadAndDelaysNoOtherName` | **No timeout:** `test_slow_lookup_ends_at_the_timeout` | Java | Java. QuickFIX/J resolves the venue only to connect |
| Reverse lookup at the replica | `test_replica_makes_no_reverse_lookup` | The same | The same | Java |
| Blocked log | No logger on the path of a fill | Does not log | **Progress lines stalled a load:** `MessageQueueTest` | `LogQueueTest.blockedOutputDoesNotBlockTheCaller` |
| New address; several addresses | `AcceptorTest.runningClientFollowsChangedAddress`, `HostResolverTest.triesAFailedAddressLast` | `test_tries_every_address_and_caches_none` | Java | Java. QuickFIX/J takes a venue's first address, which the manual says |
| Abandoned connections; descriptors | `IdleConnectionTest.replicaClosesOnlyTheConnectionWithoutProbes`, `ReplicaProcessTest` | `HttpLimitsTest.evictsTheOldestUnauthenticatedConnection` | Java | **A connection without a Logon stayed open:** `AcceptorSecurityTest.closesAConnectionWithoutALogon` |
| Second process with one identity | Client IDs are random. Replicas: `DuplicateReplicaTest` | Has none | Has none | `FixGatewayProcessTest.killingGatewayAndLeaderLosesAndRepeatsNothing` |
| Certificate expiry is reported | `TlsClusterTest.refusesMissingAndRevokedCertificateAndOlderProtocol` | **HTTPS clients had no metric:** `TlsClusterTest.exportsTheExpiryOfEachClientCertificateUntilItIsRevoked` | Java | Java |

## Order over HTTP

| Option | Assessment |
| --- | --- |
| Recognize a retry by its body | It equals a deliberate resend after the account was loaded, which must apply |
| An idempotency key per request | Orders nothing between requests, and each key would evict one of the 4,096 clients |
| `client_id` and `sequence`, mapped to the Java client's command numbers | Chosen: no new replicated state |

An HTTP client does not count its attempts. A replica's clock as the attempt would let one wrong clock lock a client out for a
term, so such a client's batches each wait for the previous one. A fill with an unknown name never reaches the leader; leaving
it out would shift the later numbers once the name exists, so it splits the request into two submissions.

## Checks of the tests

- With `ClientCatalog.findResult` returning null, 40 of the simulator's 300 fixed seeds report a violation of submission order.
  `SimulationTest` also plants one by stripping the numbers from the frames.
- The first `ReloadScenarioTest` passed without the fix; presumably no lookup was queued when the reload began. With slow reader
  threads, three of eight clients time out without it.
- The expiry test found a second fault on a later run: the metric used a registry up to a second old, and dropped a new
  certificate.
- JDK 17 has no resolver interface. A hosts file that is replaced by a pipe blocks every lookup of a replica instead.
