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
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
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

    /** The earlier dates that were open at the end of day. Once one closes, no cut counts its bookings, so its history is read. */
    private final Set<LocalDate> unscannedDates = new TreeSet<>();

    /**
     * {@code view} is the trade-date view of the end of day of {@code tradeDate}.
     *
     * @param scansClosedDates false if no back-office booking of a closed date follows the view
     */
    BaselineTracker(Cut view, LocalDate tradeDate, String currency, boolean scansClosedDates) {
        profits = new EndOfDayProfits(view, tradeDate, currency);
        for (SourceStatistics bookings : view.decodeSources()) {
            if (scansClosedDates && bookings.tradeDate().isBefore(tradeDate)) {
                unscannedDates.add(bookings.tradeDate());
            }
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
                TradeDateView.computeView(endOfDayCut, tradeDate, createContext(client)), tradeDate, currency, true);
    }

    boolean matchesReport(RiskReport report) {
        return profits.getPosition() == report.cutHeader().previousEndOfDayPosition()
                && profits.getCurrency().equals(report.currency());
    }

    /** Returns whether back-office bookings that the baseline has not seen, possibly openings, precede the cut. */
    boolean needsHistory(RiskReport report) {
        return report.sources().stream().anyMatch(this::hasNewBookings)
                || !listNewlyClosedDates(report).isEmpty();
    }

    /** Reads the new back-office bookings. After a failure, the next call continues with the date that failed. */
    void addOpenings(RuthvenClient client, Cut cut, RiskReport report) {
        for (SourceStatistics bookings :
                report.sources().stream().filter(this::hasNewBookings).toList()) {
            openings.addAll(readOpenings(
                    createContext(client), bookings.tradeDate(), bookings.firstPosition(), bookings.lastPosition()));
            includedBookings.put(bookings.tradeDate(), bookings);
        }
        for (LocalDate date : listNewlyClosedDates(report)) {
            openings.addAll(readOpenings(createContext(client), date, profits.getPosition() + 1, cut.getPosition()));
            unscannedDates.remove(date);
        }
        if (!report.splits().equals(valuedSplits)) {
            profits.clearOpenings();
            valuedCount = 0;
            valuedSplits = report.splits();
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

    private List<LocalDate> listNewlyClosedDates(RiskReport report) {
        return unscannedDates.stream()
                .filter(date -> report.sources().stream()
                        .noneMatch(source -> source.tradeDate().equals(date)))
                .toList();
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
    private List<Opening> readOpenings(JobContext context, LocalDate date, long firstPosition, long lastPosition) {
        SourceStatistics included = includedBookings.get(date);
        List<Opening> newOpenings = new ArrayList<>();
        for (HistoryEntry entry : readCandidates(
                context,
                date,
                Math.max(firstPosition, included == null ? 0 : included.lastPosition() + 1),
                lastPosition)) {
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
                        date ->
                                readCandidates(
                                                context,
                                                date,
                                                findFirstPosition(context, date),
                                                context.readSummary().position())
                                        .stream()
                                        .flatMap(entry -> entry.command() instanceof OpeningPosition opening
                                                ? Stream.of(opening.id())
                                                : Stream.empty())
                                        .collect(Collectors.toSet()))
                .contains(id);
    }

    /** Returns the opening positions and reversals of {@code date}, without the changes that later splits and expiries add to them. */
    private static List<HistoryEntry> readCandidates(
            JobContext context, LocalDate date, long firstPosition, long lastPosition) {
        List<HistoryEntry> candidates = new ArrayList<>();
        context.openHistory()
                .scanRange(
                        firstPosition,
                        lastPosition,
                        HistoryFilter.ofDate(date),
                        entries -> entries.stream()
                                .filter(entry -> !entry.continuation())
                                .filter(entry -> entry.command() instanceof OpeningPosition
                                        || entry.command() instanceof Reversal)
                                .toList(),
                        candidates::addAll);
        return candidates;
    }
}
