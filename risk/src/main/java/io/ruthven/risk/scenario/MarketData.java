package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvException;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.protocol.command.Instrument;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The scenarios of a historical simulation: one per day, for the latest days of a price history. Thread-safe. */
public final class MarketData {
    private record SeriesKey(Method method, int columnIndex) {}

    private final MarketDataFiles files;
    private final DateTable prices;
    private final List<LocalDate> priceDates;
    private final @Nullable DateTable scenarioProfits;
    private final Map<String, InstrumentModel> models;
    private final Map<String, String> modelSymbolsIgnoringCase = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    private final Map<String, String> checksums = new LinkedHashMap<>();
    private final Map<SeriesKey, Series> changesCache = new ConcurrentHashMap<>();

    public MarketData(MarketDataFiles files) throws IOException {
        this.files = files;
        prices = new DateTable(files.prices(), files.options(), date -> true, files.window() + 1);
        priceDates = prices.getDates();
        if (priceDates.size() <= files.window()) {
            throw prices.createError("the price history has " + priceDates.size() + " dates, but a window of "
                    + files.window() + " needs " + (files.window() + 1));
        }
        Path profitsFile = files.scenarioProfits();
        scenarioProfits = profitsFile == null
                ? null
                : new DateTable(profitsFile, files.options(), Set.copyOf(priceDates)::contains, files.window());
        Path modelFile = files.model();
        models = modelFile == null ? Map.of() : InstrumentModel.readModels(modelFile, files.options());
        models.keySet().forEach(symbol -> modelSymbolsIgnoringCase.put(symbol, symbol));
        for (Map.Entry<String, Path> file : files.listFiles().entrySet()) {
            checksums.put(file.getKey(), computeChecksum(file.getValue()));
        }
    }

    /** Returns each scenario's date, in ascending order. A scenario is the change from the previous date of the history. */
    public List<LocalDate> getScenarioDates() {
        return priceDates.subList(1, priceDates.size());
    }

    /** Returns the SHA-256 of each file of {@link MarketDataFiles#listFiles}. */
    public Map<String, String> getChecksums() {
        return Collections.unmodifiableMap(checksums);
    }

    /**
     * Returns the scenarios of {@code instrument}, or throws {@link MissingDataException}.
     *
     * @param allSymbols every instrument's symbol, so that two that differ only in letter case are not confused
     */
    public InstrumentScenarios getScenarios(Instrument instrument, BigDecimal mark, Set<String> allSymbols) {
        DateTable profits = scenarioProfits;
        OptionalInt profitsColumn =
                profits == null ? OptionalInt.empty() : profits.findColumn(instrument.symbol(), allSymbols);
        if (profits != null && profitsColumn.isPresent()) {
            Series changes = changesCache.computeIfAbsent(
                    new SeriesKey(Method.SUPPLIED, profitsColumn.getAsInt()),
                    key -> new Series(profits.getValues(key.columnIndex(), getScenarioDates())));
            return new InstrumentScenarios(Method.SUPPLIED, "", 1, changes);
        }
        InstrumentModel model = findModel(instrument.symbol(), allSymbols);
        if (!model.absolute() && mark.signum() < 0) {
            throw new MissingDataException(
                    "mark " + mark.toPlainString() + " is negative and needs price_change absolute in --model");
        }
        String symbol = model.proxy().isEmpty() ? instrument.symbol() : model.proxy();
        int columnIndex =
                prices.findColumn(symbol, allSymbols).orElseThrow(() -> prices.createError("no column " + symbol));
        Method method = model.absolute() ? Method.ABSOLUTE : Method.RELATIVE;
        BigDecimal factor = model.absolute()
                ? instrument.multiplier()
                : instrument.multiplier().multiply(mark);
        Series changes = changesCache.computeIfAbsent(new SeriesKey(method, columnIndex), this::computePriceChanges);
        return new InstrumentScenarios(method, model.proxy(), factor.doubleValue(), changes);
    }

    /** Throws {@link MissingDataException} if an override names no instrument, since a misspelt one has no effect. */
    public void checkOverriddenSymbols(Set<String> allSymbols) {
        checkSymbolsDefined(files.model(), models.keySet(), allSymbols);
        if (scenarioProfits != null) {
            checkSymbolsDefined(files.scenarioProfits(), scenarioProfits.listSymbols(), allSymbols);
        }
    }

    private static void checkSymbolsDefined(@Nullable Path file, Collection<String> symbols, Set<String> allSymbols) {
        Set<String> undefined = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
        symbols.stream().filter(symbol -> !allSymbols.contains(symbol)).forEach(undefined::add);
        allSymbols.forEach(undefined::remove);
        if (!undefined.isEmpty()) {
            throw new MissingDataException(
                    "symbols in " + file + " name no instrument of the cut", List.copyOf(undefined));
        }
    }

    private InstrumentModel findModel(String symbol, Set<String> allSymbols) {
        String spelling = modelSymbolsIgnoringCase.getOrDefault(symbol, symbol);
        boolean usesOwnSpelling = models.containsKey(symbol) || allSymbols.contains(spelling);
        return models.getOrDefault(usesOwnSpelling ? symbol : spelling, InstrumentModel.DEFAULT);
    }

    private Series computePriceChanges(SeriesKey key) {
        double[] history = prices.getValues(key.columnIndex(), priceDates);
        double[] changes = new double[history.length - 1];
        for (int i = 0; i < changes.length; i++) {
            if (key.method() == Method.ABSOLUTE) {
                changes[i] = history[i + 1] - history[i];
            } else if (history[i] > 0 && history[i + 1] > 0) {
                changes[i] = history[i + 1] / history[i] - 1;
            } else {
                throw prices.createError("the price of " + priceDates.get(history[i] > 0 ? i + 1 : i)
                        + " is not positive and needs price_change absolute in --model");
            }
        }
        return new Series(changes);
    }

    private static String computeChecksum(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CsvException(file + " must be a regular file, because a report states its checksum");
        }
        return FileChecksums.computeSha256(List.of(file));
    }
}
