package io.ruthven.eod;

import io.ruthven.client.CutLister;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.wire.ErrorCode;
import java.time.LocalDate;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;

/** Maps trade dates to log positions. */
public final class DateLocator {
    private DateLocator() {}

    /**
     * Returns a position at or before every booking of {@code firstDate} and later dates. The cluster has forgotten where
     * a closed date starts, but a cut from before its closing lists the first positions of all dates that were open.
     */
    public static long findFirstPosition(JobContext context, LocalDate firstDate) {
        LedgerSummary summary = context.readSummary();
        if (!firstDate.isBefore(summary.firstOpenDate())) {
            return findFirstPosition(summary.sources(), summary.position(), firstDate);
        }
        Optional<CutInfo> earlierCut = findCutAtOrBefore(context, summary, firstDate);
        if (earlierCut.isEmpty()) {
            return 1;
        }
        try (Cut cut = context.downloadFirstSlice(earlierCut.get().position())) {
            return findFirstPosition(cut.decodeSources(), cut.getPosition(), firstDate);
        } catch (CompletionException e) {
            JobContext.requireErrorCode(e, ErrorCode.CUT_EXPIRED);
            return 1;
        }
    }

    private static long findFirstPosition(List<SourceStatistics> sources, long sourcesPosition, LocalDate firstDate) {
        return sources.stream()
                .filter(source -> !source.tradeDate().isBefore(firstDate))
                .mapToLong(SourceStatistics::firstPosition)
                .min()
                .orElse(sourcesPosition + 1);
    }

    /** The summary has the recent dates, so only an old date needs the list of all cuts. */
    private static Optional<CutInfo> findCutAtOrBefore(JobContext context, LedgerSummary summary, LocalDate date) {
        Predicate<CutInfo> isEarlier =
                cut -> cut.endOfDay() != null && !cut.endOfDay().tradeDate().isAfter(date);
        return summary.endOfDayCuts().stream()
                .filter(isEarlier)
                .reduce((earlier, later) -> later)
                .or(() -> new CutLister(context.client(), context.awaiter())
                        .streamCuts(Long.MAX_VALUE, true)
                        .filter(isEarlier)
                        .findFirst());
    }
}
