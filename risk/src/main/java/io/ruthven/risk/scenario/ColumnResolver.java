package io.ruthven.risk.scenario;

import io.ruthven.protocol.command.Instrument;
import io.ruthven.protocol.command.Symbols;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.MarketData.SeriesKey;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the model and the column of market data for each instrument of one cut. Thread-safe. */
final class ColumnResolver {
    private final MarketData marketData;
    private final Map<String, Integer> instrumentCountsBySymbol;

    /** The symbols in the model file that no instrument has in the same spelling. */
    private final Map<String, String> modelSymbolsByUpperCase = new HashMap<>();

    private final SplitHistory defaultSplits;
    private final Map<Integer, SplitHistory> splitsByInstrumentId = new HashMap<>();

    /** A column that serves as a proxy has the splits of the instrument that it is named after. */
    private final Map<Integer, SplitHistory> splitsByPriceColumn = new HashMap<>();

    /** The splits of the first split instrument that uses a column which is named after no instrument. */
    private final Map<Integer, SplitHistory> splitsByVendorColumn = new HashMap<>();

    private final Set<String> upperCaseSymbols;

    /** The splits of the retired instruments whose column is not known. */
    private final SplitHistory unattributedSplits =
            new SplitHistory(true, new ArrayList<>(), Set.of(), new HashMap<>());

    private final List<String> retiredOverrides = new ArrayList<>();

    /** Throws {@link MissingDataException} if an override names no instrument, since a misspelt one has no effect. */
    ColumnResolver(
            MarketData marketData, List<Instrument> instruments, SplitHistory splits, RetiredInstruments retired) {
        this.marketData = marketData;
        instrumentCountsBySymbol = new HashMap<>(2 * instruments.size());
        instruments.forEach(instrument -> instrumentCountsBySymbol.merge(instrument.symbol(), 1, Integer::sum));
        defaultSplits = splits.isKnown() ? SplitHistory.EMPTY : SplitHistory.UNKNOWN;
        splits.groupByInstrumentId()
                .forEach((id, entries) -> splitsByInstrumentId.put(id, new SplitHistory(true, entries)));
        splits.unlistedIds().forEach(id -> splitsByInstrumentId.put(id, SplitHistory.UNKNOWN));
        marketData.models.bySymbol().keySet().stream()
                .filter(symbol -> !instrumentCountsBySymbol.containsKey(symbol))
                .forEach(symbol -> modelSymbolsByUpperCase.put(toUpperCase(symbol), symbol));
        upperCaseSymbols = Stream.concat(
                        instruments.stream().map(Instrument::symbol), splits.retiredSymbols().values().stream())
                .parallel()
                .map(ColumnResolver::toUpperCase)
                .collect(Collectors.toConcurrentMap(symbol -> symbol, symbol -> true, (first, second) -> true))
                .keySet();
        Set<Integer> undefinedIds =
                new HashSet<>(marketData.models.byInstrumentId().keySet());
        for (Instrument instrument : instruments) {
            undefinedIds.remove(instrument.id());
            SplitHistory history = splitsByInstrumentId.get(instrument.id());
            if (history != null) {
                InstrumentModel model = findModel(instrument);
                attributeSplits(
                        history,
                        hasSharedSymbol(instrument) ? getColumnName(instrument, model) : instrument.symbol(),
                        model);
            }
        }
        new TreeMap<>(splits.retiredSymbols()).forEach(this::attributeRetiredSplits);
        checkNamesRetired(
                "IDs in " + marketData.files.model(),
                new TreeSet<>(undefinedIds),
                id -> splits.retiredSymbols().containsKey(id) || retired.containsId(id));
        checkSymbolsDefined(
                marketData.files.model(), marketData.models.bySymbol().keySet(), retired);
        if (marketData.scenarioProfits != null) {
            checkSymbolsDefined(marketData.files.scenarioProfits(), marketData.scenarioProfits.listSymbols(), retired);
        }
    }

    /** Returns the IDs and symbols in the market data that have no effect, because their instruments are retired. */
    List<String> getRetiredOverrides() {
        return retiredOverrides;
    }

    /** Returns whether {@code name} is the symbol of a defined or retired instrument. */
    boolean isSymbol(String name) {
        return upperCaseSymbols.contains(toUpperCase(name));
    }

    /** Throws {@link MissingDataException} if {@code instrument} has no column, or an ambiguous one. */
    SeriesKey resolveSeries(Instrument instrument) {
        InstrumentModel model = findModel(instrument);
        boolean isShared = hasSharedSymbol(instrument);
        if (isShared
                && (model.proxy().isEmpty()
                        || !marketData.models.byInstrumentId().containsKey(instrument.id()))) {
            throw new MissingDataException("several instruments have the symbol " + instrument.symbol()
                    + "; name this one's column with instrument_id and proxy in --model");
        }
        String columnName = getColumnName(instrument, model);
        DateTable profits = marketData.scenarioProfits;
        OptionalInt profitsColumn = profits == null
                ? OptionalInt.empty()
                : findColumn(profits, isShared ? columnName : instrument.symbol());
        if (profitsColumn.isPresent()) {
            return new SeriesKey(
                    Method.SUPPLIED,
                    profitsColumn.getAsInt(),
                    model,
                    splitsByInstrumentId.getOrDefault(instrument.id(), defaultSplits),
                    SplitHistory.EMPTY);
        }
        int column = findColumn(marketData.prices, columnName)
                .orElseThrow(() -> marketData.prices.createError("no column " + columnName));
        return new SeriesKey(
                model.absolute() ? Method.ABSOLUTE : Method.RELATIVE,
                column,
                model,
                findSplits(instrument, column),
                model.proxy().isEmpty() || isSymbol(model.proxy()) ? SplitHistory.EMPTY : unattributedSplits);
    }

    /** Gives {@code history} to an instrument's own column and to its vendor's, and returns whether either exists. */
    private boolean attributeSplits(SplitHistory history, String columnName, InstrumentModel model) {
        OptionalInt ownColumn = columnName.isEmpty() ? OptionalInt.empty() : findColumn(marketData.prices, columnName);
        ownColumn.ifPresent(column -> splitsByPriceColumn.putIfAbsent(column, history));
        OptionalInt vendorColumn = model.proxy().isEmpty() || isSymbol(model.proxy())
                ? OptionalInt.empty()
                : findColumn(marketData.prices, model.proxy());
        vendorColumn.ifPresent(column -> splitsByVendorColumn.putIfAbsent(column, history));
        return ownColumn.isPresent() || vendorColumn.isPresent();
    }

    /** A retired instrument's column may still be a proxy. A symbol that is in use again belongs to the new instrument. */
    private void attributeRetiredSplits(int instrumentId, String symbol) {
        SplitHistory history = splitsByInstrumentId.getOrDefault(instrumentId, SplitHistory.EMPTY);
        String freeSymbol = instrumentCountsBySymbol.containsKey(symbol) ? "" : symbol;
        InstrumentModel model = findModel(instrumentId, freeSymbol);
        if (!attributeSplits(history, freeSymbol, model) && model.proxy().isEmpty()) {
            unattributedSplits.entries().addAll(history.entries());
            unattributedSplits.retiredSymbols().put(instrumentId, symbol);
        }
    }

    /** A column under a vendor's name may be the instrument's own history, so its own splits take precedence there. */
    private SplitHistory findSplits(Instrument instrument, int column) {
        SplitHistory vendorSplits = splitsByVendorColumn.get(column);
        return vendorSplits == null
                ? splitsByPriceColumn.getOrDefault(column, defaultSplits)
                : splitsByInstrumentId.getOrDefault(instrument.id(), vendorSplits);
    }

    private static String getColumnName(Instrument instrument, InstrumentModel model) {
        return model.proxy().isEmpty() ? instrument.symbol() : model.proxy();
    }

    private boolean hasSharedSymbol(Instrument instrument) {
        return instrumentCountsBySymbol.getOrDefault(instrument.symbol(), 0) > 1;
    }

    private OptionalInt findColumn(DateTable table, String symbol) {
        return table.findColumn(symbol, instrumentCountsBySymbol.keySet());
    }

    private InstrumentModel findModel(Instrument instrument) {
        return findModel(instrument.id(), instrument.symbol());
    }

    private InstrumentModel findModel(int instrumentId, String symbol) {
        InstrumentModel byId = marketData.models.byInstrumentId().get(instrumentId);
        if (byId != null) {
            return byId;
        }
        Map<String, InstrumentModel> models = marketData.models.bySymbol();
        InstrumentModel bySymbol = models.get(symbol);
        return bySymbol != null
                ? bySymbol
                : models.getOrDefault(
                        modelSymbolsByUpperCase.getOrDefault(toUpperCase(symbol), symbol), InstrumentModel.DEFAULT);
    }

    private static String toUpperCase(String symbol) {
        return symbol.toUpperCase(Locale.ROOT);
    }

    private void checkSymbolsDefined(@Nullable Path file, Collection<String> symbols, RetiredInstruments retired) {
        Map<String, List<String>> undefined = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        symbols.stream()
                .filter(symbol -> !instrumentCountsBySymbol.containsKey(symbol))
                .forEach(symbol -> undefined
                        .computeIfAbsent(symbol, key -> new ArrayList<>())
                        .add(symbol));
        if (undefined.isEmpty()) {
            return;
        }
        for (String symbol : instrumentCountsBySymbol.keySet()) {
            for (String spelling : undefined.getOrDefault(symbol, List.of())) {
                if (!Symbols.isSameSymbol(symbol, spelling)) {
                    throw new MissingDataException("the symbol " + spelling + " in " + file + " differs from " + symbol
                            + " in letter case, which can name another security; write " + symbol + ", or remove it");
                }
            }
        }
        instrumentCountsBySymbol.keySet().forEach(undefined::remove);
        checkNamesRetired(
                "symbols in " + file, undefined.keySet(), symbol -> isSymbol(symbol) || retired.containsSymbol(symbol));
    }

    private <T> void checkNamesRetired(String subject, Collection<T> undefinedNames, Predicate<T> isRetired) {
        List<String> unknownNames = new ArrayList<>();
        undefinedNames.forEach(
                name -> (isRetired.test(name) ? retiredOverrides : unknownNames).add(String.valueOf(name)));
        if (!unknownNames.isEmpty()) {
            throw new MissingDataException(subject + " name no instrument of the cut", unknownNames);
        }
    }
}
