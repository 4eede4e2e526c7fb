package io.ruthven.eod;

import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.EndOfDayRequest.Option;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.Reason;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.wire.ErrorCode;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Compares a restored cluster with the extract {@code existing} in {@code directory}, which precedes the restore. */
record RestoreCheck(JobContext context, EndOfDayRequest request, Path directory, Manifest existing) {
    private static final int ALL_SOURCES = -1;
    private static final int MAX_LISTED_COUNT = 10;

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
    void checkReplacement(Cut cut, EndOfDay endOfDay) throws IOException {
        boolean isCutOfBackup =
                !cut.getHeader().clusterId().equals(context.client().getClusterId());
        if (!request.hasOption(Option.RESTATE) && isCutOfBackup && endOfDay.revision() < existing.getRevision()) {
            throw new EndOfDayException(describeExtract() + " in revision " + existing.getRevision()
                    + ", but the backup has revision " + endOfDay.revision()
                    + "; resend its bookings and marks, and pass --restate");
        }
        checkFigures(cut);
    }

    /** Compares an ordinary cut, because the next end of day would take the pin of a refused run for a completed one. */
    void checkBeforePin(String marksVersion) throws IOException {
        LedgerSummary summary = context.readSummary();
        if (request.hasOption(Option.RESTATE)
                || request.tradeDate().isBefore(summary.firstOpenDate())
                || summary.endOfDayCuts().stream()
                        .anyMatch(cut -> Objects.requireNonNull(cut.endOfDay())
                                .tradeDate()
                                .equals(request.tradeDate()))) {
            return;
        }
        Result result =
                context.submitCommand(new CreateCut(context.createRequestId(), marksVersion, CutRoot.FORMAT_VERSION));
        if (result.reason() == Reason.UNSUPPORTED_VERSION) {
            result = context.submitCommand(new CreateCut(context.createRequestId(), marksVersion));
        }
        // The pin fails for the same reason, and explains it.
        if (result.isSuccess()) {
            try (OutputFile file = new OutputFile(directory.resolve(Extract.CUT_STEM + ".cut"));
                    Cut cut = context.downloadCut(result.position(), null, file)) {
                checkFigures(cut);
            }
        }
    }

    private void checkFigures(Cut cut) throws IOException {
        List<String> differences = listDifferences(cut);
        if (differences.isEmpty()) {
            return;
        }
        String difference = describeExtract() + ", whose positions by trade date differ: "
                + differences.stream().limit(MAX_LISTED_COUNT).collect(Collectors.joining("; "))
                + (differences.size() > MAX_LISTED_COUNT ? "; and more" : "");
        if (!request.hasOption(Option.RESTATE)) {
            throw new EndOfDayException(
                    difference
                            + ". Unless late bookings explain that, complete the resend, load the marks with their --as-of, or book adjustments. Then pass --restate");
        }
        context.onWarning().accept(difference);
    }

    /** The manifest's totals per date remain if the cut is missing or damaged. */
    private Map<CountKey, Long> readBookingCounts() throws IOException {
        Map<CountKey, Long> counts = new LinkedHashMap<>();
        existing.getOpenDateFillCounts().forEach((date, count) -> counts.put(new CountKey(date, ALL_SOURCES), count));
        Path cutFile = directory.resolve(Extract.CUT_STEM + ".cut");
        if (existing.matchesFile(cutFile)) {
            try (Cut cut = CutFile.openCut(cutFile)) {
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

    private List<String> listDifferences(Cut cut) throws IOException {
        if (existing.getChecksum().equals(cut.getChecksum()) || !Extract.existsIn(directory)) {
            return List.of();
        }
        try (OutputFile viewFile = new OutputFile(directory.resolve(Extract.VIEW_STEM + ".cut"))) {
            Cut earlierView;
            try {
                earlierView = Extract.openTradeDateView(directory);
            } catch (IOException | MalformedDataException e) {
                return skipComparison(e.getMessage());
            }
            try (earlierView;
                    Cut view = TradeDateView.listLaterDates(cut, request.tradeDate())
                                    .isEmpty()
                            ? null
                            : TradeDateView.writeView(cut, request.tradeDate(), context, viewFile)) {
                return compareViews(new ViewComparison(earlierView, view == null ? cut : view));
            }
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.NOT_FOUND);
            return skipComparison(RequestFailedException.fromCause(e).getMessage());
        }
    }

    private List<String> compareViews(ViewComparison comparison) {
        boolean hasOtherMarks =
                !request.marksVersion().isEmpty() && !request.marksVersion().equals(existing.getMarksVersion());
        return Stream.of(
                        comparison.describeRows(),
                        comparison.describeDefinitions(),
                        hasOtherMarks ? Stream.<String>empty() : comparison.describeMarks())
                .flatMap(differences -> differences)
                .limit(MAX_LISTED_COUNT + 1)
                .toList();
    }

    private List<String> skipComparison(@Nullable String cause) {
        context.onWarning().accept("cannot compare the positions with those of the other cluster's extract: " + cause);
        return List.of();
    }

    private String describeExtract() {
        return "the output directory " + directory + " holds the extract of the cluster " + existing.getClusterId();
    }
}
