package io.ruthven.risk.scenario;

import io.ruthven.risk.scenario.InstrumentScenarios.Method;
import java.io.IOException;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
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
                file -> DateTable.readTable(file, files.options(), date -> !date.isAfter(lastDate), maxDateCount));
        requireWindow(lastDate);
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
                        file -> DateTable.readTable(file, files.options(), dates::contains, maxDateCount));
    }

    /** Returns the SHA-256 of each file of {@link MarketDataFiles#listFiles}. */
    public Map<String, String> getChecksums() {
        return Collections.unmodifiableMap(checksums);
    }

    /** Returns, by the name of its option, each parameter that decides what the files mean. */
    public Map<String, String> describeParameters() {
        LocalDate adjusted = files.adjustedThrough();
        return Map.of(
                "--adjusted-through",
                MarketDataFiles.UNADJUSTED.equals(adjusted)
                        ? "none"
                        : MarketDataFiles.LAST_ROW.equals(adjusted) ? "last-row" : Objects.toString(adjusted, ""),
                "--decimal-separator",
                Objects.toString(files.options().decimalSeparator(), ""),
                "--date-order",
                Objects.toString(files.options().dateOrder(), ""),
                "--mapping",
                files.options().mapping().rules().toString());
    }

    /** Throws {@link MissingDataException} if the rows up to {@code lastDate} yield fewer scenarios than the window. */
    ScenarioCalendar createCalendar(int[] heldColumns, LocalDate lastDate) {
        requireWindow(lastDate);
        List<LocalDate> dates = listDates(lastDate);
        Set<LocalDate> holidays = dates.stream()
                .filter(date -> Arrays.stream(heldColumns).noneMatch(column -> prices.hasValue(column, date)))
                .collect(Collectors.toSet());
        return new ScenarioCalendar(dates, holidays, files.window());
    }

    private void requireWindow(LocalDate lastDate) {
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
