package io.ruthven.risk.report;

import io.ruthven.risk.valuation.RowSums;
import java.util.Arrays;

/** Computes the figures of ranges of rows. A range's figures depend on its rows alone. One thread uses an instance. */
final class RowEvaluator {
    private static final int ROWS_PER_PASS = 4;

    /** A longer range is summed in parallel, in segments whose boundaries depend on the range alone. */
    private static final int ROWS_PER_SEGMENT = 16_384;

    private final ScenarioMatrix matrix;

    private AccountRows rows = new AccountRows(0);

    // By row, counted from firstRow.
    private int firstRow;
    private double[] weights = {};
    private int[] seriesIndexes = {};
    private long[] quantityWords = {};
    private long[] cashWords = {};
    private int[] sourceSeriesIndexes = {};
    private double[] profitBounds = {};

    /** False if no loaded row lacks an input. */
    private boolean mayLackInput;

    RowEvaluator(ScenarioMatrix matrix) {
        this.matrix = matrix;
    }

    /** Looks up the instruments of the rows {@code start} to {@code end}, in a loop whose cache misses overlap. */
    void loadRows(AccountRows source, int start, int end) {
        rows = source;
        firstRow = start;
        if (weights.length < end - start) {
            weights = new double[end - start];
            seriesIndexes = new int[end - start];
            quantityWords = new long[end - start];
            cashWords = new long[end - start];
            sourceSeriesIndexes = new int[end - start];
            profitBounds = new double[end - start];
        }
        boolean lacksInput = false;
        for (int row = start; row < end; row++) {
            int instrument = source.instrumentIndexes[row];
            long quantity = source.quantities[row];
            int series = quantity == 0 ? ScenarioMatrix.ZERO_SERIES : matrix.getSeriesIndex(instrument);
            weights[row - start] = quantity * matrix.getFactor(instrument);
            quantityWords[row - start] = matrix.getQuantityWord(instrument);
            cashWords[row - start] = matrix.getCashWord(instrument);
            seriesIndexes[row - start] = series;
            sourceSeriesIndexes[row - start] = matrix.getSourceSeriesIndex(instrument);
            lacksInput |= series == ScenarioMatrix.ZERO_SERIES && lacksInput(row);
        }
        mayLackInput = lacksInput;
        for (int offset = 0; offset < end - start; offset++) {
            profitBounds[offset] = Math.abs(weights[offset]) * matrix.magnitudeBounds[seriesIndexes[offset]];
        }
    }

    boolean lacksInput(int start, int end) {
        for (int row = start; mayLackInput && row < end; row++) {
            if (lacksInput(row)) {
                return true;
            }
        }
        return false;
    }

    void addAmounts(int start, int end, RowSums sums) {
        for (int row = start; row < end; row++) {
            sums.addRow(
                    rows.instrumentIndexes[row],
                    rows.quantities[row],
                    rows.cashHighs[row],
                    rows.cashLows[row],
                    quantityWords[row - firstRow],
                    cashWords[row - firstRow]);
        }
    }

    /** Replaces {@code profits} with the scenario vector of the rows {@code start} to {@code end}. */
    void computeProfits(int start, int end, double[] profits) {
        Arrays.fill(profits, 0);
        if (end - start <= ROWS_PER_SEGMENT) {
            addRows(start, end, profits);
        } else {
            double[][] segmentProfits = new double[(end - start - 1) / ROWS_PER_SEGMENT + 1][profits.length];
            ParallelLoop.forEachIndex(segmentProfits.length, segment -> {
                int segmentStart = start + segment * ROWS_PER_SEGMENT;
                addRows(
                        segmentStart,
                        segmentStart + Math.min(ROWS_PER_SEGMENT, end - segmentStart),
                        segmentProfits[segment]);
            });
            for (double[] summand : segmentProfits) {
                ScenarioMatrix.addScaled(profits, 1, summand);
            }
        }
        if (matrix.currencies.hasRateRisk()) {
            matrix.currencies.addProfits(rows, start, end, profits);
        }
    }

    /** Makes {@code tail} that of {@code profits}, the vector of the rows {@code start} to {@code end}. */
    void selectTail(int start, int end, double[] profits, LossTail tail) {
        int riskiestOffset = -1;
        double highestBound = 0;
        for (int offset = start - firstRow; offset < end - firstRow; offset++) {
            if (profitBounds[offset] > highestBound) {
                highestBound = profitBounds[offset];
                riskiestOffset = offset;
            }
        }
        if (riskiestOffset < 0 || matrix.seeds.tailLength == 0) {
            tail.selectWorst(profits);
            return;
        }
        int series = sourceSeriesIndexes[riskiestOffset];
        tail.selectWorst(
                profits, matrix.seeds.scenarioIndexes, matrix.seeds.getOffset(series, weights[riskiestOffset]));
    }

    void offerContributions(int start, int end, LossTail tail, LowestValues negatedLosses) {
        for (int row = start; row < end; row++) {
            matrix.offerContribution(
                    negatedLosses,
                    rows.instrumentIndexes[row],
                    weights[row - firstRow],
                    seriesIndexes[row - firstRow],
                    matrix.currencies.getExposedValue(rows, row),
                    tail);
        }
    }

    private void addRows(int start, int end, double[] profits) {
        for (int offset = start - firstRow; offset < end - firstRow; offset += ROWS_PER_PASS) {
            addFourRows(profits, offset, end - firstRow);
        }
    }

    private boolean lacksInput(int row) {
        int instrument = rows.instrumentIndexes[row];
        return rows.quantities[row] != 0
                ? matrix.lacksPositionInput(instrument)
                : rows.hasCash(row) && matrix.lacksCashInput(instrument);
    }

    /** Loads and stores {@code profits} once for four rows, and keeps four streams of cache misses in flight. */
    private void addFourRows(double[] profits, int offset, int endOffset) {
        double weight0 = weights[offset];
        double weight1 = getWeight(offset + 1, endOffset);
        double weight2 = getWeight(offset + 2, endOffset);
        double weight3 = getWeight(offset + 3, endOffset);
        double[] changes0 = getChanges(offset, endOffset);
        double[] changes1 = getChanges(offset + 1, endOffset);
        double[] changes2 = getChanges(offset + 2, endOffset);
        double[] changes3 = getChanges(offset + 3, endOffset);
        for (int s = 0; s < profits.length; s++) {
            profits[s] +=
                    (weight0 * changes0[s] + weight1 * changes1[s]) + (weight2 * changes2[s] + weight3 * changes3[s]);
        }
    }

    private double getWeight(int offset, int endOffset) {
        return offset < endOffset ? weights[offset] : 0;
    }

    private double[] getChanges(int offset, int endOffset) {
        return matrix.changes[offset < endOffset ? seriesIndexes[offset] : ScenarioMatrix.ZERO_SERIES];
    }
}
