package io.ruthven.fix;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Maps the venue's account names and symbols to IDs. Immutable. */
record NameDirectory(
        Map<String, Integer> accountIds, Map<String, Integer> instrumentIds, Map<Integer, String> currencies) {
    /** Stands for a name that several IDs share. */
    private static final int AMBIGUOUS = 0;

    static NameDirectory readMapFiles(GatewaySettings settings) {
        return new NameDirectory(
                settings.accountMapFile
                        .map(file -> readMapFile(file, "account", "account_id"))
                        .orElse(Map.of()),
                settings.symbolMapFile
                        .map(file -> readMapFile(file, "symbol", "instrument_id"))
                        .orElse(Map.of()),
                Map.of());
    }

    /** Returns the names of the cluster's reference data, overridden by those of this directory. */
    NameDirectory withReferenceData(List<Account> accounts, List<Instrument> instruments) {
        Map<String, Integer> accountIds = new HashMap<>();
        Map<String, Integer> instrumentIds = new HashMap<>();
        accounts.forEach(account -> accountIds.merge(account.name(), account.id(), (first, second) -> AMBIGUOUS));
        instruments.forEach(
                instrument -> instrumentIds.merge(instrument.symbol(), instrument.id(), (first, second) -> AMBIGUOUS));
        accountIds.putAll(this.accountIds);
        instrumentIds.putAll(this.instrumentIds);
        return new NameDirectory(
                accountIds,
                instrumentIds,
                instruments.stream().collect(Collectors.toMap(Instrument::id, Instrument::currency)));
    }

    int getAccountId(FieldList fields, int tag) {
        Integer id = accountIds.get(fields.getText(tag));
        if (id == null || id == AMBIGUOUS) {
            throw fields.createError(tag, describeFailure(id, "account"));
        }
        return id;
    }

    int getInstrumentId(FieldList fields, InstrumentKey recipe, boolean isLeg) {
        String key = recipe.formatKey(fields, isLeg);
        Integer id = instrumentIds.get(key);
        if (id == null || id == AMBIGUOUS) {
            String hint = key.equals(fields.getText(recipe.symbolTag()))
                    ? ""
                    : " as \"" + key + "\"; see RuthvenSymbolMap and RuthvenInstrumentTags";
            throw fields.createError(recipe.symbolTag(), describeFailure(id, "instrument") + hint);
        }
        return id;
    }

    /**
     * Refuses a price in another currency than the instrument's, such as pence for pounds. For a currency pair, {@code tag}
     * is the currency that the quantity and the side refer to, which must be the pair's first.
     */
    void checkCurrency(FieldList fields, int tag, String symbol, int instrumentId) {
        String stated = fields.findText(tag);
        if (stated.isEmpty()) {
            return;
        }
        String currency = currencies.getOrDefault(instrumentId, stated);
        if (isCurrencyPair(symbol, currency) && !isDerivative(fields)) {
            if (!symbol.startsWith(stated)) {
                throw fields.createError(
                        tag, "is not the first currency of " + symbol + ", in which positions are kept");
            }
        } else if (!stated.equals(currency)) {
            throw fields.createError(
                    tag,
                    "is not the instrument's currency " + currencies.get(instrumentId) + "; see RuthvenCheckCurrency");
        }
    }

    /** Matches EUR/USD and EURUSD. */
    private static boolean isCurrencyPair(String symbol, String priceCurrency) {
        return symbol.endsWith(priceCurrency)
                && Currencies.isKnownCode(symbol.substring(0, symbol.length() - priceCurrency.length())
                        .replace("/", ""));
    }

    /** The quantity of a future or an option on a currency pair counts contracts. */
    private static boolean isDerivative(FieldList fields) {
        return Set.of("FUT", "OPT").contains(fields.findText(Tags.SECURITY_TYPE));
    }

    private static String describeFailure(@Nullable Integer id, String kind) {
        return (id == null ? "names no " : "names more than one ") + kind;
    }

    private static Map<String, Integer> readMapFile(Path file, String nameHeader, String idHeader) {
        CsvColumn nameColumn = CsvColumn.ofText(nameHeader);
        CsvColumn idColumn = CsvColumn.ofText(idHeader);
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(nameColumn, idColumn))) {
            CsvField name = input.getField(nameColumn);
            CsvField id = input.getField(idColumn);
            KeyedRows<String, Integer> rows = new KeyedRows<>(name);
            while (input.nextRow()) {
                rows.addRow(name.getText(), id.getInt(1, Integer.MAX_VALUE));
            }
            return rows.toMap();
        }
    }
}
