package io.ruthven.eod;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.cut.AccountEntry;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.risk.compare.CutDiff;
import java.math.BigDecimal;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Describes how two clusters' positions of one trade date differ. */
record ViewComparison(Cut earlier, Cut later) {
    private record CashKey(int accountId, String currency) {
        static CashKey of(CutDiff.Change change) {
            return new CashKey(change.accountId(), change.instrument().currency());
        }
    }

    /** Omits rows without quantity and cash, and the cash that a retirement has moved in only one view. */
    Stream<String> describeRows() {
        CutDiff diff = new CutDiff(earlier, later);
        Map<CashKey, BigDecimal> netChanges = new HashMap<>();
        Set<CashKey> retiredKeys = new HashSet<>();
        diff.streamChanges().filter(ViewComparison::hasSameQuantity).forEach(change -> {
            netChanges.merge(
                    CashKey.of(change),
                    change.to().cash().subtract(change.from().cash()),
                    BigDecimal::add);
            if (change.instrument().symbol().startsWith(Instrument.CASH_SYMBOL_PREFIX)) {
                retiredKeys.add(CashKey.of(change));
            }
        });
        retiredKeys.removeIf(
                key -> netChanges.getOrDefault(key, BigDecimal.ZERO).signum() != 0);
        return diff.streamChanges()
                .filter(change -> !hasSameQuantity(change)
                        || (change.from().cash().compareTo(change.to().cash()) != 0
                                && !retiredKeys.contains(CashKey.of(change))))
                .map(change -> "account " + change.accountId() + " in "
                        + change.instrument().symbol() + " had " + formatAmounts(change.from()) + ", and has "
                        + formatAmounts(change.to()));
    }

    /** Covers the accounts and instruments that both views define. */
    Stream<String> describeDefinitions() {
        return Stream.concat(describeValues("instrument", ViewComparison::mapInstruments), describeAccounts());
    }

    /** Joins the two ascending lists, neither of which need fit in memory. */
    private Stream<String> describeAccounts() {
        Iterator<AccountEntry> laterEntries = later.streamAccountEntries().iterator();
        Deque<Account> lookahead = new ArrayDeque<>();
        return earlier.streamAccountEntries().map(AccountEntry::account).flatMap(account -> {
            while ((lookahead.isEmpty() || lookahead.element().id() < account.id()) && laterEntries.hasNext()) {
                lookahead.clear();
                lookahead.add(laterEntries.next().account());
            }
            return lookahead.stream()
                    .filter(other -> other.id() == account.id() && !other.equals(account))
                    .map(other -> describeChange("account", account.id(), account, other));
        });
    }

    private static String describeChange(String subject, Object key, Object oldValue, @Nullable Object newValue) {
        return subject + " " + key + " changed from " + oldValue + " to " + newValue;
    }

    Stream<String> describeMarks() {
        return Stream.concat(
                describeValues("the mark of instrument", ViewComparison::mapMarks),
                describeValues("the exchange", cut -> Map.of("rates", cut.decodeExchangeRates())));
    }

    private <K, V> Stream<String> describeValues(String subject, Function<Cut, Map<K, V>> decoder) {
        Map<K, V> laterValues = decoder.apply(later);
        return decoder.apply(earlier).entrySet().stream()
                .filter(entry -> !entry.getValue().equals(laterValues.getOrDefault(entry.getKey(), entry.getValue())))
                .map(entry ->
                        describeChange(subject, entry.getKey(), entry.getValue(), laterValues.get(entry.getKey())));
    }

    private static Map<Integer, Instrument> mapInstruments(Cut cut) {
        return cut.decodeInstruments().stream().collect(Collectors.toMap(Instrument::id, Function.identity()));
    }

    private static Map<Integer, String> mapMarks(Cut cut) {
        Map<Integer, String> prices = new HashMap<>();
        cut.decodeInstruments().forEach(instrument -> prices.put(instrument.id(), "none"));
        cut.decodeMarks()
                .forEach(mark -> prices.replace(
                        mark.instrumentId(), mark.price().stripTrailingZeros().toPlainString()));
        return prices;
    }

    private static boolean hasSameQuantity(CutDiff.Change change) {
        return change.from().quantity().compareTo(change.to().quantity()) == 0;
    }

    private static String formatAmounts(CutDiff.Amounts amounts) {
        return "quantity " + amounts.quantity().stripTrailingZeros().toPlainString() + " with cash "
                + amounts.cash().stripTrailingZeros().toPlainString();
    }
}
