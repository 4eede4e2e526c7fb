package io.ruthven.eod;

import io.ruthven.client.history.HistoryClient;
import io.ruthven.protocol.command.FillId;
import io.ruthven.protocol.command.InvalidCommandException;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.command.Reversal;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Split;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.protocol.history.RowChange;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Converts the marks of a cut, which are in the units at its position, to the units without some of its bookings. */
final class MarkConverter {
    private record Ratio(BigDecimal numerator, BigDecimal denominator) {
        Ratio multiply(Ratio other) {
            return new Ratio(numerator.multiply(other.numerator), denominator.multiply(other.denominator));
        }
    }

    private final HistoryClient history;
    private final List<SourceStatistics> sources;
    private final Map<Integer, Ratio> ratiosByInstrumentId = new HashMap<>();

    private long firstChangePosition;

    MarkConverter(HistoryClient history, List<SourceStatistics> sources) {
        this.history = history;
        this.sources = sources;
    }

    /** Takes back the change of units that {@code entry} made, if any. */
    void undoEntry(HistoryEntry entry) {
        if (entry.continuation()) {
            return;
        }
        if (ratiosByInstrumentId.isEmpty()) {
            firstChangePosition = entry.position();
        }
        if (entry.command() instanceof Split split) {
            multiplyMark(split.instrumentId(), split.numerator(), split.denominator());
        } else if (entry.command() instanceof Reversal reversal) {
            undoReversal(reversal.originalId(), entry.changes());
        }
    }

    /** Omits a mark whose units are unknown, as after a split under state machine version 1, which does not convert marks. */
    List<Mark> convertMarks(List<Mark> marks) {
        boolean areUnitsKnown = ratiosByInstrumentId.isEmpty()
                || (history.findActiveVersion()
                                        .orElseThrow(() ->
                                                new EndOfDayException("no replica reports its state machine version"))
                                > 1
                        && history.getActivationPosition() < firstChangePosition);
        return marks.stream()
                .filter(mark -> areUnitsKnown || !ratiosByInstrumentId.containsKey(mark.instrumentId()))
                .flatMap(mark -> convertMark(mark).stream())
                .toList();
    }

    /** Returns nothing if the converted mark is inexact: a rounded one would give a wrong profit. */
    private Optional<Mark> convertMark(Mark mark) {
        Ratio ratio = ratiosByInstrumentId.get(mark.instrumentId());
        try {
            return Optional.of(
                    ratio == null
                            ? mark
                            : new Mark(
                                    mark.instrumentId(),
                                    mark.price().multiply(ratio.numerator()).divide(ratio.denominator())));
        } catch (ArithmeticException | InvalidCommandException e) {
            return Optional.empty();
        }
    }

    /** The original's date may be closed by now, so it is found by a scan for one of the rows that it changed. */
    private void undoReversal(FillId originalId, List<RowChange> changes) {
        LocalDate date = originalId.tradeDate();
        HistoryFilter filter = changes.isEmpty()
                ? HistoryFilter.ofDate(date)
                : HistoryFilter.ofRows(
                                changes.get(0).accountId(), changes.get(0).instrumentId(), false)
                        .withDates(date, date);
        for (SourceStatistics source : sources) {
            if (source.tradeDate().equals(date) && source.source() == originalId.source()) {
                history.scanRange(
                        source.firstPosition(), source.lastPosition(), filter, Function.identity(), entries -> {
                            for (HistoryEntry entry : entries) {
                                if (!entry.continuation()
                                        && entry.command() instanceof Split split
                                        && split.id().equals(originalId)) {
                                    multiplyMark(split.instrumentId(), split.denominator(), split.numerator());
                                }
                            }
                        });
            }
        }
    }

    private void multiplyMark(int instrumentId, int factor, int divisor) {
        ratiosByInstrumentId.merge(
                instrumentId, new Ratio(BigDecimal.valueOf(factor), BigDecimal.valueOf(divisor)), Ratio::multiply);
    }
}
