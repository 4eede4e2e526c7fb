package io.ruthven.fix;

import io.ruthven.client.HistoryToken;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Command;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Group;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;

/** A cluster in memory that books each identity once, and that a test can stop or restore. */
final class ModelCluster implements Cluster {
    final Map<FillId, Booking> bookings = new ConcurrentHashMap<>();
    final List<String> appliedIds = new CopyOnWriteArrayList<>();
    final AtomicInteger timeoutCount = new AtomicInteger();
    final AtomicReference<Runnable> beforeNextSubmission = new AtomicReference<>(() -> {});
    volatile List<Instrument> instruments = new GatewayFixture().fetchInstruments();
    volatile boolean isAvailable = true;
    volatile int version = 2;
    private volatile UUID clusterId = UUID.randomUUID();

    private volatile UUID pinnedClusterId = clusterId;

    /** A client keeps the cluster ID of its first contact. */
    void replaceClient() {
        pinnedClusterId = clusterId;
    }

    void adoptHistory(HistoryToken history) {
        clusterId = history.clusterId();
        replaceClient();
    }

    void restoreEmptyBackup() {
        bookings.clear();
        clusterId = UUID.randomUUID();
    }

    @Override
    public CompletableFuture<Result> submit(Command command) {
        beforeNextSubmission.getAndSet(() -> {}).run();
        return CompletableFuture.completedFuture(
                isAvailable && timeoutCount.getAndDecrement() <= 0
                        ? applyCommand(command)
                        : Result.ofUnknown(Reason.NO_QUORUM));
    }

    @Override
    public List<Account> fetchAccounts() {
        return new GatewayFixture().fetchAccounts();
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
    public boolean hasOpenTradeDate(int source) {
        return !bookings.isEmpty();
    }

    @Override
    public long fetchReferencePosition() {
        return version == 1 ? UNKNOWN_POSITION : instruments.hashCode();
    }

    @Override
    public HistoryToken getHistoryToken() {
        return new HistoryToken(pinnedClusterId, 1, 1);
    }

    @Override
    public boolean containsHistory(HistoryToken token) {
        return token.clusterId().equals(clusterId);
    }

    private Result applyCommand(Command command) {
        return command instanceof Group group
                ? group.members().stream().map(this::applyBooking).toList().get(0)
                : applyBooking((Booking) command);
    }

    private Result applyBooking(Booking booking) {
        if (booking.getMinVersion() > version) {
            return Result.ofRejected(Reason.VERSION_NOT_ACTIVE);
        }
        Booking first = bookings.putIfAbsent(booking.id(), booking);
        if (first != null && !first.hasSameContents(booking)) {
            return Result.ofConflict(1);
        }
        if (first == null) {
            appliedIds.add(booking.id().text());
        }
        boolean isPending = booking instanceof Amendment amendment && !bookings.containsKey(amendment.originalId());
        return new Result(
                first == null ? Status.APPLIED : Status.DUPLICATE, 1, isPending ? Reason.PENDING : Reason.NONE);
    }
}
