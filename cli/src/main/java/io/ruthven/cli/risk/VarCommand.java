package io.ruthven.cli.risk;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.Awaiter;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.Extract;
import io.ruthven.eod.RetiredInstrumentFinder;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.SliceReport;
import io.ruthven.risk.scenario.CutDates;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import io.ruthven.risk.scenario.MissingDataException;
import io.ruthven.risk.scenario.RetiredInstruments;
import io.ruthven.risk.scenario.SplitHistory;
import io.ruthven.risk.scenario.SplitMerger;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven risk var}. */
@Command(
        name = "var",
        description = {"Report on one cut file, by historical simulation.", ReportJson.MODEL_NOTE})
final class VarCommand extends BaseCommand {
    /** Short, because a report does not need the cluster. */
    private static final Duration LATER_SPLITS_TIMEOUT = Duration.ofSeconds(5);

    private static final String LATER_SPLITS_WARNING =
            "ruthven: cannot check the prices against the splits that were booked after the cut: ";

    @Option(names = "--cut", required = true, paramLabel = "FILE", description = "The cut.")
    private Path cutFile;

    @Mixin
    private RiskOptions riskOptions;

    @Option(
            names = {"--eod", "--eod-cut"},
            paramLabel = "DIR",
            description = "The extract of the previous end of day, or its cut file, for the profit since then.")
    private @Nullable Path endOfDayDirectory;

    @Option(
            names = "--splits",
            paramLabel = "FILE",
            description =
                    "All splits of the cut and of the prices, with the columns of 'load splits' and cut_status, which is 'applied' for those that the cut has and 'later' for the others (default: those saved beside the cut, else the cluster's).")
    private @Nullable Path splitsFile;

    @Option(
            names = "--no-splits",
            description = "State that no split precedes a cut that has no list of splits beside it.")
    private boolean hasNoSplits;

    @Option(
            names = "--where",
            paramLabel = "NAME=VALUE",
            description =
                    "Only the rows with this attribute, desk, currency or symbol. Values of one name are alternatives.")
    private List<String> conditions = new ArrayList<>();

    @Option(
            names = "--group-by",
            paramLabel = "NAME",
            description =
                    "Add figures for each value of this attribute, desk, currency or symbol. Several names form one key.")
    private List<String> groupNames = new ArrayList<>();

    @Mixin
    private ClientOptions clientOptions;

    @Option(
            names = "--slices",
            paramLabel = "A-B",
            description = "With --vectors-output, only these slices (default: those of the file).")
    private @Nullable SliceRange slices;

    @Option(
            names = "--vectors-output",
            paramLabel = "FILE",
            description = "Report on some slices, and write what 'risk combine' needs of them.")
    private @Nullable Path vectorsFile;

    @Option(names = "--accounts-output", paramLabel = "FILE", description = "Write each account's figures as CSV.")
    private @Nullable Path accountsFile;

    @Mixin
    private ReportOutputs outputs;

    @Override
    protected ExitStatus runCommand() throws IOException {
        RiskSettings settings = riskOptions.toSettings().withSelection(conditions, groupNames);
        MarketDataFiles marketDataFiles = riskOptions.toMarketDataFiles();
        if (slices != null && vectorsFile == null) {
            throw new UsageException("--slices requires --vectors-output, the file for 'risk combine'");
        }
        try (Cut file = slices == null ? CutFile.readSlices(cutFile) : CutFile.openSlices(cutFile)) {
            return reportCut(selectSlices(file), settings, marketDataFiles);
        }
    }

    private ExitStatus reportCut(Cut cut, RiskSettings settings, MarketDataFiles marketDataFiles) throws IOException {
        SplitMerger merger = new SplitMerger(findSplits(cut));
        addLaterBookings(merger, cut);
        if (splitsFile != null) {
            merger.addFile(SplitHistory.readFile(splitsFile, marketDataFiles.options(), cut));
        }
        SplitHistory splits = merger.toHistory();
        MarketData marketData = new MarketData(marketDataFiles, CutDates.of(cut).findLastPriceDate());
        Function<RetiredInstruments, RiskCalculator> calculators =
                retired -> new RiskCalculator(marketData, settings, retired);
        return vectorsFile == null
                ? reportWholeCut(cut, splits, calculators)
                : reportSlices(cut, splits, calculators, vectorsFile);
    }

    private Cut selectSlices(Cut cut) {
        SliceRange available = cut.getSlices();
        String description = cutFile + " holds only slices " + available + " of " + cut.getSliceCount();
        if (vectorsFile == null && !cut.hasAllSlices()) {
            throw new UsageException("expected a whole cut, but " + description
                    + "; pass --vectors-output, and add the files of all slices with 'risk combine'");
        }
        if (slices != null && !(available.containsSlice(slices.first()) && available.containsSlice(slices.last()))) {
            throw new UsageException("--slices is " + slices + ", but " + description);
        }
        return slices == null ? cut : cut.selectSlices(slices);
    }

    private ExitStatus reportWholeCut(
            Cut cut, SplitHistory splits, Function<RetiredInstruments, RiskCalculator> calculators) throws IOException {
        RiskReport report = computeResult(
                cut,
                calculators.andThen(
                        calculator -> calculator.computeReport(cut, cut.getChecksum(), cut.decodeSources(), splits)));
        EndOfDayBaseline baseline = readBaseline(cut, report);
        JsonObject json = new ReportJson(report, baseline, null).toJson();
        writeFiles(report, baseline, json);
        printResult(json, out -> ReportText.printReport(out, report, baseline));
        return ReportOutputs.printWarnings(report, this::printMessage);
    }

    private ExitStatus reportSlices(
            Cut cut, SplitHistory splits, Function<RetiredInstruments, RiskCalculator> calculators, Path file)
            throws IOException {
        SliceReport sliceReport = computeResult(
                cut,
                calculators.andThen(calculator -> calculator.computeSlices(
                        cut, cut.getChecksum(), cut.decodeSources(), splits, outputs.hasScenariosFile())));
        RiskReport report = sliceReport.report();
        EndOfDayBaseline baseline = readBaseline(cut, report);
        JsonObject json = ReportJson.describeSlices(sliceReport, baseline);
        writeFiles(report, baseline, json);
        VectorFiles.writeFile(file, sliceReport, baseline);
        printResult(json, out -> ReportText.printSlices(out, sliceReport, baseline));
        return ReportOutputs.printWarnings(report, this::printMessage);
    }

    private void writeFiles(RiskReport report, EndOfDayBaseline baseline, JsonObject json) throws IOException {
        if (accountsFile != null) {
            OutputFile.writeFile(accountsFile, output -> AccountsCsv.writeAccounts(report, baseline, output));
        }
        outputs.writeFiles(report, json);
    }

    /** Asks the cluster only if the market data names an instrument that the cut lacks, which may be retired. */
    private <T> T computeResult(Cut cut, Function<RetiredInstruments, T> computation) throws IOException {
        try {
            return computation.apply(RetiredInstruments.NONE);
        } catch (MissingDataException failure) {
            if (clientOptions.hasConfigFile() && cut.getHeader().previousEndOfDayPosition() > 0) {
                try (RuthvenClient client = clientOptions.openClient()) {
                    if (isCutOfCluster(cut, client)) {
                        return computation.apply(new RetiredInstrumentFinder(client));
                    }
                } catch (CompletionException e) {
                    printMessage("ruthven: cannot list the cluster's retired instruments: "
                            + ErrorReporter.describeFailure(e));
                }
            }
            throw failure;
        }
    }

    /** Returns the splits from the file beside the cut, from the cut itself or from the cluster, and never assumes none. */
    private SplitHistory findSplits(Cut cut) throws IOException {
        SplitHistory saved = SplitHistory.readSidecar(cutFile, cut);
        if (saved.isKnown()) {
            return saved;
        }
        if (hasNoSplits || SplitHistory.inferFromCut(cut).isKnown()) {
            return SplitHistory.EMPTY;
        }
        if (clientOptions.hasConfigFile()) {
            try (RuthvenClient client = clientOptions.openClient()) {
                SplitHistory fetched = SplitSidecar.fetchSplits(client, Awaiter.BLOCKING, cut);
                if (isCutOfCluster(cut, client)) {
                    return fetched;
                }
                printMessage("ruthven: " + cutFile + " is not a cut of the configured cluster");
            } catch (CompletionException e) {
                printMessage("ruthven: cannot list the cluster's splits: " + ErrorReporter.describeFailure(e));
            }
        }
        return SplitHistory.UNKNOWN;
    }

    private void addLaterBookings(SplitMerger merger, Cut cut) {
        if (!clientOptions.hasConfigFile()) {
            return;
        }
        try {
            ClusterConfig config = clientOptions.loadConfig();
            try (RuthvenClient client = clientOptions.openClient(
                    config, clientOptions.createSettings(config).withTimeout(LATER_SPLITS_TIMEOUT))) {
                OptionalLong commonPosition = findCommonPosition(cut, client);
                if (commonPosition.isPresent()) {
                    SplitSidecar.fetchLaterSplits(client, commonPosition.getAsLong(), merger);
                    if (merger.lacksMarksDate() && commonPosition.getAsLong() == cut.getPosition()) {
                        merger.setMarksDate(
                                SplitSidecar.fetchMarksDate(client, cut).join());
                    }
                    return;
                }
                printMessage(LATER_SPLITS_WARNING + cutFile + " is not a cut of the configured cluster");
            }
        } catch (RuntimeException e) {
            printMessage(LATER_SPLITS_WARNING + ErrorReporter.describeFailure(e));
        }
    }

    private static boolean isCutOfCluster(Cut cut, RuthvenClient client) {
        return findCommonPosition(cut, client).equals(OptionalLong.of(cut.getPosition()));
    }

    /**
     * Returns the highest position up to which the cluster is known to have the history of {@code cut}. A restored cluster has a
     * new ID, and the cuts of its backup keep the old one.
     */
    private static OptionalLong findCommonPosition(Cut cut, RuthvenClient client) {
        // The client learns the cluster's ID from its first response.
        client.getSummary().join();
        UUID clusterId = cut.getHeader().clusterId();
        return clusterId.equals(client.getClusterId())
                ? OptionalLong.of(cut.getPosition())
                : client.listCuts().join().value().stream()
                        .filter(retained -> retained.clusterId().equals(clusterId))
                        .mapToLong(retained -> Math.min(retained.position(), cut.getPosition()))
                        .max();
    }

    private EndOfDayBaseline readBaseline(Cut cut, RiskReport report) throws IOException {
        if (!report.hasWholeAccounts()) {
            return EndOfDayBaseline.ofUnavailable("the baseline is by account, and --where omits some instruments");
        }
        if (endOfDayDirectory == null) {
            long position = report.cutHeader().previousEndOfDayPosition();
            return position == 0
                    ? EndOfDayBaseline.NONE
                    : EndOfDayBaseline.ofUnavailable("pass the extract of cut " + position + " as --eod");
        }
        Path directory = Files.isRegularFile(endOfDayDirectory)
                ? endOfDayDirectory.toAbsolutePath().resolveSibling("")
                : endOfDayDirectory;
        BaselineTracker tracker;
        long viewPosition;
        try (Cut view = Extract.openTradeDateView(directory)) {
            viewPosition = view.getPosition();
            tracker = new BaselineTracker(
                    view.getSliceCount() == cut.getSliceCount() ? view.selectSlices(cut.getSlices()) : view,
                    Extract.readTradeDate(directory),
                    report.currency(),
                    Extract.listFinalDates(directory));
        }
        if (!tracker.matchesCut(cut, report.currency())) {
            long expectedPosition = report.cutHeader().previousEndOfDayPosition();
            throw new UsageException(
                    endOfDayDirectory + " holds cut " + viewPosition + ", but the last end of day before " + cutFile
                            + (expectedPosition == 0 ? " does not exist" : " is cut " + expectedPosition));
        }
        if (tracker.needsHistory(cut)) {
            if (!clientOptions.hasConfigFile()) {
                return EndOfDayBaseline.ofUnavailable(
                        "back-office bookings follow the end of day; pass --config, so that opening positions can be left out");
            }
            try (RuthvenClient client = clientOptions.openClient()) {
                if (!isCutOfCluster(cut, client)) {
                    return EndOfDayBaseline.ofUnavailable(cutFile + " is not a cut of the configured cluster");
                }
                tracker.addOpenings(client, cut, report.splits());
            } catch (MissingDataException | CompletionException e) {
                return EndOfDayBaseline.ofUnavailable(ErrorReporter.describeFailure(e));
            }
        }
        return tracker.getBaseline();
    }
}
