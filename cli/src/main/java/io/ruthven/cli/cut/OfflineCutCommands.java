package io.ruthven.cli.cut;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.client.file.OutputFile;
import io.ruthven.export.CsvExporter;
import io.ruthven.export.ParquetExporter;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cut} that read one cut file. */
final class OfflineCutCommands {
    private OfflineCutCommands() {}

    @Command(name = "verify", description = "Check every byte of a cut file against its checksums.")
    static final class Verify extends BaseCommand {
        @Parameters(paramLabel = "FILE", description = "The cut file.")
        private Path cutFile;

        @Override
        protected ExitStatus runCommand() throws IOException {
            printResult(CutCommand.describeCut(CutFile.readCut(cutFile)));
            return ExitStatus.SUCCESS;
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

        @Override
        protected ExitStatus runCommand() throws IOException {
            Cut cut = CutFile.readCut(cutFile);

            OutputFile.writeFile(outputFile, output -> {
                switch (format) {
                    case CSV -> CsvExporter.exportCut(cut, output);
                    case PARQUET -> ParquetExporter.exportCut(cut, output);
                }
            });
            printResult(CutCommand.describeCut(cut).put("output", outputFile));
            return ExitStatus.SUCCESS;
        }
    }
}
