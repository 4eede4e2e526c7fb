package io.ruthven.cli.backup;

import io.ruthven.cli.backup.BackupManifest.LastFill;
import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.CommandFailedException;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.client.history.HistoryClient;
import io.ruthven.client.transport.Dialer;
import io.ruthven.protocol.EpochMicros;
import io.ruthven.protocol.command.Booking;
import io.ruthven.protocol.command.Checkpoint;
import io.ruthven.protocol.command.Result;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.history.HistoryEntry;
import io.ruthven.protocol.history.HistoryFilter;
import io.ruthven.server.store.Backup;
import io.ruthven.server.store.FileSource;
import io.ruthven.server.store.RemoteFileSource;
import io.ruthven.storage.file.DataDirectory;
import io.ruthven.storage.file.DiskDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code ruthven backup}. */
@Command(
        name = "backup",
        description = "Copy a running cluster's positions, fill history and retained cuts, and verify the copy.")
public final class BackupCommand extends ClientCommand {
    @Option(
            names = "--output-directory",
            required = true,
            paramLabel = "DIR",
            description = "A new directory, or that of an interrupted backup.")
    private Path outputDirectory;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException, InterruptedException {
        if (Files.exists(outputDirectory.resolve(BackupManifest.FILE_NAME))
                || Files.exists(outputDirectory.resolve("log"))) {
            throw new UsageException("--output-directory " + outputDirectory + " already holds a backup or a replica");
        }
        Result checkpoint = client.submit(new Checkpoint()).join();
        if (!checkpoint.isSuccess()) {
            return printCommandResult(new JsonObject(), checkpoint);
        }
        UUID clusterId = Objects.requireNonNull(client.getClusterId());
        Dialer dialer = new Dialer(client.getPlatform(), client.getConfig());
        List<FileSource> replicas = client.getConfig().getReplicaIds().stream()
                .<FileSource>map(
                        replicaId -> new RemoteFileSource(dialer, client.getLoop(), replicaId, () -> clusterId))
                .toList();
        try (DataDirectory directory = DiskDirectory.open(outputDirectory)) {
            Backup backup = Backup.download(
                    directory,
                    replicas,
                    checkpoint.position(),
                    client.getPlatform().getClock(),
                    client.getSettings().timeout(),
                    this::printMessage);
            HistoryClient history = new HistoryClient(client, Runnable::run);
            List<LastFill> lastFills = backup.verifyContents().sources().stream()
                    .map(source -> findLastFill(history, source))
                    .toList();
            JsonObject manifest = new BackupManifest(
                            clusterId, backup.position(), BackupManifest.computeChecksum(backup), lastFills)
                    .toJson();
            manifest.writeFile(outputDirectory.resolve(BackupManifest.FILE_NAME));
            printResult(manifest);
        }
        return ExitStatus.SUCCESS;
    }

    private static LastFill findLastFill(HistoryClient history, SourceStatistics source) {
        List<HistoryEntry> entries = new ArrayList<>();
        history.scanRange(
                source.lastPosition(),
                source.lastPosition(),
                HistoryFilter.ofDate(source.tradeDate()),
                batch -> batch,
                entries::addAll);
        Collections.reverse(entries);
        for (HistoryEntry entry : entries) {
            if (entry.command() instanceof Booking booking
                    && booking.id().source() == source.source()
                    && booking.id().tradeDate().equals(source.tradeDate())) {
                Instant time = EpochMicros.toInstant(source.lastTimestampMicros());
                return new LastFill(booking.id(), source.lastPosition(), time, source.fillCount());
            }
        }
        throw new CommandFailedException("the fill history has no booking of source " + source.source()
                + " at position " + source.lastPosition());
    }
}
