package io.ruthven.risk.valuation;

import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The marks of one version, and its exchange rates to one currency. Immutable. */
public final class Prices {
    private final String currency;
    private final List<Mark> marks;
    private final int[] instrumentIds;
    private final Map<String, BigDecimal> ratesByCurrency = new HashMap<>();

    /** {@code marks} ascend by instrument ID. */
    public Prices(List<Mark> marks, List<ExchangeRate> rates, String currency) {
        this.currency = currency;
        this.marks = marks;
        instrumentIds = marks.stream().mapToInt(Mark::instrumentId).toArray();
        for (ExchangeRate rate : rates) {
            if (rate.toCurrency().equals(currency)) {
                ratesByCurrency.put(rate.fromCurrency(), rate.rate());
            }
        }
        ratesByCurrency.put(currency, BigDecimal.ONE);
    }

    /** Returns the book's only currency, else the only target of the exchange rates, else the default currency. */
    public static String selectCurrency(Set<String> bookCurrencies, List<ExchangeRate> rates) {
        if (bookCurrencies.size() == 1) {
            return bookCurrencies.iterator().next();
        }
        List<String> targets =
                rates.stream().map(ExchangeRate::toCurrency).distinct().toList();
        return targets.size() == 1 ? targets.get(0) : Instrument.DEFAULT_CURRENCY;
    }

    public String getCurrency() {
        return currency;
    }

    public boolean hasMark(Instrument instrument) {
        return Arrays.binarySearch(instrumentIds, instrument.id()) >= 0;
    }

    public boolean hasRate(Instrument instrument) {
        return ratesByCurrency.containsKey(instrument.currency());
    }

    /** Returns zero for an instrument that has no mark. */
    public BigDecimal getMark(Instrument instrument) {
        int index = Arrays.binarySearch(instrumentIds, instrument.id());
        return index < 0 ? BigDecimal.ZERO : marks.get(index).price();
    }

    /** Returns zero for a currency that has no rate. */
    public BigDecimal getRate(Instrument instrument) {
        return ratesByCurrency.getOrDefault(instrument.currency(), BigDecimal.ZERO);
    }

    /** Returns what converts an amount per unit in the instrument's currency to one per unscaled quantity in ours. */
    public BigDecimal getQuantityUnit(Instrument instrument) {
        return getRate(instrument).movePointLeft(instrument.quantityScale());
    }

    /** Returns the value of one unscaled unit of quantity. */
    public BigDecimal getQuantityValue(Instrument instrument) {
        return getMark(instrument).multiply(instrument.multiplier()).multiply(getQuantityUnit(instrument));
    }

    /** Returns the value of one unscaled unit of cash. */
    public BigDecimal getCashValue(Instrument instrument) {
        return getRate(instrument).movePointLeft(instrument.getCashScale());
    }
}
