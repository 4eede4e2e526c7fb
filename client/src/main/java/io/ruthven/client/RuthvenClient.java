package io.ruthven.client;

import static io.ruthven.client.ClusterSessions.createHistory;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.LearnerAddress;
import io.ruthven.client.config.ShardAddress;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.client.read.NamedRow;
import io.ruthven.client.read.ReadStream;
import io.ruthven.client.transport.BulkConnector;
import io.ruthven.client.transport.HistoryTracker;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.IdBlock;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.PendingAmendment;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.cut.AttributeName;
import io.ruthven.protocol.slice.SliceMap;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.IntakeStatus;
import io.ruthven.protocol.wire.MembershipChange;
import io.ruthven.protocol.wire.MigrationStatus;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.SliceStatus;
import io.ruthven.protocol.wire.UnlistedAction;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client of one cluster. It finds the leader and retries until a command has a result or
 * the timeout passes without progress. Commands first apply in the order of submission.
 *
 * <p>Futures complete, and listeners run, on the client's event loop, so neither may block. The future of a command
 * always completes normally; other futures fail with {@link RequestFailedException}.
 */
public final class RuthvenClient implements AutoCloseable {
    static final long TICK_INTERVAL_NS = 25_000_000;

    private final Platform platform;
    private final boolean ownsPlatform;
    private final EventLoop loop;
    private final ClusterConfig config;
    private final ClientSettings settings;
    private final ClusterSessions sessions;
    private final CommandSender commands;
    private final QuerySender queries;
    private final PendingCalls calls;
    private final PositionReads reads;
    private final BulkConnector bulkConnector;
    private final ClusterAdministration administration;
    private final CompletableFuture<Boolean> shutdown = new CompletableFuture<>();
    private volatile @Nullable Thread loopThread;

    // Guarded by this.
    private @Nullable CutClient cutClient;
    private @Nullable HistoryClient historyClient;
    private volatile @Nullable RuthvenClient replayClient;
    private @Nullable RuthvenClient pastCutClient;

    /** Creates a client on an existing loop, which any number of clients may share. */
    public RuthvenClient(Platform platform, EventLoop loop, ClusterConfig config, ClientSettings settings) {
        this(platform, false, loop, config, settings, createHistory(config, settings));
    }

    private RuthvenClient(
            Platform platform,
            boolean ownsPlatform,
            EventLoop loop,
            ClusterConfig config,
            ClientSettings settings,
            HistoryTracker history) {
        this.platform = platform;
        this.ownsPlatform = ownsPlatform;
        this.loop = loop;
        this.config = config;
        this.settings = settings;
        sessions = new ClusterSessions(platform, loop, config, settings, history, this::onSessionsChanged);
        calls = new PendingCalls(loop);
        bulkConnector = new BulkConnector(platform, config, sessions.getHistory());
        commands = new CommandSender(platform, loop, sessions, settings);
        queries = new QuerySender(platform, sessions, settings);
        reads = new PositionReads(platform, loop, config, settings, bulkConnector, calls, queries, commands.getQueue());
        administration = new ClusterAdministration(
                platform, loop, sessions, settings.timeout().toNanos());
        loop.execute(this::checkTimeouts);
    }

    /** Connects with the cluster configuration or credential in {@code configFile}, and default settings. */
    public static RuthvenClient connect(Path configFile) {
        return connect(ClusterConfig.load(configFile), ClientSettings.DEFAULT);
    }

    /** Creates a client with its own threads. It returns at once and connects in the background. */
    public static RuthvenClient connect(ClusterConfig config, ClientSettings settings) {
        CompletableFuture<RuthvenClient> created = new CompletableFuture<>();
        Platform platform = config.openPlatform(error -> {
            var unused = created.thenAccept(RuthvenClient::abortAfterFatalError);
            NioPlatform.reportUncaught(error);
        });
        try {
            created.complete(new RuthvenClient(
                    platform,
                    true,
                    platform.startEventLoop("ruthven-client", 0),
                    config,
                    settings,
                    createHistory(config, settings)));
            return created.join();
        } catch (RuntimeException e) {
            platform.close();
            throw e;
        }
    }

    /** Submits {@code command}. Blocks while {@link ClientSettings#maxPendingCommands} commands have no result. */
    public CompletableFuture<Result> submit(Command command) {
        CompletableFuture<Result> future = new CompletableFuture<>();
        byte[] encoded = command.toBytes();
        submit(
                encoded,
                0,
                encoded.length,
                0,
                (token, status, reason, position) -> future.complete(new Result(status, position, reason)));
        return future;
    }

    /** Like {@link #trySubmit}, but blocks while the client is full. The event loop itself cannot wait, and throws. */
    public void submit(byte[] command, int offset, int length, long token, ResultListener listener) {
        while (!trySubmit(command, offset, length, token, listener)) {
            if (Thread.currentThread() == loopThread) {
                throw new IllegalStateException("the client is full and its event loop cannot block; use trySubmit");
            }
            commands.getQueue().awaitCapacity();
        }
    }

    /**
     * Copies one encoded command, without allocation. {@code listener} later receives its result with {@code token}.
     *
     * @return false, with no effect, if the client is full
     */
    public boolean trySubmit(byte[] command, int offset, int length, long token, ResultListener listener) {
        return commands.getQueue().offerCommand(command, offset, length, token, listener);
    }

    /**
     * Runs {@code callback} once, on the event loop, as soon as the client is not full. Call it after {@link #trySubmit}
     * has returned false. Another thread may take the capacity first, and a closed client drops the callback.
     */
    public void runWhenCapacityAvailable(Runnable callback) {
        commands.getQueue().addCapacityCallback(callback);
    }

    /**
     * Blocks until each command submitted before this call has delivered its result, which may be {@code UNKNOWN}.
     *
     * @throws IllegalStateException on the event loop, which cannot wait
     */
    public void flush() {
        if (Thread.currentThread() == loopThread) {
            throw new IllegalStateException("flush cannot block the client's event loop");
        }
        commands.getQueue().awaitResults();
        RuthvenClient replay = replayClient;
        if (replay != null) {
            replay.flush();
        }
    }

    /**
     * Returns a client for resending old fills. It has its own connections, thread, capacity and submission order, so it
     * does not delay this client's commands. {@link #flush}, {@link #getHistoryToken} and {@link #close} cover it too.
     */
    public synchronized RuthvenClient getReplayClient() {
        if (calls.isClosed()) {
            throw new IllegalStateException("the client is closed");
        }
        if (replayClient == null || replayClient.calls.isClosed()) {
            replayClient = new RuthvenClient(
                    platform,
                    false,
                    replayClient == null ? platform.startBulkEventLoop("ruthven-replay") : replayClient.loop,
                    config,
                    settings,
                    sessions.getHistory());
        }
        return replayClient;
    }

    /** Internal: returns the client that requests past cuts. They wait for rebuilds, which would delay every later command of this one. */
    public synchronized RuthvenClient getPastCutClient() {
        if (pastCutClient == null && !isClosed()) {
            pastCutClient = new RuthvenClient(platform, false, loop, config, settings, sessions.getHistory());
        }
        return pastCutClient == null ? this : pastCutClient;
    }

    /** Returns whether {@link #close} has been called. */
    public boolean isClosed() {
        return calls.isClosed();
    }

    /** Returns the client for cuts, which connects on the first call and closes with this client. */
    public synchronized CutClient getCutClient() {
        if (cutClient == null || cutClient.isClosed()) {
            cutClient = new CutClient(this);
        }
        return cutClient;
    }

    /** Returns a client for the booking history, which decodes and renders on eight threads that stop with this client. */
    public synchronized HistoryClient getHistoryClient() {
        if (historyClient == null) {
            historyClient = new HistoryClient(this, getPlatform().startWorkerPool("history-decoder", 8));
        }
        return historyClient;
    }

    /** Returns a token that covers every result, read and cut delivered so far, or null before the first contact. */
    public @Nullable HistoryToken getHistoryToken() {
        Watermark watermark = sessions.getHistory().getWatermark();
        UUID clusterId = getClusterId();
        return clusterId == null ? null : new HistoryToken(clusterId, watermark.position(), watermark.term());
    }

    /**
     * Completes if the cluster contains the history of {@code token}. After a restore or a rollback it fails with {@link
     * ErrorCode#HISTORY_CONFLICT}, and this client remains usable for the replay.
     */
    public CompletableFuture<Void> verifyHistory(HistoryToken token) {
        return calls.startCall(() -> queries.startQuery(new Query.Empty(), token.toWatermark())
                .thenRun(() -> {
                    if (!token.clusterId().equals(getClusterId())) {
                        throw new RequestFailedException(
                                ErrorCode.HISTORY_CONFLICT,
                                "the history token belongs to cluster " + token.clusterId() + ", not "
                                        + getClusterId());
                    }
                }));
    }

    /** Returns the control totals of each source on each open trade date. A gateway sees only its own sources. */
    public CompletableFuture<Versioned<List<SourceStatistics>>> listSources() {
        return runQuery(new Query.Sources(), 0, bytes -> new ByteReader(bytes).readList(SourceStatistics::decode));
    }

    /** Reads an account at a position that includes this client's earlier results and reads. */
    public CompletableFuture<Versioned<List<PositionRow>>> readPositions(int accountId) {
        return readPositions(accountId, 0, 0);
    }

    /** Reads one row, or the whole account if {@code instrumentId} is 0, at {@code minPosition} or later. */
    public CompletableFuture<Versioned<List<PositionRow>>> readPositions(
            int accountId, int instrumentId, long minPosition) {
        if (accountId <= 0 || instrumentId < 0) {
            return failAsUndefined(accountId <= 0 ? "account " + accountId : "instrument " + instrumentId);
        }
        return runQuery(
                new Query.Positions(accountId, instrumentId),
                minPosition,
                bytes -> PositionRow.decodeAll(accountId, bytes));
    }

    /** Reads up to 500,000 rows of a desk, of an instrument or of both, at {@code minPosition} or later. Needs the reader role. */
    public CompletableFuture<Versioned<List<PositionRow>>> readPositions(Query.Rows filter, long minPosition) {
        if (filter.instrumentId() < 0) {
            return failAsUndefined("instrument " + filter.instrumentId());
        }
        return runQuery(filter, minPosition, PositionRow::decodeAll);
    }

    /** Like {@link #readPositions(Query.Rows, long)}, for any number of rows and with their names. Close the stream. */
    public CompletableFuture<ReadStream<NamedRow>> openPositions(Query.Rows filter, long minPosition) {
        return filter.instrumentId() < 0
                ? failAsUndefined("instrument " + filter.instrumentId())
                : reads.openPositions(filter, minPosition);
    }

    /** Reads all accounts in batches. Needs the reader role on an unsharded cluster. Close the stream. */
    public CompletableFuture<ReadStream<Account>> openAccounts() {
        return reads.openAccounts();
    }

    /** Lists the retained cuts. */
    public CompletableFuture<Versioned<List<CutInfo>>> listCuts() {
        return readTable(Query.Table.CUTS, CutInfo::decode);
    }

    /** Lists the cancels and corrections whose original has not arrived. */
    public CompletableFuture<Versioned<List<PendingAmendment>>> listPendingAmendments() {
        return readTable(Query.Table.PENDING_AMENDMENTS, PendingAmendment::decode);
    }

    /** Lists all instruments. */
    public CompletableFuture<Versioned<List<Instrument>>> listInstruments() {
        return readTable(Query.Table.INSTRUMENTS, Instrument::decode);
    }

    /** Lists the splits that are in force, by instrument ID and then ex-date. */
    public CompletableFuture<Versioned<List<BookedAction<Split>>>> listSplits() {
        return readTable(Query.Table.SPLITS, reader -> BookedAction.decode(reader, Split.class));
    }

    /** Lists the splits that were reversed or retired; the last position of each is that of its removal. */
    public CompletableFuture<Versioned<List<BookedAction<Split>>>> listRemovedSplits() {
        return readTable(Query.Table.REMOVED_SPLITS, reader -> BookedAction.decode(reader, Split.class));
    }

    /** Lists the expiries of the instruments that are not yet retired. */
    public CompletableFuture<Versioned<List<BookedAction<Expiry>>>> listExpiries() {
        return readTable(Query.Table.EXPIRIES, reader -> BookedAction.decode(reader, Expiry.class));
    }

    /** Lists the splits and expiries from before state machine version 2 whose terms the cluster has not kept. */
    public CompletableFuture<Versioned<List<UnlistedAction>>> findUnlistedActions() {
        return readTable(Query.Table.UNLISTED_ACTIONS, UnlistedAction::decode);
    }

    /** Lists the IDs of the retired instruments; see {@link IdBlock#toPredicate}. */
    public CompletableFuture<Versioned<List<IdBlock>>> listRetiredInstruments() {
        return readTable(Query.Table.RETIRED_INSTRUMENTS, IdBlock::decode);
    }

    /** Lists all accounts. */
    public CompletableFuture<Versioned<List<Account>>> listAccounts() {
        return readTable(Query.Table.ACCOUNTS, Account::decode);
    }

    /** Returns the open trade dates, all sources and the logged settings. Not allowed for a gateway. */
    public CompletableFuture<Versioned<LedgerSummary>> getSummary() {
        return runQuery(Query.Table.SUMMARY, 0, bytes -> LedgerSummary.decode(new ByteReader(bytes)));
    }

    /** Requires state machine version 4. */
    public CompletableFuture<Versioned<List<AttributeName>>> listAttributeNames() {
        return readTable(Query.Table.ATTRIBUTE_NAMES, AttributeName::decode);
    }

    /** Returns which shard servers hold each slice, or {@link SliceMap#UNSHARDED}. */
    public CompletableFuture<Versioned<SliceMap>> getSliceMap() {
        return query(new Query.SliceMap()).handle((answer, error) -> {
            if (answer != null) {
                return new Versioned<>(answer.position(), SliceMap.decode(new ByteReader(answer.value())));
            }
            RequestFailedException failure = RequestFailedException.fromCause(error);
            if (failure.getCode() != ErrorCode.MALFORMED_REQUEST) {
                throw failure;
            }
            // A replica of release 0.3.0 lacks the query, and serves only an unsharded cluster.
            return new Versioned<>(0, SliceMap.UNSHARDED);
        });
    }

    /** Returns how far the rows have moved to shard servers. */
    public CompletableFuture<MigrationStatus> getMigrationStatus() {
        return query(new Query.Migration()).thenApply(answer -> MigrationStatus.decode(new ByteReader(answer.value())));
    }

    /** Returns the state of the slice checkpoints for one shard server, or for none if {@code shardId} is 0. */
    public CompletableFuture<SliceStatus> getSliceStatus(int shardId, long probedPosition) {
        return query(new Query.SliceStatus(shardId, probedPosition))
                .thenApply(answer -> SliceStatus.decode(new ByteReader(answer.value())));
    }

    /** Returns the encoded answer to any query. Every query but a position read is linearizable. */
    public CompletableFuture<Versioned<byte[]>> query(Query query) {
        return runQuery(query, 0, Function.identity());
    }

    /** Internal: returns the samples of one voter's status page. */
    public CompletableFuture<Response.Data> getActivity(int replicaId) {
        return calls.startCall(() -> administration.getActivity(replicaId));
    }

    /** Like {@link #getStatus}, and includes the learners and shard servers unless this client is restricted to some replicas. */
    public CompletableFuture<ClusterStatus> getStatusWithLearners() {
        Supplier<List<Integer>> otherIds = () -> settings.isPinned()
                ? List.of()
                : Stream.concat(
                                config.getLearners().stream().map(LearnerAddress::getId),
                                config.getShards().stream().map(ShardAddress::getId))
                        .toList();
        return calls.startCall(() -> administration.getStatus(otherIds));
    }

    /** Asks every voter for its status. One that does not answer within 3 seconds counts as unreachable. */
    public CompletableFuture<ClusterStatus> getStatus() {
        return calls.startCall(administration::getStatus);
    }

    /** Returns the answers of the reachable voters that have activated state machine version 3. Needs the administrator role. */
    public CompletableFuture<List<IntakeStatus>> listIntakeStatuses() {
        return calls.startCall(administration::listIntakeStatuses);
    }

    /** Completes with the leader's ID once the cluster accepts commands. */
    public CompletableFuture<Integer> awaitLeader() {
        return calls.startCall(() -> administration.awaitLeader(id -> true));
    }

    /** Turns running replicas with empty disks into a cluster, and returns its ID. */
    public CompletableFuture<UUID> bootstrap() {
        return calls.startCall(administration::bootstrapCluster);
    }

    /** Declares the running, undamaged replicas active and returns their IDs. Loses data if a disk is out of date. */
    public CompletableFuture<List<Integer>> forceQuorum() {
        return calls.startCall(administration::forceQuorum);
    }

    /** Makes {@code replicaId}, or any follower for {@link ClientSettings#ANY_REPLICA}, the leader; returns its ID. */
    public CompletableFuture<Integer> transferLeadership(int replicaId) {
        return calls.startCall(() -> administration.transferLeadership(replicaId));
    }

    /** Adds or removes a voter or sets the preferred site, and returns the voters. After a timeout it is safe to repeat. */
    public CompletableFuture<List<Integer>> changeMembership(MembershipChange change) {
        return calls.startCall(() -> administration.changeMembership(change));
    }

    /** Returns the pinned cluster ID, or null before the first contact. Positions are meaningful only within it. */
    public @Nullable UUID getClusterId() {
        return sessions.getHistory().getClusterId();
    }

    /** Returns the ID of the leader, or 0 while the client has a session with none. */
    public int getLeaderId() {
        return sessions.getLeaderId();
    }

    /** Returns how many leaders this client has seen elected after its first one. Terms skip, so they do not tell that. */
    public long getElectionCount() {
        return sessions.getElectionCount();
    }

    /** Returns whether a replica reports that it is slow or behind the leader. */
    public boolean isSlow(int replicaId) {
        return sessions.isSlow(replicaId);
    }

    /** Returns the highest log position that any result or answer has shown. */
    public long getHighestPosition() {
        return sessions.getHistory().getWatermark().position();
    }

    /** Returns why each disconnected replica is disconnected, for error messages; empty if none is. */
    public String describeConnectionFailures() {
        return sessions.describeFailures();
    }

    /** Internal: returns the outcome of {@code call}, or a failure at {@link #close}, which stops the threads that it needs. */
    public <T> CompletableFuture<T> trackCall(CompletableFuture<T> call) {
        return calls.trackCall(call);
    }

    /** Internal: after the first timeout, every command is unknown and is not sent, so that the applied ones stay a prefix. */
    public void stopAtFirstTimeout() {
        commands.stopAtFirstTimeout();
    }

    /** Internal: returns the route of position reads. */
    public PositionReads getPositionReads() {
        return reads;
    }

    /** Internal: returns what the download clients share. */
    public BulkConnector getBulkConnector() {
        return bulkConnector;
    }

    /** Returns the threads and clock, which further clients may share. */
    public Platform getPlatform() {
        return platform;
    }

    /** Returns the event loop on which listeners run and futures complete. */
    public EventLoop getLoop() {
        return loop;
    }

    /** Returns the addresses and the credential of this client. */
    public ClusterConfig getConfig() {
        return config;
    }

    /** Returns the settings with which this client was created. */
    public ClientSettings getSettings() {
        return settings;
    }

    /** Reports pending commands as unknown, fails other pending calls and closes the connections. */
    @Override
    public void close() {
        if (!calls.tryClose()) {
            return;
        }
        commands.getQueue().close();
        var unused = closeChildClients().thenRunAsync(this::shutDown, loop);
        if (ownsPlatform && !isOwnThread()) {
            shutdown.completeOnTimeout(false, settings.timeout().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    /** Completes once the child clients, whose threads may stop with this client, have reported their pending commands. */
    private synchronized CompletableFuture<Void> closeChildClients() {
        streamChildClients().forEach(RuthvenClient::close);
        return CompletableFuture.allOf(
                streamChildClients().map(child -> child.shutdown).toArray(CompletableFuture<?>[]::new));
    }

    private Stream<RuthvenClient> streamChildClients() {
        return Stream.concat(Stream.ofNullable(replayClient), Stream.ofNullable(pastCutClient));
    }

    private boolean isOwnThread() {
        RuthvenClient replay = replayClient;
        return Thread.currentThread() == loopThread || (replay != null && replay.isOwnThread());
    }

    private <T> CompletableFuture<Versioned<List<T>>> readTable(Query.Table table, Function<ByteReader, T> decoder) {
        return runQuery(table, 0, bytes -> new ByteReader(bytes).readList(decoder));
    }

    private <T> CompletableFuture<Versioned<T>> runQuery(Query query, long minPosition, Function<byte[], T> decoder) {
        return reads.runQuery(query, minPosition, decoder);
    }

    private void onSessionsChanged() {
        commands.onSessionsChanged();
        queries.onSessionsChanged();
    }

    private void checkTimeouts() {
        if (sessions.isClosed()) {
            return;
        }
        loopThread = Thread.currentThread();
        long nowNs = platform.getClock().getMonotonicNs();
        sessions.getSessions().forEach(session -> session.checkTimeouts(nowNs));
        commands.checkTimeouts(nowNs);
        queries.checkTimeouts(nowNs);
        loop.schedule(TICK_INTERVAL_NS, this::checkTimeouts);
    }

    /** An error such as {@link OutOfMemoryError} has stopped the client's threads, so no caller may wait for them. */
    private void abortAfterFatalError() {
        platform.close();
        loopThread = Thread.currentThread();
        calls.tryClose();
        commands.getQueue().close();
        streamChildClients().forEach(RuthvenClient::abortAfterFatalError);
        shutDown();
    }

    private void shutDown() {
        commands.close();
        bulkConnector.close();
        calls.failAll();
        reads.close();
        sessions.close();
        if (ownsPlatform) {
            platform.close();
        }
        shutdown.complete(true);
    }

    /** A replica cannot decode a negative ID, and takes account 0 for an empty query. */
    private static <T> CompletableFuture<T> failAsUndefined(String subject) {
        return CompletableFuture.failedFuture(
                new RequestFailedException(ErrorCode.NOT_FOUND, subject + " is not defined"));
    }
}
