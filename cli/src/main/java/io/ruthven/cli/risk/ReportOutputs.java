package io.ruthven.cli.risk;

import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.client.file.OutputFile;
import io.ruthven.risk.report.MissingInput;
import io.ruthven.risk.report.RiskReport;
import io.ruthven.risk.report.ScenarioExporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The output files that {@code risk var} and {@code risk combine} share; a picocli mixin. */
final class ReportOutputs {
    @Option(names = "--output", paramLabel = "FILE", description = "Write the report as JSON.")
    private @Nullable Path outputFile;

    @Option(names = "--scenarios-output", paramLabel = "FILE", description = "Write the scenario vectors as CSV.")
    private @Nullable Path scenariosFile;

    boolean hasScenariosFile() {
        return scenariosFile != null;
    }

    void writeFiles(RiskReport report, JsonObject json) throws IOException {
        if (scenariosFile != null) {
            OutputFile.writeFile(scenariosFile, output -> ScenarioExporter.exportScenarios(report, output));
        }
        if (outputFile != null) {
            json.writeFile(outputFile);
        }
    }

    /** Prints what is stale or missing, and returns the command's status. */
    static ExitStatus printWarnings(RiskReport report, Consumer<String> printer) {
        ReportText.describeStaleInputs(report).forEach(warning -> printer.accept("ruthven: " + warning));
        if (!report.isComplete()) {
            printer.accept(
                    "ruthven: the report is incomplete: " + MissingInput.summarizeInputs(report.missingInputs()));
        }
        return ExitStatus.fromSuccess(report.isComplete());
    }
}
