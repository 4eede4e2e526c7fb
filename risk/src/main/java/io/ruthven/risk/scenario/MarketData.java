package io.ruthven.risk.scenario;

import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The contents of the {@link MarketDataFiles}, which any number of reports may share. Thread-safe. */
public final class MarketData {
    /** Leaves room for the weekends and holidays of a history that has a row for every calendar day. */
    private static final int ROWS_PER_SCENARIO = 2;

    private static final int SPARE_ROW_COUNT = 30;

    /**
     * Identifies a series of changes for given scenario dates.
     *
     * @param possibleSplits those of retired instruments whose column is unknown, and may be this one
     */
    record SeriesKey(
            Method method, int columnIndex, InstrumentModel model, SplitHistory splits, SplitHistory possibleSplits) {}

    final MarketDataFiles files;
    final DateTable prices;
    final @Nullable DateTable scenarioProfits;
    final InstrumentModel.Table models;

    private final Map<String, String> checksums = new LinkedHashMap<>();

    private ScenarioDates cachedDates;
    private Map<SeriesKey, Series> cachedSeries = new ConcurrentHashMap<>();

    public MarketData(MarketDataFiles files) throws IOException {
        this(files, LocalDate.MAX);
    }

    /** Reads no price after {@code lastDate}, so that the window of an old cut is within the retained rows. */
    public MarketData(MarketDataFiles files, LocalDate lastDate) throws IOException {
        this.files = files;
        int maxDateCount = files.window() * ROWS_PER_SCENARIO + SPARE_ROW_COUNT;
        prices = readFile(
                "prices",
                files.prices(),
                file -> new DateTable(file, files.options(), date -> !date.isAfter(lastDate), maxDateCount));
        cachedDates = selectAllDates(lastDate);
        Path modelFile = files.model();
        models = modelFile == null
                ? InstrumentModel.Table.EMPTY
                : readFile("model", modelFile, file -> InstrumentModel.readModels(file, files.options()));
        Path profitsFile = files.scenarioProfits();
        Set<LocalDate> dates = Set.copyOf(prices.getDates());
        scenarioProfits = profitsFile == null
                ? null
                : readFile(
                        "scenario_profits",
                        profitsFile,
                        file -> new DateTable(file, files.options(), dates::contains, maxDateCount));
    }

    /** Returns the SHA-256 of each file of {@link MarketDataFiles#listFiles}. */
    public Map<String, String> getChecksums() {
        return Collections.unmodifiableMap(checksums);
    }

    /**
     * Skips the holidays: rows without a value in any of {@code heldColumns}. If too few rows remain, the histories are
     * too short rather than closed, and no row is skipped, so that each instrument reports its first missing price.
     */
    ScenarioDates selectDates(int[] heldColumns, LocalDate lastDate) {
        List<LocalDate> tradingDates = listDates(lastDate).stream()
                .filter(date -> Arrays.stream(heldColumns).anyMatch(column -> prices.hasValue(column, date)))
                .toList();
        ScenarioDates dates = ScenarioDates.selectSteps(tradingDates, files.window());
        return dates.getScenarioCount() == files.window() ? dates : selectAllDates(lastDate);
    }

    /** Consecutive cuts almost always have the same holidays, so only the series of the latest dates are kept. */
    synchronized Map<SeriesKey, Series> getSeriesCache(ScenarioDates dates) {
        if (!dates.equals(cachedDates)) {
            cachedDates = dates;
            cachedSeries = new ConcurrentHashMap<>();
        }
        return cachedSeries;
    }

    private ScenarioDates selectAllDates(LocalDate lastDate) {
        List<LocalDate> dates = listDates(lastDate);
        if (dates.size() <= files.window()) {
            throw prices.createError("the price history has " + dates.size() + " dates, but a window of "
                    + files.window() + " needs " + (files.window() + 1)
                    + (lastDate.equals(LocalDate.MAX)
                            ? ""
                            : "; rows after the cut's date " + lastDate + " do not count"));
        }
        ScenarioDates steps = ScenarioDates.selectSteps(dates, files.window());
        if (steps.getScenarioCount() < files.window()) {
            throw new MissingDataException(
                    files.prices() + " has " + steps.getScenarioCount() + " daily changes for a window of "
                            + files.window() + ", because of these gaps",
                    ScenarioDates.describeGaps(dates));
        }
        return steps;
    }

    private List<LocalDate> listDates(LocalDate lastDate) {
        return prices.getDates().stream()
                .filter(date -> !date.isAfter(lastDate))
                .toList();
    }

    private <T> T readFile(String role, Path path, Function<FileSnapshot, T> parser) throws IOException {
        try (FileSnapshot snapshot = FileSnapshot.copyFile(path)) {
            checksums.put(role, snapshot.computeChecksum());
            return parser.apply(snapshot);
        }
    }
}
