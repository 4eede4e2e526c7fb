package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.report.RiskFigures.Contributor;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the largest contributors to the expected shortfall of a set of accounts, from retained rows. One thread uses an instance. */
final class ContributorFinder {
    private final ScenarioMatrix matrix;
    private final AccountResults results;
    private final int contributorCount;

    // By instrument. All are zero between calls.
    private final double[] netQuantities;
    private final double[] exposedValues;

    // By series: its mean loss in the scenarios of a tail, and the number of that tail.
    private final double[] seriesShortfalls;
    private final int[] tailNumbers;
    private int tailNumber;

    private ContributorFinder(RowPass pass, int contributorCount) {
        matrix = pass.matrix;
        results = pass.results;
        this.contributorCount = contributorCount;
        netQuantities = new double[matrix.instruments.getCount()];
        exposedValues = new double[matrix.currencies.hasRateRisk() ? netQuantities.length : 0];
        seriesShortfalls = new double[matrix.changes.length];
        tailNumbers = new int[seriesShortfalls.length];
    }

    /** Returns the figures of each of {@code totals}, which are those of the accounts {@code members}. The largest should be first. */
    static List<@Nullable RiskFigures> describeScopes(
            RowPass pass, RiskSettings settings, List<Totals> totals, List<int[]> members) {
        // Each scope has two tasks, for its instruments and for its accounts.
        List<List<Contributor>> contributors = new ArrayList<>(Collections.nCopies(2 * totals.size(), List.of()));
        ParallelLoop.forEachIndex(
                contributors.size(), () -> new ContributorFinder(pass, settings.contributorCount()), (finder, task) -> {
                    Totals scope = totals.get(task / 2);
                    if (scope.amounts() != null) {
                        LossTail tail = LossTail.forProfits(settings, scope.profits());
                        int[] accounts = members.get(task / 2);
                        contributors.set(
                                task,
                                task % 2 == 0
                                        ? finder.findTopInstruments(accounts, tail)
                                        : finder.findTopAccounts(accounts, tail));
                    }
                });
        List<@Nullable RiskFigures> figures = new ArrayList<>();
        for (int scope = 0; scope < totals.size(); scope++) {
            figures.add(RiskFigures.ofTotals(
                    totals.get(scope), settings, contributors.get(2 * scope), contributors.get(2 * scope + 1)));
        }
        return figures;
    }

    private List<Contributor> findTopInstruments(int[] accountIndexes, LossTail tail) {
        long[] heldWords = new long[netQuantities.length / Long.SIZE + 1];
        for (int account : accountIndexes) {
            results.visitRows(account, (rows, start, end) -> addHoldings(rows, start, end, heldWords));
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

    private List<Contributor> findTopAccounts(int[] accountIndexes, LossTail tail) {
        tailNumber++;
        LowestValues negatedLosses = new LowestValues(contributorCount);
        for (int account : accountIndexes) {
            // An account contributes at most its own expected shortfall, which rules out the small ones.
            if (-results.shortfalls[account] < negatedLosses.getThreshold()) {
                results.visitRows(
                        account,
                        (rows, start, end) -> negatedLosses.offerValue(-sumLosses(rows, start, end, tail), account));
            }
        }
        List<Contributor> contributors = new ArrayList<>();
        for (int rank = 0; rank < negatedLosses.getCount() && negatedLosses.getValue(rank) < 0; rank++) {
            Account account = results.getAccount(negatedLosses.getIndex(rank));
            contributors.add(new Contributor(account.id(), account.name(), -negatedLosses.getValue(rank)));
        }
        return contributors;
    }

    /** Returns the mean loss of some rows in the scenarios of {@code tail}. The model is linear, so that needs no vector. */
    private double sumLosses(AccountRows rows, int start, int end, LossTail tail) {
        double loss = 0;
        for (int row = start; row < end; row++) {
            int instrument = rows.instrumentIndexes[row];
            int series = matrix.getSeriesIndex(instrument);
            if (tailNumbers[series] != tailNumber) {
                tailNumbers[series] = tailNumber;
                seriesShortfalls[series] = tail.computeShortfall(matrix.changes[series]);
            }
            loss += rows.quantities[row] * matrix.getFactor(instrument) * seriesShortfalls[series]
                    + matrix.currencies.computeLoss(instrument, matrix.currencies.getExposedValue(rows, row), tail);
        }
        return loss;
    }

    private void addHoldings(AccountRows rows, int start, int end, long[] heldWords) {
        for (int row = start; row < end; row++) {
            int instrument = rows.instrumentIndexes[row];
            heldWords[instrument >>> 6] |= 1L << (instrument & 63);
            netQuantities[instrument] += (double) rows.quantities[row];
            if (exposedValues.length > 0) {
                exposedValues[instrument] += matrix.currencies.getExposedValue(rows, row);
            }
        }
    }
}
