package io.ruthven.state.legacy;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Retirement;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.state.booking.action.OpenHistory;
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.catalog.LogState;
import io.ruthven.state.catalog.ReferenceCatalog;
import io.ruthven.state.history.FillHistory;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Decides a change of units under state machine version 2, whose checkpoints do not list the instruments that lost all
 * rows to a retirement. Release 0.2.0 rejects such a change unless the replica has been restored since, so a restored
 * state must find out what the leader answered, and must never guess.
 */
public final class Version2Units {
    /** Limits a scan of closed dates to some seconds. */
    private static final long MAX_SCANNED_POSITION_COUNT = 100_000_000;

    /** The position of each instrument's last retirement. {@code isComplete} tells whether the closed dates are included. */
    private record Retirements(Map<Integer, Long> positionsByInstrument, boolean isComplete) {}

    private final BookingContext context;

    /** The instruments of the restored checkpoint, or none if it cannot follow a retirement. */
    private final ReferenceCatalog restoredReference;

    private Map<Integer, Status> configuredResults = Map.of();

    /** Read on first use, normally by a worker. An instrument that has had no row since the restore gets no further one. */
    private volatile @Nullable Retirements retirements;

    /** {@code context} is the empty or the restored state. */
    public Version2Units(BookingContext context) {
        this.context = context;
        restoredReference = isActive() && mayHaveRetiredRows()
                ? context.catalogs().getReference().copy()
                : new ReferenceCatalog();
    }

    public void setConfiguredResults(Map<Integer, Status> results) {
        configuredResults = results;
    }

    public boolean isActive() {
        return context.catalogs().getLog().getVersion() == 2;
    }

    /** A retirement removes only rows whose last trade date is closed. */
    public boolean mayHaveRetiredRows() {
        return context.catalogs().getClosedDates().firstOpenEpochDay() > 0;
    }

    /**
     * Returns whether the leader rejected the new units of {@code instrument}, which has had no row since the restore.
     *
     * @throws UnknownResultException if neither the history nor the configuration tells
     */
    public boolean wasRejected(Instrument instrument) {
        if (!isActive() || !restoredReference.hasInstrument(instrument.id())) {
            return false;
        }
        Status configured = configuredResults.get(instrument.id());
        if (configured != null) {
            return configured == Status.REJECTED;
        }
        // A process leads one term, so the leader of a retirement's term has not been restored since.
        LogState log = context.catalogs().getLog();
        Long retirementPosition = getRetirements().positionsByInstrument().get(instrument.id());
        if (retirementPosition != null && log.getTermAt(retirementPosition) == log.getTermAt(log.getPosition())) {
            return true;
        }
        if (retirementPosition == null && getRetirements().isComplete()) {
            return false;
        }
        throw new UnknownResultException("release 0.2.0 did not record whether it applied " + instrument
                + " at position " + log.getPosition()
                + "; if the cluster reported these units afterwards, set server.unit_change_results="
                + instrument.id() + ":applied, and otherwise " + instrument.id()
                + ":rejected (docs/operations.md, Upgrade)");
    }

    /** Returns the scan that {@link #wasRejected} may need for the next log entry. It can wait for the archive. */
    public Optional<Runnable> createPreload(Instrument instrument) {
        if (!isActive()
                || retirements != null
                || !restoredReference.hasInstrument(instrument.id())
                || context.book().hasRows(instrument.id())
                || configuredResults.containsKey(instrument.id())) {
            return Optional.empty();
        }
        Supplier<Retirements> reader = createReader(context.getPosition());
        return Optional.of(() -> retirements = Objects.requireNonNullElseGet(retirements, reader));
    }

    private Retirements getRetirements() {
        Retirements known = retirements;
        if (known == null) {
            known = createReader(context.getPosition() - 1).get();
            retirements = known;
        }
        return known;
    }

    /** Captures the state, so that any thread may read the history up to {@code lastPosition}. */
    private Supplier<Retirements> createReader(long lastPosition) {
        Catalogs catalogs = context.catalogs().copyWithoutClients();
        OpenHistory openHistory = new OpenHistory(context, catalogs, lastPosition);
        return () -> {
            Map<Integer, Long> positions = new HashMap<>();
            Consumer<HistoryEntry> collector = entry -> {
                if (entry.command() instanceof Retirement retirement
                        && entry.result().status() == Status.APPLIED) {
                    positions.merge(retirement.instrumentId(), entry.position(), Math::max);
                }
            };
            boolean isComplete = tryReadAllEntries(catalogs, lastPosition, collector);
            if (!isComplete) {
                openHistory.readBackOfficeEntries(Long.MAX_VALUE, collector);
            }
            return new Retirements(positions, isComplete);
        };
    }

    /** Reads each entry of version 2 except the fills. Returns false if that history is too long, deleted or unreadable. */
    private boolean tryReadAllEntries(Catalogs catalogs, long lastPosition, Consumer<HistoryEntry> consumer) {
        long activationPosition = catalogs.getLog().getActivationPosition();
        if (catalogs.getCheckpoints().getOldestPosition() > activationPosition + 1
                || lastPosition - activationPosition > MAX_SCANNED_POSITION_COUNT) {
            return false;
        }
        try {
            // No row can be retired directly after the genesis, where an upgrade has its checkpoint.
            FillHistory.scanRecords(context.history(), activationPosition + 2, lastPosition, record -> {
                HistoryEntry entry = RecordDecoder.isFill(record) ? null : RecordDecoder.decodeEntry(record);
                if (entry != null) {
                    consumer.accept(entry);
                }
            });
            return true;
        } catch (RuntimeException unreadableHistory) {
            return false;
        }
    }
}
