package io.ruthven.risk.scenario;

import io.ruthven.csv.CsvException;
import io.ruthven.protocol.FileChecksums;
import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import io.ruthven.risk.scenario.InstrumentScenarios.Series;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The contents of the {@link MarketDataFiles}, which any number of reports may share. Thread-safe. */
public final class MarketData {
    /** Leaves room for the weekends and holidays of a history that has a row for every calendar day. */
    private static final int ROWS_PER_SCENARIO = 2;

    private static final int SPARE_ROW_COUNT = 30;

    /** Identifies a series of changes for given scenario dates. */
    record SeriesKey(Method method, int columnIndex, InstrumentModel model, SplitHistory splits) {}

    final MarketDataFiles files;
    final DateTable prices;
    final @Nullable DateTable scenarioProfits;
    final InstrumentModel.Table models;

    private final Map<String, String> checksums = new LinkedHashMap<>();
    private final ScenarioDates unfilteredDates;
    private ScenarioDates cachedDates;
    private Map<SeriesKey, Series> cachedSeries = new ConcurrentHashMap<>();

    public MarketData(MarketDataFiles files) throws IOException {
        this.files = files;
        int maxDateCount = files.window() * ROWS_PER_SCENARIO + SPARE_ROW_COUNT;
        prices = new DateTable(files.prices(), files.options(), date -> true, maxDateCount);
        List<LocalDate> dates = prices.getDates();
        if (dates.size() <= files.window()) {
            throw prices.createError("the price history has " + dates.size() + " dates, but a window of "
                    + files.window() + " needs " + (files.window() + 1));
        }
        unfilteredDates = ScenarioDates.selectSteps(dates, files.window());
        cachedDates = unfilteredDates;
        if (cachedDates.getScenarioCount() < files.window()) {
            throw new MissingDataException(
                    files.prices() + " has " + cachedDates.getScenarioCount() + " daily changes for a window of "
                            + files.window() + ", because of these gaps",
                    ScenarioDates.describeGaps(dates));
        }
        Path profitsFile = files.scenarioProfits();
        scenarioProfits = profitsFile == null
                ? null
                : new DateTable(profitsFile, files.options(), Set.copyOf(dates)::contains, maxDateCount);
        Path modelFile = files.model();
        models = modelFile == null
                ? InstrumentModel.Table.EMPTY
                : InstrumentModel.readModels(modelFile, files.options());
        for (Map.Entry<String, Path> file : files.listFiles().entrySet()) {
            checksums.put(file.getKey(), computeChecksum(file.getValue()));
        }
    }

    /** Returns the SHA-256 of each file of {@link MarketDataFiles#listFiles}. */
    public Map<String, String> getChecksums() {
        return Collections.unmodifiableMap(checksums);
    }

    /**
     * Skips the holidays: rows without a value in any of {@code heldColumns}. If too few rows remain, the histories are
     * too short rather than closed, and no row is skipped, so that each instrument reports its first missing price.
     */
    ScenarioDates selectDates(int[] heldColumns) {
        List<LocalDate> tradingDates = prices.getDates().stream()
                .filter(date -> Arrays.stream(heldColumns).anyMatch(column -> prices.hasValue(column, date)))
                .toList();
        ScenarioDates dates = ScenarioDates.selectSteps(tradingDates, files.window());
        return dates.getScenarioCount() == files.window() ? dates : unfilteredDates;
    }

    /** Consecutive cuts almost always have the same holidays, so only the series of the latest dates are kept. */
    synchronized Map<SeriesKey, Series> getSeriesCache(ScenarioDates dates) {
        if (!dates.equals(cachedDates)) {
            cachedDates = dates;
            cachedSeries = new ConcurrentHashMap<>();
        }
        return cachedSeries;
    }

    private static String computeChecksum(Path file) throws IOException {
        if (!Files.isRegularFile(file)) {
            throw new CsvException(file + " must be a regular file, because a report states its checksum");
        }
        return FileChecksums.computeSha256(List.of(file));
    }
}
