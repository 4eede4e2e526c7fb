package io.ruthven.risk.report;

import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.ConcurrentSkipListMap;

/** The instruments of a portfolio that lack a mark, a rate or a history, each with its first cause. Thread-safe. */
final class MissingInputs {
    private final Portfolio portfolio;
    private final SortedMap<Integer, String> reasonsByInstrument = new ConcurrentSkipListMap<>();
    private final boolean[] affectsQuantity;
    private final boolean[] affectsCash;

    MissingInputs(Portfolio portfolio) {
        this.portfolio = portfolio;
        affectsQuantity = new boolean[portfolio.instruments.size()];
        affectsCash = new boolean[affectsQuantity.length];
    }

    /** Records an input that only open positions need. */
    void addMissingPrice(int instrument, String reason) {
        affectsQuantity[instrument] = true;
        reasonsByInstrument.putIfAbsent(instrument, reason);
    }

    /** Records an input that cash needs too. */
    void addMissingRate(int instrument, String reason) {
        affectsCash[instrument] = true;
        addMissingPrice(instrument, reason);
    }

    boolean affectsAccount(int account) {
        if (reasonsByInstrument.isEmpty()) {
            return false;
        }
        for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
            int instrument = portfolio.instrumentIndexes[row];
            if ((affectsQuantity[instrument] && portfolio.quantities[row] != 0)
                    || (affectsCash[instrument] && (portfolio.cashLows[row] | portfolio.cashHighs[row]) != 0)) {
                return true;
            }
        }
        return false;
    }

    List<MissingInput> listInputs() {
        return reasonsByInstrument.entrySet().stream()
                .map(entry -> new MissingInput(portfolio.instruments.get(entry.getKey()), entry.getValue()))
                .toList();
    }
}
