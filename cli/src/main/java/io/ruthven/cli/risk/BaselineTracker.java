package io.ruthven.cli.risk;

import io.ruthven.client.RuthvenClient;
import io.ruthven.client.history.HistoryClient;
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
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;

/** Keeps the baseline of {@code profit_since_eod} up to date for a sequence of reports at ascending positions. */
final class BaselineTracker {

    private final EndOfDayProfits profits;

    /** By trade date, the back-office bookings whose opening positions the baseline includes. */
    private final Map<LocalDate, SourceStatistics> includedBookings = new HashMap<>();

    /** {@code view} is the trade-date view of the end of day of {@code tradeDate}. */
    BaselineTracker(Cut view, LocalDate tradeDate, String currency) {
        profits = new EndOfDayProfits(view, tradeDate, currency);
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
                TradeDateView.computeView(
                        endOfDayCut, tradeDate, JobContext.of(client, unit -> count -> {}, warning -> {})),
                tradeDate,
                currency);
    }

    boolean matchesReport(RiskReport report) {
        return profits.getPosition() == report.cutHeader().previousEndOfDayPosition()
                && profits.getCurrency().equals(report.currency());
    }

    /** Returns whether back-office bookings that the baseline has not seen, possibly openings, precede the cut. */
    boolean needsHistory(RiskReport report) {
        return report.sources().stream().anyMatch(this::hasNewBookings);
    }

    /** Reads the new back-office bookings. After a failure, the next call continues with the date that failed. */
    void addOpenings(RuthvenClient client, Cut cut, RiskReport report) {
        if (!needsHistory(report)) {
            return;
        }
        Map<Integer, Instrument> instruments =
                cut.decodeInstruments().stream().collect(Collectors.toMap(Instrument::id, instrument -> instrument));
        Map<Integer, List<SplitHistory.Entry>> splits = report.splits().groupByInstrumentId();
        for (SourceStatistics bookings :
                report.sources().stream().filter(this::hasNewBookings).toList()) {
            for (Opening opening : readOpenings(openHistory(client), bookings)) {
                int instrumentId = opening.change().instrumentId();
                profits.addOpening(
                        opening.change(),
                        instruments.get(instrumentId),
                        opening.unitsDate(),
                        splits.getOrDefault(instrumentId, List.of()));
            }
            includedBookings.put(bookings.tradeDate(), bookings);
        }
    }

    EndOfDayBaseline getBaseline() {
        return EndOfDayBaseline.of(profits);
    }

    private record Opening(RowChange change, LocalDate unitsDate) {}

    private static HistoryClient openHistory(RuthvenClient client) {
        return new HistoryClient(client, ForkJoinPool.commonPool());
    }

    private boolean hasNewBookings(SourceStatistics bookings) {
        SourceStatistics included = includedBookings.get(bookings.tradeDate());
        return bookings.source() == FillId.BACK_OFFICE_SOURCE
                && bookings.fillCount() > (included == null ? 0 : included.fillCount());
    }

    private List<Opening> readOpenings(HistoryClient history, SourceStatistics bookings) {
        SourceStatistics included = includedBookings.get(bookings.tradeDate());
        List<HistoryEntry> candidates = new ArrayList<>();
        history.scanRange(
                included == null ? bookings.firstPosition() : included.lastPosition() + 1,
                bookings.lastPosition(),
                HistoryFilter.ofDate(bookings.tradeDate()),
                entries -> entries.stream()
                        .filter(entry ->
                                entry.command() instanceof OpeningPosition || entry.command() instanceof Reversal)
                        .toList(),
                candidates::addAll);
        List<Opening> openings = new ArrayList<>();
        for (HistoryEntry entry : candidates) {
            HistoryEntry original = entry.command() instanceof Reversal reversal
                    ? history.findFill(reversal.originalId())
                            .join()
                            .orElseThrow(() -> new MissingDataException("the reversal at position " + entry.position()
                                    + " names a booking of a closed date"))
                    : entry;
            if (original.command() instanceof OpeningPosition opening) {
                // An opening position is the close of the previous day, and has that day's units.
                entry.changes()
                        .forEach(change -> openings.add(
                                new Opening(change, opening.id().tradeDate().minusDays(1))));
            }
        }
        return openings;
    }
}
