package io.ruthven.risk.report;

import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Mark;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.scenario.SplitHistory;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Values accounts exactly, at the marks and exchange rates of their cut, in one currency. */
final class AccountValuation {
    private static final int MAX_UNIT_VALUE_SCALE = 12;
    private static final int MAX_CASH_UNIT_SCALE = 21;

    private final Portfolio portfolio;
    private final String currency;
    private final Map<Integer, BigDecimal> marksByInstrumentId;
    private final Map<String, BigDecimal> ratesByCurrency = new HashMap<>();
    private final ExactFactors unitValues;
    private final ExactFactors cashUnits;

    /** Adds absent marks and rates to {@code missing}. A null {@code requestedCurrency} is chosen by {@link #selectCurrency}. */
    AccountValuation(
            Cut cut,
            Portfolio portfolio,
            @Nullable String requestedCurrency,
            SplitHistory splits,
            MissingInputs missing) {
        this.portfolio = portfolio;
        String version = cut.getHeader().marksVersion();
        String subject = version.isEmpty()
                ? "cut " + cut.getPosition() + ", which has no marks version,"
                : "marks version '" + version + "'";
        marksByInstrumentId = cut.decodeMarks().stream().collect(Collectors.toMap(Mark::instrumentId, Mark::price));

        List<ExchangeRate> rates = cut.decodeExchangeRates();

        currency = requestedCurrency != null ? requestedCurrency : selectCurrency(listCurrencies(portfolio), rates);
        for (ExchangeRate rate : rates) {
            if (rate.toCurrency().equals(currency)) {
                ratesByCurrency.put(rate.fromCurrency(), rate.rate());
            }
        }
        ratesByCurrency.put(currency, BigDecimal.ONE);

        Set<Integer> splitIds = splits.groupByInstrumentId().keySet();
        BigDecimal[] values = new BigDecimal[portfolio.instruments.size()];
        BigDecimal[] units = new BigDecimal[values.length];
        for (int index = 0; index < values.length; index++) {
            Instrument instrument = portfolio.instruments.get(index);
            if (portfolio.hasOpenPosition[index] && !hasMark(instrument)) {
                missing.addMissingPrice(
                        index,
                        subject + " lacks the mark"
                                + (splitIds.contains(instrument.id())
                                        ? ", or its units after a split are unknown; load one with --as-of"
                                        : ""));
            }
            if (portfolio.hasBalance(index) && !hasRate(instrument)) {
                missing.addMissingRate(
                        index, subject + " lacks the exchange rate from " + instrument.currency() + " to " + currency);
            }
            values[index] = getQuantityValue(instrument);
            units[index] = getCashValue(instrument);
        }
        unitValues = new ExactFactors(values, MAX_UNIT_VALUE_SCALE);
        cashUnits = new ExactFactors(units, MAX_CASH_UNIT_SCALE);
    }

    String getCurrency() {
        return currency;
    }

    boolean hasMark(Instrument instrument) {
        return marksByInstrumentId.containsKey(instrument.id());
    }

    boolean hasRate(Instrument instrument) {
        return ratesByCurrency.containsKey(instrument.currency());
    }

    /** Returns zero for an instrument that has no mark. */
    BigDecimal getMark(Instrument instrument) {
        return marksByInstrumentId.getOrDefault(instrument.id(), BigDecimal.ZERO);
    }

    /** Returns what converts an amount per unit in the instrument's currency to one per unscaled quantity in ours. */
    BigDecimal getQuantityUnit(Instrument instrument) {
        return getRate(instrument).movePointLeft(instrument.quantityScale());
    }

    /** Returns the value of one unscaled unit of quantity. */
    BigDecimal getQuantityValue(Instrument instrument) {
        return getMark(instrument).multiply(instrument.multiplier()).multiply(getQuantityUnit(instrument));
    }

    /** Returns the value of one unscaled unit of cash. */
    BigDecimal getCashValue(Instrument instrument) {
        return getRate(instrument).movePointLeft(instrument.getCashScale());
    }

    Amounts valueAccount(int account) {
        ExactFactors.Sum cash = cashUnits.startSum();
        // Indexing by sign avoids a branch that would be mispredicted on every other row.
        ExactFactors.Sum[] exposuresBySign = {unitValues.startSum(), unitValues.startSum()};
        for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
            int instrument = portfolio.instrumentIndexes[row];
            long quantity = portfolio.quantities[row];
            cash.addProduct(portfolio.cashHighs[row], portfolio.cashLows[row], instrument);
            exposuresBySign[(int) ((quantity ^ unitValues.getSign(instrument)) >>> 63)].addProduct(
                    quantity, instrument);
        }
        BigDecimal positive = exposuresBySign[0].toBigDecimal();
        BigDecimal negative = exposuresBySign[1].toBigDecimal();
        BigDecimal net = positive.add(negative);
        return new Amounts(net.add(cash.toBigDecimal()), positive.subtract(negative), net);
    }

    BigDecimal getRate(Instrument instrument) {
        return ratesByCurrency.getOrDefault(instrument.currency(), BigDecimal.ZERO);
    }

    private static Set<String> listCurrencies(Portfolio portfolio) {
        Set<String> currencies = new TreeSet<>();
        for (int index = 0; index < portfolio.instruments.size(); index++) {
            if (portfolio.hasBalance(index)) {
                currencies.add(portfolio.instruments.get(index).currency());
            }
        }
        return currencies;
    }

    /** Returns the book's only currency, else the only target of the exchange rates, else the default currency. */
    private static String selectCurrency(Set<String> bookCurrencies, List<ExchangeRate> rates) {
        if (bookCurrencies.size() == 1) {
            return bookCurrencies.iterator().next();
        }
        List<String> targets =
                rates.stream().map(ExchangeRate::toCurrency).distinct().toList();
        return targets.size() == 1 ? targets.get(0) : Instrument.DEFAULT_CURRENCY;
    }
}
