package io.ruthven.risk.report;

import io.ruthven.risk.book.InstrumentTable;
import java.util.Set;
import java.util.TreeSet;

/** Which instruments have a quantity or cash in any row. Several threads may add rows, and one reads once they have finished. */
final class Holdings {
    private final InstrumentTable instruments;

    /** For each instrument, whether it has a quantity and whether it has cash. */
    private final boolean[] flags;

    Holdings(InstrumentTable instruments) {
        this.instruments = instruments;
        flags = new boolean[2 * instruments.getCount()];
    }

    void addRows(AccountRows rows) {
        for (int row = 0, rowCount = rows.getRowCount(); row < rowCount; row++) {
            int offset = 2 * rows.instrumentIndexes[row];
            // All threads share the flags, so reading first avoids invalidating their cache lines on every row.
            if (!flags[offset] && rows.quantities[row] != 0) {
                flags[offset] = true;
            }
            if (!flags[offset + 1] && rows.hasCash(row)) {
                flags[offset + 1] = true;
            }
        }
    }

    boolean hasOpenPosition(int instrument) {
        return flags[2 * instrument];
    }

    boolean hasBalance(int instrument) {
        return flags[2 * instrument] || flags[2 * instrument + 1];
    }

    Set<String> listCurrencies() {
        boolean[] isHeld = new boolean[instruments.listCurrencies().size()];
        for (int instrument = 0; instrument < instruments.getCount(); instrument++) {
            isHeld[instruments.getCurrencyIndex(instrument)] |= hasBalance(instrument);
        }
        Set<String> currencies = new TreeSet<>();
        for (int currency = 0; currency < isHeld.length; currency++) {
            if (isHeld[currency]) {
                currencies.add(instruments.listCurrencies().get(currency));
            }
        }
        return currencies;
    }
}
