package io.ruthven.simulator.cluster;

import io.ruthven.client.Awaiter;
import io.ruthven.client.ClientSettings;
import io.ruthven.client.HistoryToken;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.Versioned;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.eod.JobContext;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CommandType;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.HistoryPage;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReferenceFilter;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.simulator.platform.SimulatedProcess;
import io.ruthven.simulator.trace.Counter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A production client on a machine of its own. Each answer is checked against the promises before its future completes,
 * so a caller that needs no result may drop the future. A request that failed visibly yields an empty result.
 */
public final class SimulatedClient {
    private final SimulatedCluster cluster;
    private final AnswerChecker checker;
    private final String host;
    private final SimulatedProcess process;
    private final RuthvenClient client;

    private @Nullable CutClient cutClient;
    private long minReadPosition;
    private long lastReadPosition;
    private int pendingCallCount;
    private @Nullable ErrorCode lastErrorCode;

    SimulatedClient(SimulatedCluster cluster, AnswerChecker checker, String host, ClientSettings settings) {
        this.cluster = cluster;
        this.checker = checker;
        this.host = host;
        process = new SimulatedProcess(cluster.getNetwork(), host, failure -> {
            throw new AssertionError("a client crashed: " + failure, failure);
        });
        client = new RuthvenClient(
                process,
                process.startEventLoop("client", 0),
                cluster.createConfig(SimulatedCluster.CLIENT_PRINCIPAL),
                settings);
        minReadPosition = checker.getAcknowledgedPosition();
    }

    public String getHost() {
        return host;
    }

    public SimulatedProcess getProcess() {
        return process;
    }

    /** Returns the client itself, whose answers the caller checks. */
    public RuthvenClient getUncheckedClient() {
        return client;
    }

    public @Nullable ErrorCode getLastErrorCode() {
        return lastErrorCode;
    }

    public boolean isIdle() {
        return pendingCallCount == 0;
    }

    public CompletableFuture<Result> submitCommand(Command command) {
        checker.getOrderChecker().recordSubmission(command);
        long acknowledgedPosition = checker.getAcknowledgedPosition();
        return trackCall(client.submit(command), checker::checkFailure, result -> {
                    cluster.getTrace().printEvent(() -> host + " got " + result + " for " + command);
                    checker.checkResult(command, result);
                    checker.getOrderChecker().checkResult(host, command, result);
                    OrderChecker.checkRealTimeOrder(command, result, acknowledgedPosition);
                    minReadPosition = Math.max(minReadPosition, result.position());
                })
                .thenApply(Optional::orElseThrow);
    }

    /** Submits a command that only a replica may issue. */
    public void submitForbiddenCommand() {
        submitInvalidCommand(new Genesis(new UUID(1, 1), 1, 1).toBytes(), Reason.FORBIDDEN, Counter.RESULT_FORBIDDEN);
    }

    /** Submits a fill without a body. */
    public void submitMalformedCommand() {
        submitInvalidCommand(
                new byte[] {1, (byte) CommandType.FILL.getCode()}, Reason.MALFORMED, Counter.RESULT_MALFORMED);
    }

    /** Presents this client's position with another term, which no replica may accept. */
    public void presentForeignHistory() {
        HistoryToken own = client.getHistoryToken();
        if (own == null || own.position() == 0) {
            return;
        }
        HistoryToken foreign = new HistoryToken(own.clusterId(), own.position(), own.term() + 1);
        var unused = trackCall(
                client.verifyHistory(foreign),
                failure -> {
                    if (RequestFailedException.fromCause(failure).getCode() == ErrorCode.HISTORY_CONFLICT) {
                        cluster.getTrace().countEvent(Counter.HISTORY_CONFLICT);
                    } else {
                        checker.checkFailure(failure);
                    }
                },
                value -> {
                    throw new AssertionError("a replica accepted the foreign history " + foreign);
                });
    }

    private void submitInvalidCommand(byte[] command, Reason expected, Counter counter) {
        CompletableFuture<Result> call = new CompletableFuture<>();
        client.submit(
                command,
                0,
                command.length,
                0,
                (token, status, reason, position) -> call.complete(new Result(status, position, reason)));
        var unused = trackCall(call, checker::checkFailure, result -> {
            if (result.equals(Result.ofRejected(expected))) {
                cluster.getTrace().countEvent(counter);
            } else if (result.status() != Status.UNKNOWN) {
                throw new AssertionError("wrong result: " + result + "; expected a rejection as " + expected);
            }
        });
    }

    /** Reads one row, or the whole account if {@code instrumentId} is 0. */
    public CompletableFuture<Optional<Versioned<List<PositionRow>>>> readPositions(
            int accountId, int instrumentId, long minPosition) {
        long requiredPosition = Math.max(minReadPosition, minPosition);
        return trackCall(client.readPositions(accountId, instrumentId, minPosition), checker::checkFailure, answer -> {
            checker.checkRead(accountId, instrumentId, Math.max(requiredPosition, lastReadPosition), answer);
            lastReadPosition = answer.position();
        });
    }

    public CompletableFuture<Optional<Versioned<List<PositionRow>>>> scanRows(Query.Rows query) {
        long requiredPosition = minReadPosition;
        return trackCall(
                client.readPositions(query, 0),
                checker::checkFailure,
                answer -> checker.checkRowScan(query, requiredPosition, answer));
    }

    /** Reads in pages, with the names of the accounts. */
    public CompletableFuture<Optional<Versioned<List<NamedRow>>>> streamRows(Query.Rows query) {
        long requiredPosition = checker.getAcknowledgedPosition();
        return trackCall(
                client.openPositions(query, 0).thenCompose(stream -> readBatches(stream, new ArrayList<>())),
                checker::checkFailure,
                answer -> checker.checkNamedRows(query, requiredPosition, answer));
    }

    private static <T> CompletableFuture<Versioned<List<T>>> readBatches(ReadStream<T> stream, List<T> entries) {
        return stream.readBatch()
                .thenCompose(batch -> entries.addAll(batch)
                        ? readBatches(stream, entries)
                        : CompletableFuture.completedFuture(
                                new Versioned<>(stream.getWatermark().position(), entries)));
    }

    /** Looks up accounts by their IDs or names. */
    public CompletableFuture<Optional<Versioned<List<Account>>>> findAccounts(List<String> keys) {
        long requiredPosition = checker.getAcknowledgedPosition();
        ReferenceFilter filter = new ReferenceFilter(Query.Table.ACCOUNTS, keys, false);
        return trackCall(
                client.query(new Query.Lookup(filter))
                        .thenApply(answer -> new Versioned<>(
                                answer.position(), new ByteReader(answer.value()).readList(Account::decode))),
                checker::checkFailure,
                answer -> checker.checkLookup(filter, requiredPosition, answer));
    }

    public CompletableFuture<Optional<Versioned<List<Account>>>> listAccounts() {
        long requiredPosition = minReadPosition;
        return trackCall(
                client.listAccounts(),
                checker::checkFailure,
                answer -> checker.checkAccountList(requiredPosition, answer));
    }

    /** Takes a cut of format 1, unless the cluster is sharded. */
    public CompletableFuture<Optional<Cut>> createCut(String requestId) {
        int formatVersion =
                client.getConfig().getShards().isEmpty() ? CreateCut.FORMAT_VERSION : CutRoot.FORMAT_VERSION;
        return trackNewCut(requestId, getAllSlices(), getCutClient().createCut(requestId, "", formatVersion));
    }

    /** Takes a cut of format 2, unless the active version lacks it. */
    public CompletableFuture<Optional<Cut>> createDefaultCut(String requestId) {
        return trackNewCut(requestId, getAllSlices(), getCutClient().createCut(requestId, ""));
    }

    public CompletableFuture<Optional<Cut>> createCut(String requestId, SliceRange slices) {
        return trackNewCut(requestId, slices, getCutClient().createCut(requestId, "", slices));
    }

    /** A new cut follows everything that any client was told before the request. */
    private CompletableFuture<Optional<Cut>> trackNewCut(
            String requestId, SliceRange slices, CompletableFuture<Cut> call) {
        long minPosition = checker.recordCutRequest(requestId) ? checker.getAcknowledgedPosition() : 0;
        return trackCut(requestId, slices, minPosition, call);
    }

    public CompletableFuture<Optional<Cut>> createCutAt(String requestId, long position) {
        return createCutAt(requestId, position, false);
    }

    public CompletableFuture<Optional<Cut>> createCutAt(String requestId, long position, boolean prefersFormat2) {
        return trackCut(requestId, getAllSlices(), 0, getCutClient().createCutAt(requestId, position, prefersFormat2));
    }

    public CompletableFuture<Optional<Cut>> createCutAt(String requestId, Instant time) {
        return trackCut(requestId, getAllSlices(), 0, getCutClient().createCutAt(requestId, time));
    }

    private CompletableFuture<Optional<Cut>> trackCut(
            String requestId, SliceRange slices, long minPosition, CompletableFuture<Cut> call) {
        return trackCall(
                call,
                failure -> checker.checkCutFailure(cluster.getModel().findCutPosition(requestId), failure),
                cut -> {
                    if (cut.getPosition() < minPosition) {
                        throw new AssertionError("cut " + cut.getPosition() + " was requested after position "
                                + minPosition + " was acknowledged");
                    }
                    checker.checkCut(
                            cluster.getModel().findCutPosition(requestId), getExpectedSlices(slices, cut), cut);
                });
    }

    public CompletableFuture<Optional<Cut>> fetchCut(long position) {
        return trackFetch(position, getAllSlices(), getCutClient().getCut(position));
    }

    public CompletableFuture<Optional<Cut>> fetchCut(long position, SliceRange slices) {
        return trackFetch(position, slices, getCutClient().getCut(position, slices));
    }

    /** A whole cut from before the end of a migration has one slice. */
    private SliceRange getExpectedSlices(SliceRange requested, Cut cut) {
        boolean isUnknown = cluster.hasMigration() && cluster.getFirstShardedPosition() == Long.MAX_VALUE;
        if (isUnknown && cut.hasAllSlices()) {
            return cut.getSlices();
        }
        return cut.getPosition() < cluster.getFirstShardedPosition() ? SliceRange.ofAll(1) : requested;
    }

    private SliceRange getAllSlices() {
        return SliceRange.ofAll(cluster.getTopology().sliceCount());
    }

    private CompletableFuture<Optional<Cut>> trackFetch(long position, SliceRange slices, CompletableFuture<Cut> call) {
        long startPosition = cluster.getModel().getPosition();
        return trackCall(
                call,
                failure -> checker.checkFetchFailure(position, startPosition, failure),
                cut -> checker.checkCut(position, getExpectedSlices(slices, cut), cut));
    }

    public CompletableFuture<Optional<Versioned<List<CutInfo>>>> listCuts() {
        return trackCall(client.listCuts(), checker::checkFailure, checker::checkCutList);
    }

    /** Reads every page of the fill history in an inclusive range of committed positions. */
    public CompletableFuture<Optional<HistoryPage>> readHistory(long firstPosition, long lastPosition) {
        Query.History query = new Query.History(firstPosition, lastPosition, HistoryFilter.ofRows(0, 0, false));
        return trackCall(
                readPages(firstPosition, query, new ArrayList<>()),
                checker::checkFailure,
                page -> checker.checkHistory(firstPosition, page));
    }

    private CompletableFuture<HistoryPage> readPages(
            long firstPosition, Query.History query, List<HistoryEntry> entries) {
        return client.query(query).thenCompose(answer -> {
            HistoryPage page = HistoryPage.decode(answer.value());
            entries.addAll(page.entries());
            if (page.nextPosition() > query.toPosition()) {
                return CompletableFuture.completedFuture(new HistoryPage(entries, page.nextPosition(), 0));
            }
            // The next page may fail, so the complete positions are checked now.
            HistoryPage prefix = new HistoryPage(
                    entries.stream()
                            .filter(entry -> entry.position() != page.nextPosition() || page.nextRecordIndex() == 0)
                            .toList(),
                    page.nextPosition(),
                    0);
            cluster.getScheduler().scheduleEvent(0, () -> checker.checkHistory(firstPosition, prefix));
            return readPages(firstPosition, query.resumeAt(page.nextPosition(), page.nextRecordIndex()), entries);
        });
    }

    /** Returns a context for blocking library code, whose calls the caller checks. */
    public JobContext createJobContext(Awaiter awaiter) {
        return new JobContext(client, getCutClient()::getCut, Runnable::run, awaiter, unit -> count -> {}, warning -> {
            if (warning.contains("archiving again")) {
                cluster.getTrace().countEvent(Counter.ARCHIVE_OVERTAKEN_BY_FILL);
            }
        });
    }

    /** Runs an operator's call, such as {@link RuthvenClient#forceQuorum}. */
    public <T> CompletableFuture<Optional<T>> callAsOperator(Function<RuthvenClient, CompletableFuture<T>> call) {
        return trackCall(call.apply(client), checker::checkFailure, value -> {});
    }

    private CutClient getCutClient() {
        if (cutClient == null) {
            cutClient = new CutClient(client, cluster.getRandom().nextInt(1, 3));
        }
        return cutClient;
    }

    /** The checks run as an event of their own, because a future would swallow their exceptions. */
    private <T> CompletableFuture<Optional<T>> trackCall(
            CompletableFuture<T> call, Consumer<Throwable> failureCheck, Consumer<T> valueCheck) {
        CompletableFuture<Optional<T>> checked = new CompletableFuture<>();
        pendingCallCount++;
        var unused =
                call.whenComplete((value, failure) -> cluster.getScheduler().scheduleEvent(0, () -> {
                    pendingCallCount--;
                    if (failure == null) {
                        valueCheck.accept(value);
                    } else {
                        cluster.getTrace().printEvent(() -> host + " got " + failure);
                        failureCheck.accept(failure);
                        lastErrorCode =
                                RequestFailedException.fromCause(failure).getCode();
                    }
                    checked.complete(Optional.ofNullable(value));
                }));
        return checked;
    }
}
