package io.ruthven.risk.report;

import io.ruthven.protocol.command.ExchangeRate;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.valuation.Prices;
import io.ruthven.risk.valuation.RowSums;
import io.ruthven.risk.valuation.UnitValues;
import java.math.BigDecimal;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Values accounts exactly, at the marks and exchange rates of their cut, in one currency. */
final class AccountValuation {
    private final Portfolio portfolio;
    private final Prices prices;
    private final UnitValues unitValues;

    /** Adds absent marks and rates to {@code missing}. A null {@code requestedCurrency} is chosen by {@link Prices#selectCurrency}. */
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
        List<ExchangeRate> rates = cut.decodeExchangeRates();
        String currency =
                requestedCurrency != null ? requestedCurrency : Prices.selectCurrency(listCurrencies(portfolio), rates);
        prices = new Prices(cut.decodeMarks(), rates, currency);
        unitValues = new UnitValues(portfolio.instruments, prices);

        Set<Integer> splitIds = splits.groupByInstrumentId().keySet();
        for (int index = 0; index < portfolio.instruments.size(); index++) {
            Instrument instrument = portfolio.instruments.get(index);
            if (portfolio.hasOpenPosition[index] && !prices.hasMark(instrument)) {
                missing.addMissingPrice(
                        index,
                        subject + " lacks the mark"
                                + (splitIds.contains(instrument.id())
                                        ? ", or its units after a split are unknown; load one with --as-of"
                                        : ""));
            }
            if (portfolio.hasBalance(index) && !prices.hasRate(instrument)) {
                missing.addMissingRate(
                        index, subject + " lacks the exchange rate from " + instrument.currency() + " to " + currency);
            }
        }
    }

    String getCurrency() {
        return prices.getCurrency();
    }

    boolean hasMark(Instrument instrument) {
        return prices.hasMark(instrument);
    }

    boolean hasRate(Instrument instrument) {
        return prices.hasRate(instrument);
    }

    BigDecimal getMark(Instrument instrument) {
        return prices.getMark(instrument);
    }

    BigDecimal getRate(Instrument instrument) {
        return prices.getRate(instrument);
    }

    BigDecimal getQuantityUnit(Instrument instrument) {
        return prices.getQuantityUnit(instrument);
    }

    BigDecimal getQuantityValue(Instrument instrument) {
        return prices.getQuantityValue(instrument);
    }

    BigDecimal getCashValue(Instrument instrument) {
        return prices.getCashValue(instrument);
    }

    Amounts valueAccount(int account) {
        RowSums sums = new RowSums(unitValues);
        for (int row = portfolio.firstRows[account]; row < portfolio.firstRows[account + 1]; row++) {
            sums.addRow(
                    portfolio.instrumentIndexes[row],
                    portfolio.quantities[row],
                    portfolio.cashHighs[row],
                    portfolio.cashLows[row]);
        }
        return new Amounts(sums.computeProfit(), sums.computeGrossExposure(), sums.computeNetExposure());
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
}
