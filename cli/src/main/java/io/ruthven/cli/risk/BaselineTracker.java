package io.ruthven.cli.risk;

import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.DateLocator;
import io.ruthven.eod.JobContext;
import io.ruthven.eod.TradeDateView;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.OpeningPosition;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.protocol.slice.Slices;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Keeps the baseline of {@code profit_since_eod} up to date for a sequence of reports at ascending positions. */
final class BaselineTracker {

    private final EndOfDayProfits profits;
    private final List<Opening> openings = new ArrayList<>();

    /** By trade date, the identities of the opening positions of the closed dates that a reversal has named. */
    private final Map<LocalDate, Set<FillId>> closedOpeningIds = new HashMap<>();

    /** The first {@link #valuedCount} openings are in {@link #profits}, under these splits. */
    private SplitHistory valuedSplits = SplitHistory.EMPTY;

    private int valuedCount;

    /** By trade date, the back-office bookings whose opening positions the baseline includes. */
    private final Map<LocalDate, SourceStatistics> includedBookings = new HashMap<>();

    /** Once this date or a later one closes, no cut counts its bookings, so its history is read. */
    private LocalDate firstUnscannedDate;

    private final LocalDate tradeDate;

    /** Selects the accounts of the view's slices, so that a worker keeps no other's opening positions. */
    private final IntPredicate isOwnAccountId;

    /**
     * {@code view} is the trade-date view of the end of day of {@code tradeDate}.
     *
     * @param finalDates closed dates of which no back-office booking follows the view
     */
    BaselineTracker(Cut view, LocalDate tradeDate, String currency, List<LocalDate> finalDates) {
        this.tradeDate = tradeDate;
        SliceRange slices = view.getSlices();
        int sliceCount = view.getSliceCount();
        isOwnAccountId = accountId -> slices.containsSlice(Slices.getSlice(accountId, sliceCount));
        profits = new EndOfDayProfits(view, tradeDate, currency);
        firstUnscannedDate = view.decodeSources().stream()
                .map(SourceStatistics::tradeDate)
                .filter(date -> !finalDates.contains(date))
                .min(LocalDate::compareTo)
                .orElse(tradeDate);
        for (SourceStatistics bookings : view.decodeSources()) {
            if (bookings.source() == FillId.BACK_OFFICE_SOURCE
                    && !bookings.tradeDate().isAfter(tradeDate)) {
                includedBookings.put(bookings.tradeDate(), bookings);
            }
        }
    }

    /** Computes the trade-date view of {@code endOfDayCut} from the cluster's history. */
    static BaselineTracker fetchView(RuthvenClient client, Cut endOfDayCut, String currency) {
        LocalDate tradeDate = client.getSummary().join().value().endOfDayCuts().stream()
                .filter(info -> info.position() == endOfDayCut.getPosition())
                .findFirst()
                .map(CutInfo::endOfDay)
                .orElseThrow(() ->
                        new MissingDataException("the end-of-day cut " + endOfDayCut.getPosition() + " was released"))
                .tradeDate();
        return new BaselineTracker(
                TradeDateView.computeView(endOfDayCut, tradeDate, createContext(client)),
                tradeDate,
                currency,
                List.of());
    }

    boolean matchesCut(Cut cut, String currency) {
        return profits.getPosition() == cut.getHeader().previousEndOfDayPosition()
                && profits.getCurrency().equals(currency);
    }

    /** Returns whether back-office bookings that the baseline has not seen, possibly openings, precede the cut. */
    boolean needsHistory(Cut cut) {
        return cut.decodeSources().stream().anyMatch(this::hasNewBookings)
                || findFirstOpenDate(cut).isAfter(firstUnscannedDate);
    }

    /** Reads the new back-office bookings. After a failure, the next call continues with the date that failed. */
    void addOpenings(RuthvenClient client, Cut cut, SplitHistory splits) {
        for (SourceStatistics bookings :
                cut.decodeSources().stream().filter(this::hasNewBookings).toList()) {
            SourceStatistics included = includedBookings.get(bookings.tradeDate());
            openings.addAll(readOpenings(
                    createContext(client),
                    HistoryFilter.ofDate(bookings.tradeDate()),
                    included == null ? bookings.firstPosition() : included.lastPosition() + 1,
                    bookings.lastPosition()));
            includedBookings.put(bookings.tradeDate(), bookings);
        }
        LocalDate firstOpenDate = findFirstOpenDate(cut);
        if (firstOpenDate.isAfter(firstUnscannedDate)) {
            HistoryFilter filter =
                    HistoryFilter.ofDate(firstUnscannedDate).withDates(firstUnscannedDate, firstOpenDate.minusDays(1));
            openings.addAll(readOpenings(createContext(client), filter, profits.getPosition() + 1, cut.getPosition()));
            firstUnscannedDate = firstOpenDate;
        }
        if (!splits.equals(valuedSplits)) {
            profits.clearOpenings();
            valuedCount = 0;
            valuedSplits = splits;
        }
        if (valuedCount < openings.size()) {
            valueOpenings(cut);
        }
    }

    EndOfDayBaseline getBaseline() {
        return EndOfDayBaseline.of(profits);
    }

    private record Opening(RowChange change, LocalDate unitsDate) {}

    private static JobContext createContext(RuthvenClient client) {
        return JobContext.of(client, unit -> count -> {}, warning -> {});
    }

    private void valueOpenings(Cut cut) {
        Map<Integer, Instrument> instruments =
                cut.decodeInstruments().stream().collect(Collectors.toMap(Instrument::id, instrument -> instrument));
        Map<Integer, List<SplitHistory.Entry>> splits = valuedSplits.groupByInstrumentId();
        for (; valuedCount < openings.size(); valuedCount++) {
            Opening opening = openings.get(valuedCount);
            int instrumentId = opening.change().instrumentId();
            profits.addOpening(
                    opening.change(),
                    instruments.get(instrumentId),
                    opening.unitsDate(),
                    splits.getOrDefault(instrumentId, List.of()));
        }
    }

    /** Returns the first date with a booking in {@code cut}, or else the date after the end of day. */
    private LocalDate findFirstOpenDate(Cut cut) {
        return cut.decodeSources().stream()
                .map(SourceStatistics::tradeDate)
                .min(LocalDate::compareTo)
                .orElse(tradeDate.plusDays(1));
    }

    private boolean hasNewBookings(SourceStatistics bookings) {
        SourceStatistics included = includedBookings.get(bookings.tradeDate());
        return bookings.source() == FillId.BACK_OFFICE_SOURCE
                && bookings.fillCount() > (included == null ? 0 : included.fillCount());
    }

    /** The end of day's cut shows where the back-office bookings of the dates that it closed begin. */
    private long findFirstPosition(JobContext context, LocalDate date) {
        SourceStatistics bookings = includedBookings.get(date);
        return bookings != null ? bookings.firstPosition() : DateLocator.findFirstPosition(context, date);
    }

    /** Skips the part of the range that the baseline already includes. */
    private List<Opening> readOpenings(
            JobContext context, HistoryFilter filter, long firstPosition, long lastPosition) {
        List<Opening> newOpenings = new ArrayList<>();
        for (HistoryEntry entry : readCandidates(context, filter, firstPosition, lastPosition)) {
            SourceStatistics included = includedBookings.get(entry.getTradeDate());
            if (included != null && entry.position() <= included.lastPosition()) {
                continue;
            }
            FillId id = entry.command() instanceof Reversal reversal
                    ? reversal.originalId()
                    : ((OpeningPosition) entry.command()).id();
            if (entry.command() instanceof OpeningPosition || isOpening(context, id)) {
                // An opening position is the close of the previous day, and has that day's units.
                entry.changes()
                        .forEach(change -> newOpenings.add(
                                new Opening(change, id.tradeDate().minusDays(1))));
            }
        }
        return newOpenings;
    }

    /** The cluster finds a booking only while its date is open, so a closed date is scanned, once. */
    private boolean isOpening(JobContext context, FillId id) {
        if (!closedOpeningIds.containsKey(id.tradeDate())) {
            Optional<HistoryEntry> original = context.openHistory().findFill(id).join();
            if (original.isPresent()) {
                return original.get().command() instanceof OpeningPosition;
            }
        }
        return closedOpeningIds
                .computeIfAbsent(
                        id.tradeDate(),
                        date -> readCandidates(
                                        context,
                                        HistoryFilter.ofDate(date),
                                        findFirstPosition(context, date),
                                        context.readSummary().position())
                                .stream()
                                .flatMap(entry -> entry.command() instanceof OpeningPosition opening
                                        ? Stream.of(opening.id())
                                        : Stream.empty())
                                .collect(Collectors.toSet()))
                .contains(id);
    }

    /** Returns the opening positions and reversals that {@code filter} selects, without the changes that later splits and expiries add to them. */
    private List<HistoryEntry> readCandidates(
            JobContext context, HistoryFilter filter, long firstPosition, long lastPosition) {
        List<HistoryEntry> candidates = new ArrayList<>();
        context.openHistory()
                .scanRange(
                        firstPosition,
                        lastPosition,
                        filter,
                        entries -> entries.stream()
                                .filter(entry -> !entry.continuation())
                                .filter(entry -> entry.command() instanceof OpeningPosition
                                        || entry.command() instanceof Reversal)
                                .filter(entry -> entry.changes().stream()
                                        .anyMatch(change -> isOwnAccountId.test(change.accountId())))
                                .toList(),
                        candidates::addAll);
        return candidates;
    }
}
