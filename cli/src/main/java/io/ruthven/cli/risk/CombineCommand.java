package io.ruthven.cli.risk;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.risk.partial.CombinedReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code ruthven risk combine}. */
@Command(name = "combine", description = "Add the risk vectors of all slices of one cut, for the desks and the firm.")
final class CombineCommand extends BaseCommand {
    @Parameters(
            arity = "1..*",
            paramLabel = "PATH",
            description = "A file of 'risk var --vectors-output', or a directory of such files named *.risk.")
    private List<Path> paths = new ArrayList<>();

    @Mixin
    private ReportOutputs outputs;

    @Override
    protected ExitStatus runCommand() throws IOException {
        List<Path> files = VectorFiles.listFiles(paths);
        if (files.isEmpty()) {
            throw new UsageException("no file named *" + VectorFiles.EXTENSION + " is in " + paths);
        }
        CombinedReport combined = VectorFiles.combineFiles(files);
        JsonObject json = ReportJson.describeCombined(combined);
        outputs.writeFiles(combined.report(), json);
        printResult(json, out -> ReportText.printReport(out, combined.report(), EndOfDayBaseline.ofCombined(combined)));
        return ReportOutputs.printWarnings(combined.report(), this::printMessage);
    }
}
