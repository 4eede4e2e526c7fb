package io.ruthven.cli.cut;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.file.OutputFile;
import io.ruthven.export.CsvExporter;
import io.ruthven.export.ParquetExporter;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.cut.SliceCoverage;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cut} that read cut files. */
final class OfflineCutCommands {
    private OfflineCutCommands() {}

    @Command(name = "verify", description = "Check every byte of a cut file against its checksums.")
    static final class Verify extends BaseCommand {
        @Parameters(
                arity = "1..*",
                paramLabel = "FILE",
                description = "The cut file, or several that must together hold each slice of one cut once.")
        private List<Path> cutFiles;

        @Option(
                names = "--slices",
                paramLabel = "A-B",
                description = "Require these slices in one file, instead of all.")
        private @Nullable SliceRange slices;

        @Override
        protected ExitStatus runCommand() throws IOException {
            if (cutFiles.size() > 1 && slices != null) {
                throw new UsageException("--slices takes one file, found " + cutFiles.size());
            }
            printResult(
                    cutFiles.size() > 1
                            ? verifyCoverage()
                            : CutCommand.describeCut(CutCommand.readCut(cutFiles.get(0), slices)));
            return ExitStatus.SUCCESS;
        }

        /** Holds one file in memory at a time. */
        private JsonObject verifyCoverage() throws IOException {
            SliceCoverage coverage = new SliceCoverage();
            JsonObject description = new JsonObject();
            for (Path file : cutFiles) {
                Cut cut = CutFile.readSlices(file);
                try {
                    coverage.addCut(cut);
                } catch (IllegalArgumentException e) {
                    throw new MalformedDataException(file + ": " + e.getMessage());
                }
                description = CutCommand.describeCut(cut, SliceRange.ofAll(cut.getSliceCount()));
            }
            try {
                coverage.requireComplete();
            } catch (IllegalStateException e) {
                throw new MalformedDataException(String.valueOf(e.getMessage()));
            }
            return description;
        }
    }

    @Command(name = "export", description = "Write the rows of a cut file, valued at its marks, as CSV or Parquet.")
    static final class Export extends BaseCommand {
        enum Format {
            CSV,
            PARQUET
        }

        @Parameters(paramLabel = "FILE", description = "The cut file.")
        private Path cutFile;

        @Option(names = "--format", required = true, paramLabel = "csv|parquet", description = "The output format.")
        private Format format;

        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The file to write.")
        private Path outputFile;

        @Option(names = "--slices", paramLabel = "A-B", description = "Write only the rows of these slices.")
        private @Nullable SliceRange slices;

        @Option(
                names = "--where",
                paramLabel = "NAME=VALUE",
                description =
                        "Only the rows with this attribute, desk, currency or symbol. Values of one name are alternatives.")
        private List<String> conditions = new ArrayList<>();

        @Override
        protected ExitStatus runCommand() throws IOException {
            Cut cut = CutCommand.readCut(cutFile, slices);
            RowSelection selection = RowSelection.evaluateConditions(cut, conditions);
            OutputFile.writeFile(outputFile, output -> {
                switch (format) {
                    case CSV -> CsvExporter.exportRows(cut, cut, selection, output);
                    case PARQUET -> ParquetExporter.exportRows(cut, cut, selection, output);
                }
            });
            printResult(CutCommand.describeCut(cut).put("output", outputFile));
            return ExitStatus.SUCCESS;
        }
    }
}
