package io.ruthven.fix;

import io.ruthven.csv.booking.Currencies;
import io.ruthven.protocol.command.Instrument;
import java.math.BigDecimal;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Maps the venue's account names and symbols to IDs. Thread-safe.
 *
 * @param priceFactors what the symbol map multiplies the venue's prices by, for each instrument key that states it
 * @param mapError why a map file cannot be read, in which case it may override any name
 */
record NameDirectory(
        Map<String, Integer> mappedAccountIds,
        AccountNames accounts,
        Map<String, Integer> instrumentIds,
        Map<String, BigDecimal> priceFactors,
        Map<Integer, Instrument> instruments,
        @Nullable String mapError) {
    /** Stands for a name that several IDs share. */
    static final int AMBIGUOUS = 0;

    /** Returns the names of the cluster's reference data, overridden by those of the map files. */
    static NameDirectory create(
            MapFile accountMap,
            MapFile symbolMap,
            @Nullable String mapError,
            AccountNames accounts,
            List<Instrument> instruments) {
        Map<String, Integer> instrumentIds = new HashMap<>();
        instruments.forEach(
                instrument -> instrumentIds.merge(instrument.symbol(), instrument.id(), (first, second) -> AMBIGUOUS));
        instrumentIds.putAll(symbolMap.ids());
        return new NameDirectory(
                accountMap.ids(),
                accounts,
                instrumentIds,
                symbolMap.priceFactors(),
                instruments.stream().collect(Collectors.toMap(Instrument::id, instrument -> instrument)),
                mapError);
    }

    /** A tag of a repeating group, such as PartyID, must name exactly one account in all its entries. */
    int getAccountId(FieldList fields, int tag) {
        checkMapFiles();
        Integer id = null;
        for (String name : fields.listTexts(tag)) {
            Integer found = mappedAccountIds.containsKey(name) ? mappedAccountIds.get(name) : accounts.findId(name);
            if (found != null && !(tag == Tags.PARTY_ID && fields.isContraParty(name))) {
                id = id == null || id.equals(found) ? found : AMBIGUOUS;
            }
        }
        if (id == null || id == AMBIGUOUS || id == MapFile.UNCONFIRMED) {
            throw fields.createError(tag, describeFailure(id, "account"));
        }
        return id;
    }

    int getInstrumentId(FieldList fields, int symbolTag, String key) {
        checkMapFiles();
        Integer id = instrumentIds.get(key);
        if (id == null || id == AMBIGUOUS || id == MapFile.UNCONFIRMED) {
            String hint = key.equals(fields.getText(symbolTag))
                    ? ""
                    : " as \"" + key + "\"; see RuthvenSymbolMap and RuthvenInstrumentTags";
            throw fields.createError(symbolTag, describeFailure(id, "instrument") + hint);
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
        Instrument instrument = instruments.get(instrumentId);
        String currency = instrument == null ? stated : instrument.currency();
        if (isCurrencyPair(symbol, currency) && !isDerivative(fields)) {
            if (!symbol.startsWith(stated)) {
                throw fields.createError(
                        tag, "is not the first currency of " + symbol + ", in which positions are kept");
            }
        } else if (!stated.equals(currency)) {
            throw fields.createError(
                    tag, "is not the instrument's currency " + currency + "; see RuthvenCheckCurrency");
        }
    }

    private void checkMapFiles() {
        if (mapError != null) {
            throw new UnbookableReportException("correct the map file and replay: " + mapError);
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
        if (id != null && id == MapFile.UNCONFIRMED) {
            return "has a row in the " + kind + " map that was removed or lacks its line end;"
                    + " complete the file, or accept a removal by deleting the store's ." + kind + "-names file";
        }
        return (id == null ? "names no " : "names more than one ") + kind;
    }
}
