package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.report.RiskFigures.Contributor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/** Finds the largest contributors to the expected shortfall of a set of accounts, from retained rows. One thread uses an instance. */
final class ContributorFinder {
    /** Covers the rounding by which an account's loss in some scenarios can exceed that in its worst ones. */
    private static final double RELATIVE_TOLERANCE = 1e-9;

    private final ScenarioMatrix matrix;
    private final AccountResults results;
    private final int contributorCount;
    private final RowEvaluator evaluator;

    // By instrument. All are zero between calls.
    private final double[] netQuantities;
    private final double[] exposedValues;

    ContributorFinder(RowPass pass, int contributorCount) {
        matrix = pass.matrix;
        results = pass.results;
        this.contributorCount = contributorCount;
        evaluator = new RowEvaluator(matrix);
        netQuantities = new double[matrix.instruments.getCount()];
        exposedValues = new double[matrix.currencies.hasRateRisk() ? netQuantities.length : 0];
    }

    List<Contributor> findTopInstruments(int[] accountIndexes, LossTail tail) {
        long[] heldWords = new long[netQuantities.length / Long.SIZE + 1];
        for (int account : accountIndexes) {
            results.visitRows(account, (rows, start, end) -> addRows(rows, start, end, heldWords));
        }
        LowestValues negatedLosses = new LowestValues(contributorCount);
        BitSet.valueOf(heldWords).stream().forEach(instrument -> {
            double exposedValue = 0;
            if (exposedValues.length > 0) {
                exposedValue = exposedValues[instrument];
                exposedValues[instrument] = 0;
            }
            double weight = netQuantities[instrument] * matrix.getFactor(instrument);
            netQuantities[instrument] = 0;
            matrix.offerContribution(
                    negatedLosses, instrument, weight, matrix.getSeriesIndex(instrument), exposedValue, tail);
        });
        List<Contributor> contributors = new ArrayList<>();
        for (int rank = 0; rank < negatedLosses.getCount() && negatedLosses.getValue(rank) < 0; rank++) {
            Instrument instrument = matrix.instruments.getInstrument(negatedLosses.getIndex(rank));
            contributors.add(new Contributor(instrument.id(), instrument.symbol(), -negatedLosses.getValue(rank)));
        }
        return contributors;
    }

    List<Contributor> findTopAccounts(int[] accountIndexes, LossTail tail) {
        LowestValues negatedLosses = new LowestValues(contributorCount);
        for (int account : accountIndexes) {
            // An account contributes at most its own expected shortfall, which rules out most without their vectors.
            double bound = results.shortfalls[account] * (1 + RELATIVE_TOLERANCE);
            if (bound > 0 && -bound < negatedLosses.getThreshold()) {
                negatedLosses.offerValue(-tail.computeShortfall(results.computeProfits(account, evaluator)), account);
            }
        }
        List<Contributor> contributors = new ArrayList<>();
        for (int rank = 0; rank < negatedLosses.getCount() && negatedLosses.getValue(rank) < 0; rank++) {
            Account account = results.getAccount(negatedLosses.getIndex(rank));
            contributors.add(new Contributor(account.id(), account.name(), -negatedLosses.getValue(rank)));
        }
        return contributors;
    }

    private void addRows(AccountRows rows, int start, int end, long[] heldWords) {
        for (int row = start; row < end; row++) {
            int instrument = rows.instrumentIndexes[row];
            heldWords[instrument / Long.SIZE] |= 1L << (instrument % Long.SIZE);
            netQuantities[instrument] += (double) rows.quantities[row];
            if (exposedValues.length > 0) {
                exposedValues[instrument] += matrix.currencies.getExposedValue(rows, row);
            }
        }
    }
}
