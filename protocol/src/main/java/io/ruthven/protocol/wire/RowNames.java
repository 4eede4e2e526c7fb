package io.ruthven.protocol.wire;

import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The account names and symbols with which rows are shown, by ID. */
public record RowNames(Map<Integer, String> accountNames, Map<Integer, String> symbols) {
    public static RowNames of(List<Account> accounts, List<Instrument> instruments) {
        return new RowNames(
                accounts.stream().collect(Collectors.toMap(Account::id, Account::name)),
                instruments.stream().collect(Collectors.toMap(Instrument::id, Instrument::symbol)));
    }
}
