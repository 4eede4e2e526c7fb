package io.ruthven.risk.report;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.CutHeader;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.valuation.Prices;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Explains which mark, rate or history a held instrument lacks. */
final class MissingInputs {
    private final Prices prices;
    private final String subject;
    private final Set<Integer> splitIds;

    MissingInputs(CutHeader header, Prices prices, SplitHistory splits) {
        this.prices = prices;
        subject = header.marksVersion().isEmpty()
                ? "cut " + header.position() + ", which has no marks version,"
                : "marks version '" + header.marksVersion() + "'";
        splitIds = splits.groupByInstrumentId().keySet();
    }

    /** Returns each held instrument that lacks an input, with its first cause, in order of ID. */
    List<MissingInput> listInputs(ScenarioMatrix matrix, Holdings holdings) {
        return IntStream.range(0, matrix.instruments.getCount())
                .filter(index -> (matrix.lacksPositionInput(index) && holdings.hasOpenPosition(index))
                        || (matrix.lacksCashInput(index) && holdings.hasBalance(index)))
                .mapToObj(index -> new MissingInput(
                        matrix.instruments.getInstrument(index),
                        describeCause(matrix, index, holdings.hasOpenPosition(index))))
                .toList();
    }

    /** Returns why a balance in {@code instrument} has no value, or null if it has one. */
    @Nullable
    String findValuationCause(Instrument instrument, boolean isOpen) {
        if (isOpen && !prices.hasMark(instrument)) {
            return subject + " lacks the mark"
                    + (splitIds.contains(instrument.id())
                            ? ", or its units after a split are unknown; load one with --as-of"
                            : "");
        }
        return prices.hasRate(instrument)
                ? null
                : subject + " lacks the exchange rate from " + instrument.currency() + " to " + prices.getCurrency();
    }

    private String describeCause(ScenarioMatrix matrix, int index, boolean isOpen) {
        String cause = findValuationCause(matrix.instruments.getInstrument(index), isOpen);
        if (cause == null) {
            cause = matrix.currencies.findMissingReason(index);
        }
        if (cause != null) {
            return cause;
        }
        try {
            matrix.getScenarios(index);
        } catch (MissingDataException e) {
            return String.valueOf(e.getMessage());
        }
        throw new IllegalStateException("instrument index " + index + " has no series, but lacks no input");
    }
}
