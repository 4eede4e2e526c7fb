package io.ruthven.cli.risk;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.file.OutputFile;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.risk.report.EndOfDayProfits;
import io.ruthven.risk.report.RiskCalculator;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.RiskSettings;
import io.ruthven.risk.report.ScenarioExporter;
import io.ruthven.risk.scenario.MarketData;
import io.ruthven.risk.scenario.MarketDataFiles;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven risk var}. */
@Command(
        name = "var",
        description = {"Report on one cut file, offline, by historical simulation.", ReportJson.MODEL_NOTE})
final class VarCommand extends BaseCommand {
    @Option(names = "--cut", required = true, paramLabel = "FILE", description = "The cut.")
    private Path cutFile;

    @Mixin
    private RiskOptions riskOptions;

    @Option(
            names = "--eod-cut",
            paramLabel = "FILE",
            description = "The previous end-of-day cut, for the profit since then.")
    private @Nullable Path endOfDayCutFile;

    @Option(names = "--output", paramLabel = "FILE", description = "Write the report as JSON.")
    private @Nullable Path outputFile;

    @Option(names = "--scenarios-output", paramLabel = "FILE", description = "Write the scenario vectors as CSV.")
    private @Nullable Path scenariosFile;

    @Override
    protected ExitStatus runCommand() throws IOException {
        RiskSettings settings = riskOptions.toSettings();
        MarketDataFiles marketDataFiles = riskOptions.toMarketDataFiles();
        RiskReport report =
                RiskCalculator.computeReport(CutFile.readCut(cutFile), new MarketData(marketDataFiles), settings);
        EndOfDayBaseline baseline = readBaseline(report);
        JsonObject json = new ReportJson(report, baseline, null).toJson();
        if (scenariosFile != null) {
            OutputFile.writeFile(scenariosFile, output -> ScenarioExporter.exportScenarios(report, output));
        }
        if (outputFile != null) {
            json.writeFile(outputFile);
        }
        printResult(json, out -> ReportText.printReport(out, report, baseline));
        return ExitStatus.SUCCESS;
    }

    private EndOfDayBaseline readBaseline(RiskReport report) throws IOException {
        long expectedPosition = report.cutHeader().previousEndOfDayPosition();
        if (endOfDayCutFile == null) {
            return expectedPosition == 0
                    ? EndOfDayBaseline.NONE
                    : EndOfDayBaseline.ofUnavailable("pass cut " + expectedPosition + " as --eod-cut");
        }
        Cut cut = CutFile.readCut(endOfDayCutFile);
        if (cut.getPosition() != expectedPosition) {
            throw new UsageException(
                    endOfDayCutFile + " is cut " + cut.getPosition() + ", but the last end of day before " + cutFile
                            + (expectedPosition == 0 ? " does not exist" : " is cut " + expectedPosition));
        }
        return EndOfDayBaseline.of(EndOfDayProfits.valueCut(cut, report.currency()));
    }
}
