package io.ruthven.state.booking.action;

import static io.ruthven.state.booking.context.RejectionException.rejectIf;

import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.Amendment;
import io.ruthven.protocol.command.BookedAction;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.CorporateAction;
import io.ruthven.protocol.command.Expiry;
import io.ruthven.protocol.command.Feature;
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
import io.ruthven.state.booking.context.BookingContext;
import io.ruthven.state.booking.context.DatedChange;
import io.ruthven.state.booking.context.RecordDecoder;
import io.ruthven.state.catalog.Catalogs;
import io.ruthven.state.history.FillHistory;
import io.ruthven.state.history.HistoryRecord;
import io.ruthven.state.history.HistorySegment;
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
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Reads the recorded changes of open trade dates, up to one position, on any thread. All replicas have these records. */
public final class OpenHistory {
    /** Without {@link Feature#STAGED_PLANS}, later commands wait for a scan, so its length has a limit. */
    private static final long MAX_SCANNED_POSITION_COUNT = 10_000_000;

    private static final long MAX_QUICK_SCAN_POSITION_COUNT = 1_000_000;

    /** Inclusive log positions. */
    private record Range(long first, long last) {
        long countPositions() {
            return last - first + 1;
        }
    }

    private final FillHistory history;
    private final Catalogs catalogs;
    private final NavigableMap<Integer, Long> firstPositions;
    private final List<SourceStatistics> sources;
    private final long lastPosition;

    /** Runs on the sequencer. For use on another thread, {@code catalogs} must be a copy. */
    public OpenHistory(BookingContext context, Catalogs catalogs, long lastPosition) {
        this.history = context.history();
        this.catalogs = catalogs;
        this.firstPositions = context.counters().getFirstPositions();
        this.sources = context.counters().getStatistics();
        this.lastPosition = lastPosition;
    }

    /** Returns whether an inclusive range of positions is within the limit of a scan. */
    public static boolean canScan(long first, long last) {
        return last - first < MAX_SCANNED_POSITION_COUNT;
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
     * Under version 2, returns the quantities that are already in the new units, although {@code split} is not booked yet.
     * No row of the instrument has a booking after {@code lastEpochDay}.
     */
    private LaterQuantities sumNewUnits(Split split, int lastEpochDay) {
        int exEpochDay = split.id().getEpochDay();
        long firstPosition = firstPositions.subMap(exEpochDay, true, lastEpochDay, true).values().stream()
                .reduce(lastPosition, Math::min);
        UnitDates unitDates = new UnitDates();
        LaterQuantities quantities = new LaterQuantities();
        readEntries(firstPosition, lastPosition, split.instrumentId(), (booking, changes) -> {
            unitDates.addBooking(booking);
            for (RowChange change : changes) {
                if (change.instrumentId() == split.instrumentId()
                        && unitDates.findEpochDay(booking.id()) >= exEpochDay) {
                    quantities.excludeChange(new DatedChange(booking, exEpochDay, 0, change));
                }
            }
        });
        return quantities;
    }

    /** Reads the applied bookings of an inclusive range. Of the fills, it decodes only those of {@code instrumentId}. */
    private void readEntries(long first, long last, int instrumentId, BiConsumer<Booking, List<RowChange>> consumer) {
        rejectIf(!canScan(first, last), Reason.SPLIT_TOO_LATE);
        scanEntries(first, last, instrumentId, entry -> consumer.accept((Booking) entry.command(), entry.changes()));
    }

    /** Passes the back-office entries of open dates, up to {@code maxPosition}, to {@code consumer}. */
    public void readBackOfficeEntries(long maxPosition, Consumer<HistoryEntry> consumer) {
        for (Range range : mergeRanges(streamRanges(source -> source.source() == FillId.BACK_OFFICE_SOURCE))) {
            scanEntries(range.first(), Math.min(maxPosition, range.last()), 0, consumer);
        }
    }

    /** Returns an action at {@code position} with the last position at which it has changed a row. */
    public BookedAction<?> findBookedAction(CorporateAction action, long position) {
        for (BookedAction<Split> split : catalogs.getReference().getActions().getSplits(action.instrumentId())) {
            if (split.position() == position) {
                return split;
            }
        }
        return new BookedAction<>(position, position, action);
    }

    /**
     * Does {@link #readChanges} from version 3 on. It has no limit, because nothing else undoes a wrong split. Returns a
     * reader that does the same for later records.
     */
    public DatedChangeReader readDatedChanges(BookedAction<?> booked, Consumer<DatedChange> consumer) {
        return scanChanges(
                List.of(new Range(booked.position(), booked.lastPosition())),
                booked.action().instrumentId(),
                new DatedChangeReader(DatedChangeReader.ALL_INSTRUMENTS, dated -> {
                    if (dated.actionPosition() == 0
                            ? dated.booking().id().equals(booked.action().id())
                            : dated.actionPosition() == booked.position()) {
                        consumer.accept(dated);
                    }
                }));
    }

    /** No row of the action's instrument has a booking after {@code lastEpochDay}. */
    LaterQuantities findLaterQuantities(CorporateAction action, int lastEpochDay) {
        int version = catalogs.getLog().getVersion();
        if (version == 2
                && action instanceof Split split
                && lastEpochDay >= split.id().getEpochDay()) {
            return sumNewUnits(split, lastEpochDay);
        }
        LaterQuantities later = new LaterQuantities();
        if (Feature.ORDER_INDEPENDENT_ACTIONS.isActiveIn(version)) {
            readLaterQuantities(action, lastEpochDay, later);
        }
        return later;
    }

    /**
     * From version 3 on, adds to {@code later} the changes that are dated after {@code action}, or in the new units of a
     * split. Returns a reader that does the same for later records.
     */
    public DatedChangeReader readLaterQuantities(CorporateAction action, int lastEpochDay, LaterQuantities later) {
        int epochDay = action.id().getEpochDay();
        return scanChanges(
                findLaterRanges(action, lastEpochDay),
                action.instrumentId(),
                new DatedChangeReader(action.instrumentId(), dated -> {
                    if (action instanceof Split && dated.unitsEpochDay() >= epochDay) {
                        later.excludeChange(dated);
                    } else if (dated.getEpochDay() > epochDay) {
                        later.deferChange(dated);
                    }
                }));
    }

    /** Returns the most positions that {@link #readLaterQuantities} reads for any rows. */
    public long countLaterPositions(CorporateAction action) {
        return countPositions(findLaterRanges(action, Integer.MAX_VALUE));
    }

    private List<Range> findLaterRanges(CorporateAction action, int lastEpochDay) {
        int epochDay = action.id().getEpochDay();
        if (action instanceof Split) {
            List<Range> dateRanges = requireWithinLimit(findDateRanges(epochDay, lastEpochDay));
            return mergeRanges(Stream.concat(dateRanges.stream(), streamBackdatedRanges(epochDay)));
        }
        return action instanceof Expiry ? requireWithinLimit(findDateRanges(epochDay + 1, lastEpochDay)) : List.of();
    }

    /**
     * Before version 3, an amendment's changes could have an earlier trade date than their units. Returns where those
     * versions logged a date before {@code epochDay} after the first booking from that day on.
     */
    private Stream<Range> streamBackdatedRanges(int epochDay) {
        long minPosition =
                firstPositions.tailMap(epochDay, true).values().stream().reduce(Long.MAX_VALUE, Math::min);
        long maxPosition = catalogs.getLog().getVersion3Position();
        return Stream.concat(
                        Stream.of(new Range(0, catalogs.getClosedDates().position())),
                        streamRanges(source -> source.tradeDate().toEpochDay() < epochDay))
                .map(range -> new Range(Math.max(minPosition, range.first()), Math.min(maxPosition, range.last())));
    }

    /**
     * Reads the positions at which a source books under an open date after it has begun a later one, or beyond the limit the
     * newest of them. If that takes little time, it also reads the rest of the later dates, where only an amendment that is dated
     * before the amendment it names can attach out of order.
     */
    public void scanInterleavedDates(Consumer<HistoryRecord> consumer) {
        List<Range> laterDates = new ArrayList<>();
        List<Range> overlaps = new ArrayList<>();
        Map<Integer, Long> lastPositionsBySource = new HashMap<>();
        for (SourceStatistics source : sources) {
            Long earlierDatesPosition = lastPositionsBySource.get(source.source());
            if (earlierDatesPosition != null) {
                overlaps.add(new Range(source.firstPosition(), earlierDatesPosition));
                laterDates.add(
                        new Range(source.firstPosition(), Math.max(earlierDatesPosition, source.lastPosition())));
            }
            if (!catalogs.getClosedDates().isClosed((int) source.tradeDate().toEpochDay())) {
                lastPositionsBySource.merge(source.source(), source.lastPosition(), Math::max);
            }
        }
        List<Range> ranges = mergeRanges(laterDates.stream());
        scanNewestPositions(
                countPositions(ranges) <= MAX_QUICK_SCAN_POSITION_COUNT ? ranges : mergeRanges(overlaps.stream()),
                consumer);
    }

    private static long countPositions(List<Range> ranges) {
        return ranges.stream().mapToLong(Range::countPositions).sum();
    }

    private void scanNewestPositions(List<Range> ranges, Consumer<HistoryRecord> consumer) {
        long excessCount = countPositions(ranges) - MAX_SCANNED_POSITION_COUNT;
        for (Range range : ranges) {
            scanRecords(new Range(range.first() + Math.max(0, excessCount), range.last()), consumer);
            excessCount -= range.countPositions();
        }
    }

    private List<Range> findDateRanges(int firstEpochDay, int lastEpochDay) {
        return mergeRanges(streamRanges(source -> source.tradeDate().toEpochDay() >= firstEpochDay
                && source.tradeDate().toEpochDay() <= lastEpochDay));
    }

    private Stream<Range> streamRanges(Predicate<SourceStatistics> filter) {
        return sources.stream().filter(filter).map(source -> new Range(source.firstPosition(), source.lastPosition()));
    }

    private static List<Range> mergeRanges(Stream<Range> ranges) {
        List<Range> merged = new ArrayList<>();
        for (Range range : ranges.filter(range -> range.first() <= range.last())
                .sorted(Comparator.comparingLong(Range::first))
                .toList()) {
            boolean overlaps = !merged.isEmpty()
                    && range.first() <= merged.get(merged.size() - 1).last();
            Range previous = overlaps ? merged.remove(merged.size() - 1) : range;
            merged.add(new Range(previous.first(), Math.max(previous.last(), range.last())));
        }
        return merged;
    }

    private List<Range> requireWithinLimit(List<Range> ranges) {
        if (catalogs.getLog().hasFeature(Feature.STAGED_PLANS)) {
            return ranges;
        }
        long positionCount = ranges.stream()
                .flatMap(range -> selectOpenRanges(range).stream())
                .mapToLong(Range::countPositions)
                .sum();
        rejectIf(positionCount > MAX_SCANNED_POSITION_COUNT, Reason.SPLIT_TOO_LATE);
        return ranges;
    }

    /** Includes closed dates. An amendment shares a segment with its chain's state, which has the fill's open date. */
    private DatedChangeReader scanChanges(List<Range> ranges, int instrumentId, DatedChangeReader reader) {
        for (Range range : ranges) {
            selectOpenRanges(range)
                    .forEach(open -> FillHistory.scanCursors(
                            history.openParallelCursors(open.first(), open.last(), instrumentId), reader));
        }
        reader.finishPosition();
        return reader;
    }

    private void scanEntries(long first, long last, int instrumentId, Consumer<HistoryEntry> consumer) {
        ByteReader value = new ByteReader(new byte[0]);
        scanRecords(new Range(first, last), record -> {
            value.wrap(record.getBuffer(), record.getValueOffset(), record.getValueLength());
            boolean isNeeded = !catalogs.getClosedDates().isClosed(record.getTradeDate())
                    && (RecordKind.readTag(value) != RecordKind.FILL || !isOtherFill(value, instrumentId));
            HistoryEntry entry = isNeeded ? RecordDecoder.decodeEntry(record) : null;
            if (entry != null && entry.result().status() == Status.APPLIED && entry.command() instanceof Booking) {
                consumer.accept(entry);
            }
        });
    }

    private void scanRecords(Range range, Consumer<HistoryRecord> consumer) {
        for (Range openRange : selectOpenRanges(range)) {
            FillHistory.scanRecords(history, openRange.first(), openRange.last(), consumer);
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
    private List<Range> selectOpenRanges(Range range) {
        List<Range> ranges = new ArrayList<>();
        for (HistorySegment segment :
                catalogs.getCheckpoints().getOpenSegments(catalogs.getClosedDates(), lastPosition)) {
            long start = Math.max(range.first(), segment.startPosition() + 1);
            long end = Math.min(range.last(), segment.endPosition());
            if (start <= end) {
                ranges.add(new Range(start, end));
            }
        }
        return ranges;
    }

    /** {@code value} is at the start of a fill record's value. */
    static boolean isOtherFill(ByteReader value, int instrumentId) {
        value.readVarLong(); // The account ID.
        return value.readVarLong() != instrumentId;
    }

    /** For version 2. An amendment or a reversal is in the units of the booking that it leads to, whatever its own trade date. */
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
