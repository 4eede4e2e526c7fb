package io.ruthven.cli.eod;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.Location;
import io.ruthven.cli.framework.S3Options;
import io.ruthven.cli.storage.WorkingDirectory;
import io.ruthven.client.RuthvenClient;
import io.ruthven.eod.DirectorySync;
import io.ruthven.eod.EndOfDayJob;
import io.ruthven.eod.EndOfDayRequest;
import io.ruthven.eod.JobContext;
import io.ruthven.eod.Manifest;
import io.ruthven.export.ExportFormat;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.time.LocalDate;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven eod}. */
@Command(
        name = "eod",
        description = "Pin the end-of-day cut, write its extract, then archive and close the earlier trade dates.")
public final class EndOfDayCommand extends ClientCommand {
    @Option(
            names = "--trade-date",
            required = true,
            paramLabel = "D",
            description = "The trade date, YYYY-MM-DD. It stays open; the dates before it are closed.")
    private LocalDate tradeDate;

    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "A directory or an S3 URL, which receives the files.")
    private Location output;

    @Option(
            names = "--marks-version",
            paramLabel = "NAME",
            description = "Default: the latest version, if any; with --restate, that of the earlier revision.")
    private String marksVersion = "";

    @Option(names = "--restate", description = "Pin a new revision of this date's cut. Earlier revisions are kept.")
    private boolean restate;

    @Option(
            names = "--confirm",
            description =
                    "Accept a date without fills, and close every earlier date, even one that a source has not finished.")
    private boolean confirmed;

    @Option(
            names = "--finished-sources",
            paramLabel = "SOURCE",
            split = ",",
            description = "These sources, defined or not, have no unsent fills of earlier dates.")
    private Set<Integer> finishedSources = new HashSet<>();

    @Option(names = "--keep-expired", description = "Do not retire expired instruments.")
    private boolean keepExpired;

    @Option(
            names = "--retire-flat-rows",
            description = "Also retire the flat rows of live instruments, as at a year's end.")
    private boolean retireFlatRows;

    @Option(
            names = "--slices",
            arity = "0..1",
            fallbackValue = "0-255",
            paramLabel = "A-B",
            description = {
                "Write one CSV and Parquet file per slice. With a range, only pin the cut and write those,",
                "so that several processes can divide the slices; then run eod once without it."
            })
    private @Nullable SliceRange slices;

    @Option(
            names = "--formats",
            paramLabel = "csv|parquet",
            split = ",",
            description = "The formats of the exports (default: both).")
    private Set<ExportFormat> formats = EnumSet.allOf(ExportFormat.class);

    @Mixin
    private S3Options s3Options;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException {
        Manifest manifest = WorkingDirectory.runJob(
                output, s3Options, getTimeout(), this::printMessage, directory -> runJob(client, directory));
        printResult(convertObject(manifest.toMap()));
        return ExitStatus.SUCCESS;
    }

    private Manifest runJob(RuthvenClient client, WorkingDirectory directory) throws IOException {
        directory.downloadFiles();
        Map<EndOfDayRequest.Option, Boolean> flags = Map.of(
                EndOfDayRequest.Option.RESTATE,
                restate,
                EndOfDayRequest.Option.CONFIRM,
                confirmed,
                EndOfDayRequest.Option.KEEP_EXPIRED,
                keepExpired,
                EndOfDayRequest.Option.RETIRE_FLAT_ROWS,
                retireFlatRows);
        EndOfDayRequest request = new EndOfDayRequest(
                tradeDate,
                directory.getPath(),
                marksVersion,
                flags.keySet().stream().filter(flags::get).collect(Collectors.toSet()),
                finishedSources,
                slices,
                formats);
        JobContext context = JobContext.of(
                client,
                unit -> startProgress(unit)::reportCount,
                warning -> printMessage("ruthven: " + directory.translateMessage(warning)));
        return new EndOfDayJob(context, request, () -> directory.uploadChanges(DirectorySync.MANIFEST_NAMES)).run();
    }

    private static JsonObject convertObject(Map<?, ?> fields) {
        JsonObject json = new JsonObject();
        fields.forEach((name, value) -> json.put(name.toString(), convertValue(value)));
        return json;
    }

    private static @Nullable Object convertValue(@Nullable Object value) {
        if (value instanceof List<?> elements) {
            return elements.stream().map(EndOfDayCommand::convertValue).toList();
        }
        return value instanceof Map<?, ?> fields ? convertObject(fields) : value;
    }
}
