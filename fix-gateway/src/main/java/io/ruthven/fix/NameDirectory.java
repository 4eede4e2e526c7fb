package io.ruthven.fix;

import io.ruthven.csv.CsvColumn;
import io.ruthven.csv.CsvField;
import io.ruthven.csv.CsvInput;
import io.ruthven.csv.CsvOptions;
import io.ruthven.csv.KeyedRows;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.protocol.command.Account;
import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps the venue's account names and symbols to IDs. Immutable.
 *
 * @param priceFactors what the symbol map multiplies the venue's prices by, for each instrument key that states it
 */
record NameDirectory(
        Map<String, Integer> accountIds,
        Map<String, Integer> instrumentIds,
        Map<String, BigDecimal> priceFactors,
        Map<Integer, String> currencies) {
    private static final CsvColumn ACCOUNT = CsvColumn.ofText("account");
    private static final CsvColumn ACCOUNT_ID = CsvColumn.ofText("account_id");
    private static final CsvColumn SYMBOL = CsvColumn.ofText("symbol");
    private static final CsvColumn INSTRUMENT_ID = CsvColumn.ofText("instrument_id");
    private static final CsvColumn PRICE_FACTOR = CsvColumn.ofAmount("price_factor", "display_factor");

    /** Stands for a name that several IDs share. */
    private static final int AMBIGUOUS = 0;

    static NameDirectory readMapFiles(GatewaySettings settings) {
        Map<String, Integer> accountIds =
                settings.accountMapFile.map(NameDirectory::readAccountMap).orElse(Map.of());
        return settings.symbolMapFile
                .map(file -> readSymbolMap(file, accountIds))
                .orElse(new NameDirectory(accountIds, Map.of(), Map.of(), Map.of()));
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
                priceFactors,
                instruments.stream().collect(Collectors.toMap(Instrument::id, Instrument::currency)));
    }

    /** A tag of a repeating group, such as PartyID, must name exactly one account in all its entries. */
    int getAccountId(FieldList fields, int tag) {
        Integer id = null;
        for (String name : fields.listTexts(tag)) {
            Integer found = accountIds.get(name);
            if (found != null && !(tag == Tags.PARTY_ID && fields.isContraParty(name))) {
                id = id == null || id.equals(found) ? found : AMBIGUOUS;
            }
        }
        if (id == null || id == AMBIGUOUS) {
            throw fields.createError(tag, describeFailure(id, "account"));
        }
        return id;
    }

    Optional<BigDecimal> findPriceFactor(FieldList fields, InstrumentKey recipe, boolean isLeg) {
        return priceFactors.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(priceFactors.get(recipe.formatKey(fields, isLeg)));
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

    private static Map<String, Integer> readAccountMap(Path file) {
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(ACCOUNT, ACCOUNT_ID))) {
            CsvField name = input.getField(ACCOUNT);
            CsvField id = input.getField(ACCOUNT_ID);
            KeyedRows<String, Integer> ids = new KeyedRows<>(name);
            while (input.nextRow()) {
                ids.addRow(name.getText(), id.getInt(1, Integer.MAX_VALUE));
            }
            return ids.toMap();
        }
    }

    private static NameDirectory readSymbolMap(Path file, Map<String, Integer> accountIds) {
        try (CsvInput input = CsvInput.open(file, CsvOptions.DEFAULT, List.of(SYMBOL, INSTRUMENT_ID))) {
            CsvField symbol = input.getField(SYMBOL);
            CsvField id = input.getField(INSTRUMENT_ID);
            CsvField factor = input.getField(PRICE_FACTOR);
            KeyedRows<String, Integer> ids = new KeyedRows<>(symbol);
            KeyedRows<String, BigDecimal> factors = new KeyedRows<>(symbol);
            while (input.nextRow()) {
                ids.addRow(symbol.getText(), id.getInt(1, Integer.MAX_VALUE));
                if (!factor.isEmpty()) {
                    if (factor.getDecimal().signum() <= 0) {
                        throw factor.createError("expected a positive number");
                    }
                    factors.addRow(symbol.getText(), factor.getDecimal().stripTrailingZeros());
                }
            }
            return new NameDirectory(accountIds, ids.toMap(), factors.toMap(), Map.of());
        }
    }
}
