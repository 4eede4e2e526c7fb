package io.ruthven.cli.cut;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.file.OutputFile;
import io.ruthven.export.ExportFormat;
import io.ruthven.export.Exporter;
import io.ruthven.export.ParallelTasks;
import io.ruthven.export.Parallelism;
import io.ruthven.export.RowGroups;
import io.ruthven.export.RowSource;
import io.ruthven.export.Spool;
import io.ruthven.export.Valuation;
import io.ruthven.protocol.MalformedDataException;
import io.ruthven.protocol.command.Attributes;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutFile;
import io.ruthven.protocol.cut.RowSelection;
import io.ruthven.protocol.cut.SliceCoverage;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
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
            try (Cut cut = cutFiles.size() > 1 ? null : CutCommand.openCut(cutFiles.get(0), slices)) {
                printResult(cut == null ? verifyCoverage() : CutCommand.describeCut(cut));
            }
            return ExitStatus.SUCCESS;
        }

        private JsonObject verifyCoverage() throws IOException {
            SliceCoverage coverage = new SliceCoverage();
            JsonObject description = new JsonObject();
            for (Path file : cutFiles) {
                try (Cut cut = CutFile.openSlices(file)) {
                    coverage.addCut(cut);
                    description = CutCommand.describeCut(cut, SliceRange.ofAll(cut.getSliceCount()));
                } catch (IllegalArgumentException e) {
                    throw new MalformedDataException(file + ": " + e.getMessage());
                }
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
        private static final Pattern UNSAFE_CHARACTER = Pattern.compile("[\\p{ASCII}&&[^\\w.-]]");

        @Parameters(paramLabel = "FILE", description = "The cut file.")
        private Path cutFile;

        @Option(names = "--format", required = true, paramLabel = "csv|parquet", description = "The output format.")
        private ExportFormat format;

        @Option(
                names = "--output",
                required = true,
                paramLabel = "FILE",
                description = "The file to write or, with --split-by, the directory.")
        private Path outputFile;

        @Option(names = "--slices", paramLabel = "A-B", description = "Write only the rows of these slices.")
        private @Nullable SliceRange slices;

        @Option(
                names = "--where",
                paramLabel = "NAME=VALUE",
                description =
                        "Only the rows with this attribute, desk, currency or symbol. Values of one name are alternatives.")
        private List<String> conditions = new ArrayList<>();

        @Option(
                names = "--split-by",
                paramLabel = "NAME",
                description = "Write one file for each value of this attribute, desk, currency or symbol, in one pass.")
        private @Nullable String dimensionName;

        @Override
        protected ExitStatus runCommand() throws IOException {
            try (Cut cut = CutCommand.openCut(cutFile, slices)) {
                RowSelection selection = RowSelection.evaluateConditions(cut, conditions);
                Exporter exporter = format.createExporter(new Valuation(cut), dimensionName != null);
                JsonObject result = CutCommand.describeCut(cut).put("output", outputFile);
                if (dimensionName == null) {
                    OutputFile.writeFile(
                            outputFile, output -> exporter.writeFile(RowSource.of(cut, selection), output));
                } else {
                    result.put("files", writeGroups(cut, selection, Attributes.normalizeName(dimensionName), exporter));
                }
                printResult(result);
            }
            return ExitStatus.SUCCESS;
        }

        private List<JsonObject> writeGroups(Cut cut, RowSelection selection, String name, Exporter exporter)
                throws IOException {
            Path directory = OutputFile.createDirectories(outputFile);
            try (RowGroups groups = RowGroups.groupRows(cut, selection, name, new Spool(directory))) {
                Map<Path, RowGroups.Group> groupsByFile = new HashMap<>();
                List<JsonObject> descriptions = new ArrayList<>();
                groups.getGroups().forEach((value, group) -> {
                    Path file = directory.resolve(name + "=" + escapeValue(value) + format.getExtension());
                    groupsByFile.put(file, group);
                    descriptions.add(new JsonObject()
                            .put("value", value)
                            .put("row_count", group.getRowCount())
                            .put("file", file));
                });
                try (DirectoryStream<Path> files =
                        Files.newDirectoryStream(directory, name + "=*" + format.getExtension())) {
                    for (Path file : files) {
                        if (!groupsByFile.containsKey(file)) {
                            throw new UsageException(file
                                    + " has a value without rows in this export; delete it, or use another directory");
                        }
                    }
                }
                Parallelism parallelism = Parallelism.ofFiles(groupsByFile.size(), cut, 1);
                ParallelTasks.processAll(
                        groupsByFile.entrySet(),
                        parallelism.threadCount(),
                        entry -> OutputFile.writeFile(
                                entry.getKey(),
                                output -> exporter.writeFile(entry.getValue(), parallelism.encoderCount(), output)));
                return descriptions;
            }
        }

        /** Percent-encodes the ASCII characters that a path or a shell would interpret. */
        private static String escapeValue(String value) {
            return UNSAFE_CHARACTER
                    .matcher(value)
                    .replaceAll(match -> "%%%02X".formatted((int) match.group().charAt(0)));
        }
    }
}
