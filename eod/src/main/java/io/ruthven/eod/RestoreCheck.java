package io.ruthven.eod;

import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import io.ruthven.risk.compare.CutDiff;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;

/** Compares a restored cluster with the extract {@code existing} in {@code directory}, which precedes the restore. */
record RestoreCheck(JobContext context, EndOfDayRequest request, Path directory, Manifest existing) {
    private static final int ALL_SOURCES = -1;
    private static final int MAX_LISTED_ROW_COUNT = 10;

    private record CountKey(LocalDate tradeDate, int source) {
        long countBookings(List<SourceStatistics> sources) {
            return sources.stream()
                    .filter(totals -> totals.tradeDate().equals(tradeDate)
                            && (source == ALL_SOURCES || source == totals.source()))
                    .mapToLong(SourceStatistics::fillCount)
                    .sum();
        }
    }

    /** Refuses to replace the extract, or to close a date, if the resend of a source is incomplete. */
    void checkBookingCounts(LedgerSummary summary) throws IOException {
        readBookingCounts().forEach((key, expectedCount) -> {
            long count = key.countBookings(summary.sources());
            if (key.tradeDate().isBefore(summary.firstOpenDate()) || count >= expectedCount) {
                return;
            }
            String difference = expectedCount + " bookings of " + key.tradeDate() + ", but this cluster has " + count
                    + (key.source() == ALL_SOURCES ? "" : ", counting only those from source " + key.source());
            if (!request.hasOption(Option.RESTATE)) {
                throw new EndOfDayException(describeExtract() + ", which has more bookings: " + difference
                        + "; after a restore, resend the fills of the open dates and pass --restate");
            }
            if (key.tradeDate().isBefore(request.tradeDate()) && !request.hasOption(Option.CONFIRM)) {
                throw new EndOfDayException("the extract of another cluster in " + directory + " has " + difference
                        + "; resend them, or pass --confirm to close that date without them");
            }
        });
    }

    /** Refuses to replace the extract by a {@code cut} with other figures, except in a restatement. */
    void checkReplacement(Cut cut, EndOfDay endOfDay) {
        boolean isRestatement = request.hasOption(Option.RESTATE);
        boolean isCutOfBackup =
                !cut.getHeader().clusterId().equals(context.client().getClusterId());
        if (!isRestatement && isCutOfBackup && endOfDay.revision() < existing.getRevision()) {
            throw new EndOfDayException(describeExtract() + " in revision " + existing.getRevision()
                    + ", but the backup has revision " + endOfDay.revision()
                    + "; resend its bookings and marks, and pass --restate");
        }
        List<String> rows = listDifferingRows(cut);
        if (rows.isEmpty()) {
            return;
        }
        String difference = describeExtract() + ", whose positions by trade date differ: "
                + rows.stream().limit(MAX_LISTED_ROW_COUNT).collect(Collectors.joining("; "))
                + (rows.size() > MAX_LISTED_ROW_COUNT ? "; and further rows" : "");
        if (!isRestatement) {
            throw new EndOfDayException(
                    difference
                            + ". Unless late bookings explain that, the resend had other results; book adjustments. Then pass --restate");
        }
        context.onWarning().accept(difference);
    }

    /** The manifest's totals per date remain if the cut is missing or damaged. */
    private Map<CountKey, Long> readBookingCounts() throws IOException {
        Map<CountKey, Long> counts = new LinkedHashMap<>();
        existing.getOpenDateFillCounts().forEach((date, count) -> counts.put(new CountKey(date, ALL_SOURCES), count));
        Path cutFile = directory.resolve(Extract.CUT_STEM + ".cut");
        if (existing.matchesFile(cutFile)) {
            try (Cut cut = CutFile.readCut(cutFile)) {
                cut.decodeSources()
                        .forEach(totals ->
                                counts.put(new CountKey(totals.tradeDate(), totals.source()), totals.fillCount()));
            }
        }
        // An archive also has the bookings that followed the cut.
        for (LocalDate date : FillArchive.listDates(directory)) {
            ArchiveReader.countBookingsBySource(FillArchive.resolveFile(directory, date))
                    .forEach((source, count) -> counts.merge(new CountKey(date, source), count, Math::max));
        }
        return counts;
    }

    /** A missing row equals one without quantity and cash. */
    private List<String> listDifferingRows(Cut cut) {
        if (existing.getChecksum().equals(cut.getChecksum()) || !Extract.existsIn(directory)) {
            return List.of();
        }
        String cause;
        try (Cut earlierView = Extract.readTradeDateView(directory)) {
            return new CutDiff(earlierView, TradeDateView.computeView(cut, request.tradeDate(), context))
                    .streamChanges()
                    .filter(change -> !formatAmounts(change.from()).equals(formatAmounts(change.to())))
                    .limit(MAX_LISTED_ROW_COUNT + 1)
                    .map(change -> "account " + change.accountId() + " in "
                            + change.instrument().symbol() + " had " + formatAmounts(change.from()) + ", and has "
                            + formatAmounts(change.to()))
                    .toList();
        } catch (IOException | MalformedDataException e) {
            cause = e.getMessage();
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
            cause = RequestFailedException.fromCause(e).getMessage();
        }
        context.onWarning().accept("cannot compare the positions with those of the other cluster's extract: " + cause);
        return List.of();
    }

    private static String formatAmounts(CutDiff.Amounts amounts) {
        return "quantity " + amounts.quantity().stripTrailingZeros().toPlainString() + " with cash "
                + amounts.cash().stripTrailingZeros().toPlainString();
    }

    private String describeExtract() {
        return "the output directory " + directory + " holds the extract of the cluster " + existing.getClusterId();
    }
}
