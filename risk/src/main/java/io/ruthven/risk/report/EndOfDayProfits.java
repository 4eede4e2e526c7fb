package io.ruthven.risk.report;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.cut.Cut;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Each account's profit in an end-of-day cut, at that cut's own marks and exchange rates. */
public record EndOfDayProfits(long position, String currency, Map<Integer, BigDecimal> profitsByAccountId) {
    /** Throws {@link io.ruthven.risk.scenario.MissingDataException} if {@code cut} lacks a mark or a rate. */
    public static EndOfDayProfits valueCut(Cut cut, String currency) {
        Portfolio portfolio = Portfolio.decodeCut(cut);
        AccountValuation valuation = new AccountValuation(cut, portfolio, currency);
        Map<Integer, BigDecimal> profits = new HashMap<>();
        for (int account = 0; account < portfolio.accounts.size(); account++) {
            profits.put(
                    portfolio.accounts.get(account).id(),
                    valuation.valueAccount(account).profit());
        }
        return new EndOfDayProfits(cut.getPosition(), currency, profits);
    }

    /** Sums by account, so that one that has moved to another desk does not carry its earlier profit into the day's. */
    public BigDecimal sumProfits(List<Account> accounts) {
        BigDecimal sum = BigDecimal.ZERO;
        for (Account account : accounts) {
            sum = sum.add(profitsByAccountId.getOrDefault(account.id(), BigDecimal.ZERO));
        }
        return sum;
    }
}
