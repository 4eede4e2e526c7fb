package io.ruthven.risk.compare;

import io.ruthven.export.Valuation;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AccountCursor;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.RowCursor;
import io.ruthven.risk.compare.BrokerStatement.Line;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The comparison of a cut's quantities, and of its cash where a line states it, with a broker's. A flat position equals a missing one, and several lines for one
 * position, such as tax lots, are added.
 *
 * @param matchedCount the number of open positions with equal quantities
 * @param breaks in ascending order of account ID, then instrument ID
 */
public record Reconciliation(long matchedCount, List<Break> breaks) {
    /** The cause of a break. */
    public enum Kind {
        QUANTITY_DIFFERS,
        CASH_DIFFERS,
        MISSING_AT_BROKER,
        MISSING_IN_CUT,
        UNKNOWN_ACCOUNT,
        UNKNOWN_INSTRUMENT
    }

    /** One difference. The names are the cut's where it defines them, and otherwise the broker's. */
    public record Break(
            Kind kind,
            int accountId,
            String account,
            int instrumentId,
            String symbol,
            BigDecimal cutQuantity,
            BigDecimal brokerQuantity,
            BigDecimal cutCash,
            @Nullable BigDecimal brokerCash) {}

    /** {@code accounts} has only those of the statement and of the breaks. */
    private record Names(Map<Integer, String> accounts, Map<Integer, String> symbols) {
        boolean definesBoth(Line line) {
            return accounts.containsKey(line.accountId()) && symbols.containsKey(line.instrumentId());
        }

        Break createBreak(Line line, BigDecimal cutQuantity, BigDecimal cutCash) {
            return new Break(
                    classifyBreak(line, cutQuantity),
                    line.accountId(),
                    accounts.getOrDefault(line.accountId(), line.account()),
                    line.instrumentId(),
                    symbols.getOrDefault(line.instrumentId(), line.instrument()),
                    cutQuantity,
                    line.quantity(),
                    cutCash,
                    line.cash());
        }

        private Kind classifyBreak(Line line, BigDecimal cutQuantity) {
            if (!definesBoth(line)) {
                return accounts.containsKey(line.accountId()) ? Kind.UNKNOWN_INSTRUMENT : Kind.UNKNOWN_ACCOUNT;
            }
            if (cutQuantity.compareTo(line.quantity()) == 0) {
                return Kind.CASH_DIFFERS;
            }
            if (cutQuantity.signum() == 0) {
                return Kind.MISSING_IN_CUT;
            }
            return line.quantity().signum() == 0 ? Kind.MISSING_AT_BROKER : Kind.QUANTITY_DIFFERS;
        }
    }

    public static Reconciliation reconcileCut(Cut cut, BrokerStatement statement, boolean listedAccountsOnly) {
        cut.requireAllSlices("a reconciliation");
        Valuation instruments = new Valuation(cut);
        Set<Integer> listedAccounts =
                statement.lines().stream().map(Line::accountId).collect(Collectors.toSet());
        Names names = new Names(
                cut.streamAccountEntries()
                        .map(AccountEntry::account)
                        .filter(account -> listedAccounts.contains(account.id()))
                        .collect(Collectors.toMap(Account::id, Account::name)),
                instruments.getInstruments().stream().collect(Collectors.toMap(Instrument::id, Instrument::symbol)));
        AccountCursor accounts = new AccountCursor(cut);
        Map<Long, Line> brokerPositions = statement.lines().stream()
                .filter(names::definesBoth)
                .collect(Collectors.toMap(Line::getKey, line -> line, Reconciliation::addLines, TreeMap::new));

        long matchedCount = 0;
        List<Break> breaks = new ArrayList<>();
        for (RowCursor rows = cut.openCursor(); rows.advance(); ) {
            Line line = brokerPositions.remove(rows.getKey());
            if ((rows.getQuantity() == 0 && line == null)
                    || (listedAccountsOnly && !listedAccounts.contains(rows.getAccountId()))) {
                continue;
            }
            Instrument instrument = instruments.getInstrument(rows.getInstrumentId());
            BigDecimal quantity = BigDecimal.valueOf(rows.getQuantity(), instrument.quantityScale());
            BigDecimal cash = rows.getCash().toBigDecimal(instrument.getCashScale());
            if (line == null) {
                line = new Line(rows.getAccountId(), "", rows.getInstrumentId(), "", BigDecimal.ZERO, null);
            }
            if (line.quantity().compareTo(quantity) == 0 && matchesCash(line, cash)) {
                matchedCount += Math.abs(quantity.signum());
            } else {
                accounts.seekAccount(rows.getAccountId());
                names.accounts.put(
                        rows.getAccountId(), accounts.getEntry().account().name());
                breaks.add(names.createBreak(line, quantity, cash));
            }
        }

        List<Line> unmatchedLines = new ArrayList<>(brokerPositions.values());
        unmatchedLines.addAll(statement.lines().stream()
                .filter(line -> !names.definesBoth(line))
                .collect(Collectors.toMap(
                        Line::getPositionKey, line -> line, Reconciliation::addLines, LinkedHashMap::new))
                .values());
        for (Line line : unmatchedLines) {
            if (line.quantity().signum() != 0 || !matchesCash(line, BigDecimal.ZERO)) {
                breaks.add(names.createBreak(line, BigDecimal.ZERO, BigDecimal.ZERO));
            }
        }
        breaks.sort(Comparator.comparingInt(Break::accountId).thenComparingInt(Break::instrumentId));
        return new Reconciliation(matchedCount, breaks);
    }

    private static boolean matchesCash(Line line, BigDecimal cutCash) {
        BigDecimal cash = line.cash();
        return cash == null || cash.compareTo(cutCash) == 0;
    }

    private static Line addLines(Line first, Line second) {
        return new Line(
                first.accountId(),
                first.account(),
                first.instrumentId(),
                first.instrument(),
                first.quantity().add(second.quantity()),
                Stream.of(first.cash(), second.cash())
                        .filter(Objects::nonNull)
                        .reduce(BigDecimal::add)
                        .orElse(null));
    }
}
