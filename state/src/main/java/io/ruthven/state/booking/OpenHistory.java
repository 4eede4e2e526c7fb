package io.ruthven.state.booking;

import static io.ruthven.state.booking.RejectionException.rejectIf;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.RecordKind;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryCursor;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Reads the recorded changes of open trade dates, up to one position, on any thread. All replicas have these records. */
final class OpenHistory {
    /** Later commands wait for a scan, so its length has a limit. */
    private static final long MAX_SCANNED_POSITION_COUNT = 10_000_000;

    private final FillHistory history;
    private final Catalogs catalogs;
    private final NavigableMap<Integer, Long> firstPositions;
    private final List<SourceStatistics> sources;
    private final long lastPosition;

    /** Runs on the sequencer. {@code catalogs} is a copy. */
    OpenHistory(BookingContext context, Catalogs catalogs, long lastPosition) {
        this.history = context.history();
        this.catalogs = catalogs;
        this.firstPositions = context.counters().getFirstPositions();
        this.sources = context.counters().getStatistics();
        this.lastPosition = lastPosition;
    }

    /** Passes every recorded change of {@code booked} to {@code consumer}. */
    void readChanges(BookedAction<?> booked, Consumer<RowChange> consumer) {
        readEntries(booked.position(), booked.lastPosition(), 0, (booking, changes) -> {
            if (booking.id().equals(booked.action().id())) {
                changes.forEach(consumer);
            }
        });
    }

    /**
     * Returns for each account the quantity that is already in the new units, although {@code split} is not booked yet.
     * No row of the instrument has a booking after {@code lastEpochDay}.
     */
    Map<Integer, BigDecimal> sumNewUnits(Split split, int lastEpochDay) {
        int exEpochDay = split.id().getEpochDay();
        long firstPosition = firstPositions.subMap(exEpochDay, true, lastEpochDay, true).values().stream()
                .reduce(lastPosition, Math::min);
        UnitDates unitDates = new UnitDates();
        Map<Integer, BigDecimal> quantities = new HashMap<>();
        readEntries(firstPosition, lastPosition, split.instrumentId(), (booking, changes) -> {
            unitDates.addBooking(booking);
            for (RowChange change : changes) {
                if (change.instrumentId() == split.instrumentId()
                        && unitDates.findEpochDay(booking.id()) >= exEpochDay) {
                    quantities.merge(change.accountId(), change.quantity(), BigDecimal::add);
                }
            }
        });
        return quantities;
    }

    /** Reads the applied bookings of an inclusive range. Of the fills, it decodes only those of {@code instrumentId}. */
    private void readEntries(long first, long last, int instrumentId, BiConsumer<Booking, List<RowChange>> consumer) {
        rejectIf(last - first >= MAX_SCANNED_POSITION_COUNT, Reason.SPLIT_TOO_LATE);
        scanEntries(first, last, instrumentId, entry -> consumer.accept((Booking) entry.command(), entry.changes()));
    }

    /** Passes the back-office entries of open dates, up to {@code maxPosition}, to {@code consumer}. */
    void readBackOfficeEntries(long maxPosition, Consumer<HistoryEntry> consumer) {
        long end = 0;
        for (SourceStatistics source : sources.stream()
                .filter(source -> source.source() == FillId.BACK_OFFICE_SOURCE)
                .sorted(Comparator.comparingLong(SourceStatistics::firstPosition))
                .toList()) {
            scanEntries(
                    Math.max(end + 1, source.firstPosition()),
                    Math.min(maxPosition, source.lastPosition()),
                    0,
                    consumer);
            end = Math.max(end, source.lastPosition());
        }
    }

    private void scanEntries(long first, long last, int instrumentId, Consumer<HistoryEntry> consumer) {
        ByteReader value = new ByteReader(new byte[0]);
        for (HistoryCursor cursor : openCursors(first, last)) {
            for (HistoryRecord record = cursor.readNext(); record != null; record = cursor.readNext()) {
                value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
                boolean isNeeded =
                        !catalogs.getClosedDates().isClosed(record.getTradeDate()) && !isOtherFill(value, instrumentId);
                HistoryEntry entry = isNeeded ? HistoryRecorder.decodeEntry(record) : null;
                if (entry != null && entry.result().status() == Status.APPLIED && entry.command() instanceof Booking) {
                    consumer.accept(entry);
                }
            }
        }
    }

    /** Returns the split or expiry at {@code position}, if its trade date is open. */
    Optional<CorporateAction> findAction(long position) {
        Set<CorporateAction> actions = new HashSet<>();
        readEntries(position, position, 0, (booking, changes) -> {
            if (booking instanceof CorporateAction action) {
                actions.add(action);
            }
        });
        return actions.stream().findAny();
    }

    /** Skips the segments that have only closed dates, which a replica may lack. */
    private List<HistoryCursor> openCursors(long first, long last) {
        List<HistoryCursor> cursors = new ArrayList<>();
        for (HistorySegment segment :
                catalogs.getCheckpoints().getOpenSegments(catalogs.getClosedDates(), lastPosition)) {
            long start = Math.max(first, segment.startPosition() + 1);
            long end = Math.min(last, segment.endPosition());
            if (start <= end) {
                cursors.addAll(history.openParallelCursors(start, end));
            }
        }
        return cursors;
    }

    private static boolean isOtherFill(ByteReader value, int instrumentId) {
        if (RecordKind.readTag(value) != RecordKind.FILL) {
            return false;
        }
        value.readVarLong(); // The account ID.
        return value.readVarLong() != instrumentId;
    }

    /** An amendment or a reversal is in the units of the booking that it leads to, whatever its own trade date. */
    private static final class UnitDates {
        private final Map<FillId, FillId> originalIds = new HashMap<>();
        private final Set<FillId> openingIds = new HashSet<>();

        void addBooking(Booking booking) {
            if (booking instanceof Amendment amendment) {
                originalIds.putIfAbsent(booking.id(), amendment.originalId());
            } else if (booking instanceof Reversal reversal) {
                originalIds.putIfAbsent(booking.id(), reversal.originalId());
            } else if (booking instanceof OpeningPosition) {
                openingIds.add(booking.id());
            }
        }

        /** Requires a booking that has changed a row, whose chain therefore has no cycle. */
        int findEpochDay(FillId id) {
            FillId rootId = id;
            while (originalIds.containsKey(rootId)) {
                rootId = originalIds.get(rootId);
            }
            originalIds.replace(id, rootId);
            return rootId.getEpochDay() - (openingIds.contains(rootId) ? 1 : 0);
        }
    }
}
