package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.BindIdRecipe;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CloseDates;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Genesis;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.IdRecipe;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.PinEndOfDay;
import io.ruthven.protocol.command.PutAccount;
import io.ruthven.protocol.command.PutInstrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Status;
import io.ruthven.rows.position.Balance;
import io.ruthven.rows.position.PositionSettings;
import io.ruthven.rows.position.PositionStore;
import io.ruthven.state.StateMachine;
import io.ruthven.state.history.InMemoryFillHistory;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** A state machine in memory, as a cluster that a test can stop or restore. */
final class ModelCluster implements Cluster {
    /** The log time of every booking: 2026-03-03 15:00:00 UTC. */
    private static final long LOG_TIME_MICROS = 1_772_550_000_000_000L;

    final Map<FillId, Booking> bookings = new ConcurrentHashMap<>();
    final List<String> appliedIds = new CopyOnWriteArrayList<>();
    final List<Set<String>> accountLookups = new CopyOnWriteArrayList<>();
    final AtomicInteger timeoutCount = new AtomicInteger();
    final AtomicReference<Runnable> beforeNextSubmission = new AtomicReference<>(() -> {});
    volatile List<Instrument> instruments = new GatewayFixture().fetchInstruments();
    volatile boolean isAvailable = true;

    /** Takes effect before the next command, and never decreases after the first. */
    volatile int version = StateMachine.VERSION;

    /** Whether the log begins with version 3, so that it accepts recipes with tag 54. Takes effect before the first command. */
    volatile boolean isUpgraded;

    private StateMachine state;
    private volatile UUID clusterId = UUID.randomUUID();

    private volatile UUID pinnedClusterId = clusterId;

    static ModelCluster createUpgraded() {
        ModelCluster cluster = new ModelCluster();
        cluster.isUpgraded = true;
        return cluster;
    }

    /** A client keeps the cluster ID of its first contact. */
    void replaceClient() {
        pinnedClusterId = clusterId;
    }

    void adoptHistory(HistoryToken history) {
        clusterId = history.clusterId();
        replaceClient();
    }

    synchronized void removeBookings() {
        bookings.clear();
        state = null;
    }

    synchronized void closeDatesBefore(LocalDate date) {
        logCommand(new PinEndOfDay(date, "eod", "", CreateCut.FORMAT_VERSION, false, true));
        logCommand(new CloseDates(date, state.getPosition(), "checksum", true));
        bookings.keySet().removeIf(id -> id.tradeDate().isBefore(date));
    }

    void restoreEmptyBackup() {
        removeBookings();
        clusterId = UUID.randomUUID();
    }

    @Override
    public CompletableFuture<Result> submit(Command command) {
        if (!(command instanceof BindIdRecipe)) {
            beforeNextSubmission.getAndSet(() -> {}).run();
        }
        return CompletableFuture.completedFuture(
                isAvailable && timeoutCount.getAndDecrement() <= 0
                        ? applyCommand(command)
                        : Result.ofUnknown(Reason.NO_QUORUM));
    }

    @Override
    public List<Account> fetchAccounts(List<String> names) {
        accountLookups.add(Set.copyOf(names));
        return new GatewayFixture().fetchAccounts(names);
    }

    @Override
    public List<Instrument> fetchInstruments() {
        return instruments;
    }

    @Override
    public CompletableFuture<Optional<Command>> findBooking(FillId id) {
        return CompletableFuture.completedFuture(Optional.ofNullable(bookings.get(id)));
    }

    @Override
    public synchronized List<SourceStatistics> fetchStatistics(int source) {
        return state == null ? List.of() : state.getSourceStatistics();
    }

    @Override
    public synchronized Optional<String> findRecipe(int source, LocalDate tradeDate) {
        return Optional.ofNullable(state.getSources().getRecipes(source).findRecipe(tradeDate))
                .map(IdRecipe::text);
    }

    /** Returns the position of alpha in IBM. */
    synchronized long getQuantity() {
        Balance balance = state.getPositions().findBalance(1, 10);
        return balance == null ? 0 : balance.quantity();
    }

    synchronized LocalDate findFinishedDate(int source) {
        return state.getSources().findDefinition(source).finishedDate();
    }

    @Override
    public long fetchReferencePosition() {
        return instruments.hashCode();
    }

    @Override
    public HistoryToken getHistoryToken() {
        return new HistoryToken(pinnedClusterId, 1, 1);
    }

    @Override
    public boolean containsHistory(HistoryToken token) {
        return token.clusterId().equals(clusterId);
    }

    private synchronized Result applyCommand(Command command) {
        Genesis genesis = new Genesis(new UUID(1, 2), 42, version);
        if (state == null) {
            state = new StateMachine(
                    new InMemoryFillHistory(), new PositionStore(PositionSettings.createSmall(1), Runnable::run), 1);
            state.beginEntry(1, LOG_TIME_MICROS);
            if (isUpgraded) {
                logCommand(new Genesis(genesis.clusterId(), genesis.hashSeed(), Math.min(3, version)));
            }
            logCommand(genesis);
            for (int id = 1; id <= 12; id++) {
                logCommand(new PutAccount(new Account(id, "account-" + id, "")));
                logCommand(new PutInstrument(new Instrument(id, "instrument-" + id, BigDecimal.ONE)));
            }
        } else if (state.getVersion() < version) {
            logCommand(genesis);
        }
        Result result = logCommand(command);
        if (result.status() == Status.APPLIED && (command instanceof Booking || command instanceof Group)) {
            for (Booking member : MappedReport.listMembers(command)) {
                bookings.put(member.id(), member);
                appliedIds.add(member.id().text());
            }
        }
        return result;
    }

    private Result logCommand(Command command) {
        AtomicReference<Result> result = new AtomicReference<>();
        byte[] bytes = command.toBytes();
        state.apply(
                bytes,
                0,
                bytes.length,
                "",
                (status, position, reason) -> result.set(new Result(status, position, reason)));
        return result.get();
    }
}
