package io.ruthven.cli.cut;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.Awaiter;
import io.ruthven.client.CutLister;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.cut.CutBatches;
import io.ruthven.client.cut.CutClient;
import io.ruthven.client.file.OutputFile;
import io.ruthven.eod.SplitSidecar;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.CreateCut;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.EndOfDay;
import io.ruthven.protocol.command.ReleaseCut;
import io.ruthven.protocol.command.SetRetention;
import io.ruthven.protocol.cut.Cut;
import io.ruthven.protocol.cut.CutRoot;
import io.ruthven.protocol.slice.SliceRange;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.OffsetDateTime;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code cut} that connect to a cluster. */
final class OnlineCutCommands {
    private OnlineCutCommands() {}

    abstract static class DownloadCommand extends ClientCommand {
        @Option(names = "--output", required = true, paramLabel = "FILE", description = "The cut file to write.")
        private Path outputFile;

        @Option(names = "--slices", paramLabel = "A-B", description = "Download only these slices, counted from 0.")
        @Nullable
        SliceRange slices;

        /** {@code firstBatch} is null for all slices. The result may have further ones. */
        abstract CompletableFuture<Cut> requestCut(CutClient cuts, @Nullable SliceRange firstBatch);

        /** The file is opened first, so that an unwritable path creates no cut. */
        @Override
        protected final ExitStatus runWithClient(RuthvenClient client) throws IOException {
            // The whole cut of a sharded cluster need not fit in memory.
            SliceRange firstBatch =
                    slices == null && !client.getConfig().getShards().isEmpty() ? new SliceRange(0, 0) : slices;
            try (OutputFile file = new OutputFile(outputFile);
                    CutClient cuts = new CutClient(client);
                    Cut cut = requestCut(cuts, firstBatch).join()) {
                SliceRange fileSlices = slices == null ? SliceRange.ofAll(cut.getSliceCount()) : cut.getSlices();
                try (OutputStream output = file.openStream()) {
                    new CutBatches(CutBatches.Downloader.of(cuts), Awaiter.BLOCKING).writeFile(cut, fileSlices, output);
                }
                SplitSidecar.saveSplits(client, cut, outputFile);
                file.commit();
                printResult(CutCommand.describeCut(cut, fileSlices));
                return ExitStatus.SUCCESS;
            }
        }
    }

    @Command(name = "create", description = "Take a cut of all positions, download it and verify it.")
    static final class Create extends DownloadCommand {
        @Option(
                names = "--request-id",
                paramLabel = "X",
                description = "A retry with the same ID returns the same cut (default: random).")
        private @Nullable String requestId;

        @Option(
                names = "--marks-version",
                paramLabel = "NAME",
                description = "Default: the version with the latest as-of time, if any.")
        private String marksVersion = "";

        @Option(names = "--at-position", paramLabel = "N", description = "Take the cut at this earlier log position.")
        private @Nullable Long position;

        @Option(
                names = "--at-time",
                paramLabel = "TIME",
                description = "Take it at this earlier time, such as 2026-03-02T10:15:00-05:00.")
        private @Nullable OffsetDateTime time;

        @Option(
                names = "--cut-format",
                paramLabel = "1|2",
                description = "Default: 2. Format 1 has no attributes, and needs an unsharded cluster.")
        private @Nullable Integer formatVersion;

        @Override
        CompletableFuture<Cut> requestCut(CutClient cuts, @Nullable SliceRange firstBatch) {
            if (Collections.frequency(List.of(position != null, time != null, !marksVersion.isEmpty()), true) > 1) {
                throw new UsageException(
                        "--at-position, --at-time and --marks-version exclude each other; a past cut has the marks of its position");
            }
            checkFormatOptions();
            String id = requestId == null ? UUID.randomUUID().toString() : requestId;
            if (time != null || position != null) {
                boolean prefersFormat2 = formatVersion == null || formatVersion == CutRoot.FORMAT_VERSION;
                return (time != null
                                ? cuts.createCutAt(id, time.toInstant(), prefersFormat2)
                                : cuts.createCutAt(id, Objects.requireNonNull(position), prefersFormat2))
                        .thenApply(this::requireStatedFormat);
            }
            if (firstBatch != null && (formatVersion == null || formatVersion == CutRoot.FORMAT_VERSION)) {
                return cuts.createCut(id, marksVersion, firstBatch);
            }
            return formatVersion == null
                    ? cuts.createCut(id, marksVersion)
                    : cuts.createCut(id, marksVersion, formatVersion);
        }

        private Cut requireStatedFormat(Cut cut) {
            if (formatVersion == null || formatVersion == cut.getFormatVersion()) {
                return cut;
            }
            try (cut) {
                throw new CommandFailedException("position " + cut.getPosition() + " has only format "
                        + cut.getFormatVersion() + "; omit --cut-format");
            }
        }

        private void checkFormatOptions() {
            if (formatVersion != null
                    && formatVersion != CreateCut.FORMAT_VERSION
                    && formatVersion != CutRoot.FORMAT_VERSION) {
                throw new UsageException("--cut-format " + formatVersion + " must be 1 or 2");
            }
            if (slices != null && formatVersion != null && formatVersion != CutRoot.FORMAT_VERSION) {
                throw new UsageException("--slices needs --cut-format 2, because format 1 has no slices");
            }
            if ((position != null || time != null) && slices != null) {
                throw new UsageException(
                        "--slices is not supported with --at-position or --at-time; a past cut has one slice");
            }
        }
    }

    @Command(name = "get", description = "Download and verify a retained cut.")
    static final class Get extends DownloadCommand {
        @Parameters(paramLabel = "N", description = "The log position of the cut.")
        private long position;

        @Override
        CompletableFuture<Cut> requestCut(CutClient cuts, @Nullable SliceRange firstBatch) {
            return firstBatch == null ? cuts.getCut(position) : cuts.getCut(position, firstBatch);
        }
    }

    @Command(name = "list", description = "List the retained cuts.")
    static final class ListCuts extends ClientCommand {
        @Option(names = "--max-position", paramLabel = "N", description = "Omit the cuts after this position.")
        private long maxPosition = Long.MAX_VALUE;

        @Option(names = "--limit", paramLabel = "COUNT", description = "List only the newest COUNT cuts.")
        private long limit = Long.MAX_VALUE;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            if (limit < 1) {
                throw new UsageException("--limit " + limit + " must be positive");
            }
            List<CutInfo> cuts = new CutLister(client)
                    .streamCuts(maxPosition, true)
                    .limit(limit)
                    .sorted(Comparator.comparingLong(CutInfo::position))
                    .toList();
            Iterable<JsonObject> rows =
                    () -> cuts.stream().map(ListCuts::describeCut).iterator();
            printResult(new JsonObject().put("cuts", rows));
            return ExitStatus.SUCCESS;
        }

        private static JsonObject describeCut(CutInfo cut) {
            EndOfDay endOfDay = cut.endOfDay();
            return new JsonObject()
                    .put("position", cut.position())
                    .put("timestamp", EpochMicros.toInstant(cut.timestampMicros()))
                    .put("row_count", cut.isConfirmed() ? cut.rowCount() : null)
                    .put("marks_version", cut.marksVersion().isEmpty() ? null : cut.marksVersion())
                    .put("end_of_day", endOfDay == null ? null : endOfDay.tradeDate())
                    .put("request_id", cut.requestId())
                    .put("checksum", cut.isConfirmed() ? cut.checksum() : null);
        }
    }

    @Command(name = "release", description = "Stop retaining a cut, even a pinned one. This cannot be undone.")
    static final class Release extends ClientCommand {
        @Parameters(paramLabel = "N", description = "The log position of the cut.")
        private long position;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            return printCommandResult(
                    new JsonObject().put("cut_position", position),
                    client.submit(new ReleaseCut(position)).join());
        }
    }

    @Command(
            name = "retention",
            description = "Show or set the age at which unpinned cuts are released and archived history is deleted.")
    static final class Retention extends ClientCommand {
        @Parameters(arity = "0..1", paramLabel = "DURATION", description = "Such as 7d; 0 keeps everything.")
        private @Nullable Duration period;

        @Override
        protected ExitStatus runWithClient(RuthvenClient client) {
            if (period != null) {
                if (period.toNanosPart() != 0) {
                    throw new UsageException("the retention period must be a whole number of seconds");
                }
                return printCommandResult(
                        new JsonObject().put("retention_seconds", period.toSeconds()),
                        client.submit(new SetRetention(period.toSeconds())).join());
            }
            printResult(new JsonObject()
                    .put("retention_seconds", client.getSummary().join().value().retentionSeconds()));
            return ExitStatus.SUCCESS;
        }
    }
}
