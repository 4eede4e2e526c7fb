package io.ruthven.client;

import io.ruthven.client.config.ClusterConfig;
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
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.PositionRow;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.runtime.EventLoop;
import io.ruthven.runtime.Platform;
import io.ruthven.runtime.nio.NioPlatform;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An asynchronous, thread-safe client of one cluster. It finds the leader and retries until a command has a result or
 * the timeout passes without progress. Commands first apply in the order of submission.
 *
 * <p>Futures complete, and listeners run, on the client's event loop, so neither may block. The future of a command
 * always completes normally; other futures fail with {@link RequestFailedException}.
 */
public final class RuthvenClient implements AutoCloseable {
    private static final long TICK_INTERVAL_NS = 25_000_000;
    private static final int MAX_PENDING_CALLS = 65_536;

    private final Platform platform;
    private final boolean ownsPlatform;
    private final EventLoop loop;
    private final ClusterConfig config;
    private final ClientSettings settings;
    private final ClusterSessions sessions;
    private final CommandSender commands;
    private final QuerySender queries;
    private final ClusterAdministration administration;
    private final CompletableFuture<Boolean> shutdown = new CompletableFuture<>();
    private volatile @Nullable Thread loopThread;

    // Guarded by this.
    private final Map<Long, CompletableFuture<?>> pendingCalls = new LinkedHashMap<>();
    private long lastCallId;
    private boolean isClosed;

    /** Creates a client on an existing loop, which any number of clients may share. */
    public RuthvenClient(Platform platform, EventLoop loop, ClusterConfig config, ClientSettings settings) {
        this(platform, false, loop, config, settings);
    }

    private RuthvenClient(
            Platform platform, boolean ownsPlatform, EventLoop loop, ClusterConfig config, ClientSettings settings) {
        this.platform = platform;
        this.ownsPlatform = ownsPlatform;
        this.loop = loop;
        this.config = config;
        this.settings = settings;
        sessions = new ClusterSessions(platform, loop, config, settings.replicaId(), this::onSessionsChanged);
        commands = new CommandSender(loop, platform.getClock(), sessions, settings);
        queries = new QuerySender(platform, sessions, settings);
        administration = new ClusterAdministration(
                platform,
                loop,
                sessions,
                config.getReplicaIds().size(),
                settings.timeout().toNanos());
        loop.execute(this::checkTimeouts);
    }

    public static RuthvenClient connect(Path configFile) {
        return connect(ClusterConfig.load(configFile), ClientSettings.DEFAULT);
    }

    /** Creates a client with its own threads. It returns at once and connects in the background. */
    public static RuthvenClient connect(ClusterConfig config, ClientSettings settings) {
        Platform platform = config.openPlatform(NioPlatform::reportUncaught);
        try {
            return new RuthvenClient(platform, true, platform.startEventLoop("ruthven-client", 0), config, settings);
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

    /** Reads an account at a position that includes this client's earlier results and reads. */
    public CompletableFuture<Versioned<List<PositionRow>>> readPositions(int accountId) {
        return readPositions(accountId, 0, 0);
    }

    /** Reads one row, or the whole account if {@code instrumentId} is 0, at {@code minPosition} or later. */
    public CompletableFuture<Versioned<List<PositionRow>>> readPositions(
            int accountId, int instrumentId, long minPosition) {
        return runQuery(
                new Query.Positions(accountId, instrumentId),
                minPosition,
                bytes -> PositionRow.decodeAll(accountId, bytes));
    }

    public CompletableFuture<Versioned<List<CutInfo>>> listCuts() {
        return readTable(Query.Table.CUTS, CutInfo::decode);
    }

    public CompletableFuture<Versioned<List<PendingAmendment>>> listPendingAmendments() {
        return readTable(Query.Table.PENDING_AMENDMENTS, PendingAmendment::decode);
    }

    public CompletableFuture<Versioned<List<Instrument>>> listInstruments() {
        return readTable(Query.Table.INSTRUMENTS, Instrument::decode);
    }

    /** Lists the splits that are in force, by instrument ID and then ex-date. */
    public CompletableFuture<Versioned<List<BookedAction<Split>>>> listSplits() {
        return readTable(Query.Table.SPLITS, reader -> BookedAction.decode(reader, Split.class));
    }

    /** Lists the expiries of the instruments that are not yet retired. */
    public CompletableFuture<Versioned<List<BookedAction<Expiry>>>> listExpiries() {
        return readTable(Query.Table.EXPIRIES, reader -> BookedAction.decode(reader, Expiry.class));
    }

    /** Lists the IDs of the retired instruments; see {@link IdBlock#toPredicate}. */
    public CompletableFuture<Versioned<List<IdBlock>>> listRetiredInstruments() {
        return readTable(Query.Table.RETIRED_INSTRUMENTS, IdBlock::decode);
    }

    public CompletableFuture<Versioned<List<Account>>> listAccounts() {
        return readTable(Query.Table.ACCOUNTS, Account::decode);
    }

    public CompletableFuture<Versioned<LedgerSummary>> getSummary() {
        return runQuery(Query.Table.SUMMARY, 0, bytes -> LedgerSummary.decode(new ByteReader(bytes)));
    }

    /** Returns the encoded answer to any query. Every query but a position read is linearizable. */
    public CompletableFuture<Versioned<byte[]>> query(Query query) {
        return runQuery(query, 0, Function.identity());
    }

    /** Asks every replica for its status. One that does not answer within 3 seconds counts as unreachable. */
    public CompletableFuture<ClusterStatus> getStatus() {
        return callOnLoop(administration::getStatus);
    }

    /** Completes with the leader's ID once the cluster accepts commands. */
    public CompletableFuture<Integer> awaitLeader() {
        return callOnLoop(() -> administration.awaitLeader(id -> true));
    }

    /** Turns running replicas with empty disks into a cluster, and returns its ID. */
    public CompletableFuture<UUID> bootstrap() {
        return callOnLoop(administration::bootstrapCluster);
    }

    /** Declares the running, undamaged replicas active and returns their IDs. Loses data if a disk is out of date. */
    public CompletableFuture<List<Integer>> forceQuorum() {
        return callOnLoop(administration::forceQuorum);
    }

    /** Makes {@code replicaId}, or any follower for {@link ClientSettings#ANY_REPLICA}, the leader; returns its ID. */
    public CompletableFuture<Integer> transferLeadership(int replicaId) {
        return callOnLoop(() -> administration.transferLeadership(replicaId));
    }

    /** Returns the pinned cluster ID, or null before the first contact. Positions are meaningful only within it. */
    public @Nullable UUID getClusterId() {
        return sessions.getClusterId();
    }

    /** Returns the ID of the leader, or 0 while the client has a session with none. */
    public int getLeaderId() {
        return sessions.getLeaderId();
    }

    /** Returns the highest log position that any result or answer has shown. */
    public long getHighestPosition() {
        return sessions.getWatermark().position();
    }

    /** Returns why each disconnected replica is disconnected, for error messages; empty if none is. */
    public String describeConnectionFailures() {
        return sessions.describeFailures();
    }

    public Platform getPlatform() {
        return platform;
    }

    public EventLoop getLoop() {
        return loop;
    }

    public ClusterConfig getConfig() {
        return config;
    }

    public ClientSettings getSettings() {
        return settings;
    }

    /** Reports pending commands as unknown, fails other pending calls and closes the connections. */
    @Override
    public void close() {
        synchronized (this) {
            if (isClosed) {
                return;
            }
            isClosed = true;
        }
        commands.getQueue().close();
        loop.execute(this::shutDown);
        if (ownsPlatform && Thread.currentThread() != loopThread) {
            shutdown.completeOnTimeout(false, settings.timeout().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    private <T> CompletableFuture<Versioned<List<T>>> readTable(Query.Table table, Function<ByteReader, T> decoder) {
        return runQuery(table, 0, bytes -> new ByteReader(bytes).readList(decoder));
    }

    private <T> CompletableFuture<Versioned<T>> runQuery(Query query, long minPosition, Function<byte[], T> decoder) {
        return callOnLoop(() -> queries.startQuery(query, minPosition)
                .thenApply(answer -> new Versioned<>(answer.position(), decoder.apply(answer.value()))));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // Both outcomes reach the returned future.
    private synchronized <T> CompletableFuture<T> callOnLoop(Supplier<CompletableFuture<T>> operation) {
        if (isClosed) {
            return CompletableFuture.failedFuture(createClosedException());
        }
        if (pendingCalls.size() == MAX_PENDING_CALLS) {
            return CompletableFuture.failedFuture(new RequestFailedException(
                    ErrorCode.OVERLOADED, "the client has " + MAX_PENDING_CALLS + " pending queries"));
        }
        CompletableFuture<T> future = new CompletableFuture<>();
        long callId = ++lastCallId;
        pendingCalls.put(callId, future);
        loop.execute(() -> operation.get().whenComplete((value, error) -> {
            synchronized (this) {
                pendingCalls.remove(callId);
            }
            if (error == null) {
                future.complete(value);
            } else {
                future.completeExceptionally(error instanceof CompletionException ? error.getCause() : error);
            }
        }));
        return future;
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

    private void shutDown() {
        commands.close();
        sessions.close();
        List<CompletableFuture<?>> abandoned;
        synchronized (this) {
            abandoned = List.copyOf(pendingCalls.values());
        }
        abandoned.forEach(future -> future.completeExceptionally(createClosedException()));
        if (ownsPlatform) {
            platform.close();
        }
        shutdown.complete(true);
    }

    private static RequestFailedException createClosedException() {
        return new RequestFailedException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
}
