package io.ruthven.cli.cut;

import io.ruthven.cli.framework.ClientCommand;
import io.ruthven.cli.framework.ErrorReporter;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.Location;
import io.ruthven.cli.framework.S3Options;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.export.CutDescription;
import io.ruthven.protocol.slice.SliceRange;
import io.ruthven.tables.publish.CutPublisher;
import io.ruthven.tables.publish.Destination;
import io.ruthven.tables.publish.ParquetDestination;
import io.ruthven.tables.publish.PostgresDestination;
import io.ruthven.tables.store.DirectoryStore;
import io.ruthven.tables.store.S3Store;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven cut publish}. */
@Command(
        name = "publish",
        description = "Take a cut and publish it as Parquet or to PostgreSQL. Readers see all of it or none.")
final class PublishCommand extends ClientCommand {
    private static final String POSTGRES_SCHEME = "jdbc:postgresql://";
    private static final Pattern OTHER_URL = Pattern.compile("(?i)jdbc:|[a-z][a-z0-9+.-]+:/(?<!s3:/)");
    private static final int DEFAULT_POSTGRES_KEPT_COUNT = 2;

    @Option(
            names = "--to",
            required = true,
            paramLabel = "DESTINATION",
            description = "A directory, s3://BUCKET/PREFIX or jdbc:postgresql://HOST:PORT/DATABASE?user=NAME.")
    private String target;

    @Option(names = "--interval", paramLabel = "DURATION", description = "Publish a cut this often, until stopped.")
    private @Nullable Duration interval;

    @Option(names = "--count", paramLabel = "N", description = "With --interval: stop after N published cuts.")
    private @Nullable Long count;

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Delete all but the newest N cuts (default: 2 in PostgreSQL, otherwise keep all).")
    private @Nullable Integer keptCount;

    @Option(names = "--position", paramLabel = "N", description = "Publish this retained cut instead of a new one.")
    private @Nullable Long position;

    @Option(
            names = "--request-id",
            paramLabel = "X",
            description = "Runs with the same ID publish the same cut (default: random).")
    private @Nullable String requestId;

    @Option(
            names = "--marks-version",
            paramLabel = "NAME",
            description = "Default: the version with the latest as-of time, if any.")
    private String marksVersion = "";

    @Option(names = "--slices", paramLabel = "A-B", description = "Write only these slices, for a later --finish.")
    private @Nullable SliceRange slices;

    @Option(names = "--finish", description = "Check that each slice has been written, and make the cut visible.")
    private boolean onlyFinishes;

    @Option(names = "--table", paramLabel = "NAME", description = "The view in PostgreSQL (default: positions).")
    private @Nullable String tableName;

    @Option(names = "--text-decimals", description = "Write Parquet's decimal columns as text, which holds any amount.")
    private boolean usesTextDecimals;

    @Mixin
    private S3Options s3Options;

    @Override
    protected ExitStatus runWithClient(RuthvenClient client) throws IOException, InterruptedException {
        checkOptions();
        long startNs = System.nanoTime();
        publishCut(client);
        for (long publishedCount = 1; interval != null && (count == null || publishedCount < count); ) {
            // An interval that has passed during a publication is skipped.
            TimeUnit.NANOSECONDS.sleep(interval.toNanos() - (System.nanoTime() - startNs) % interval.toNanos());
            try {
                publishCut(client);
                publishedCount++;
            } catch (IOException | CompletionException e) {
                printMessage("ruthven: " + ErrorReporter.describeFailure(e) + "; trying again at the next interval");
            }
        }
        return ExitStatus.SUCCESS;
    }

    private void checkOptions() {
        boolean namesCut = position != null || requestId != null;
        refuseIf(interval != null && interval.isZero(), "--interval must be positive");
        refuseIf(count != null && (interval == null || count < 1), "--count must be positive, and needs --interval");
        refuseIf(keptCount != null && keptCount < 1, "--keep must be positive");
        refuseIf(interval != null && namesCut, "--interval takes new cuts, so it excludes --position and --request-id");
        refuseIf(
                position != null && (requestId != null || !marksVersion.isEmpty()),
                "--position excludes --request-id and --marks-version");
        refuseIf(
                (slices != null || onlyFinishes) && !namesCut,
                "--slices and --finish need the --request-id or --position that all workers share");
        refuseIf(slices != null && (onlyFinishes || keptCount != null), "--slices excludes --finish and --keep");
        refuseIf(tableName != null && !isPostgres(), "--table applies only to PostgreSQL");
        refuseIf(usesTextDecimals && isPostgres(), "--text-decimals applies only to Parquet");
        // The message omits the URL, which may hold a password.
        refuseIf(
                !isPostgres() && OTHER_URL.matcher(target).lookingAt(),
                "--to must be a directory, s3://BUCKET/PREFIX or " + POSTGRES_SCHEME + "HOST:PORT/DATABASE?user=NAME");
    }

    private void publishCut(RuthvenClient client) throws IOException {
        String id = requestId == null ? "publish-" + UUID.randomUUID() : requestId;
        CutPublisher publisher = new CutPublisher(client);
        CutPublisher.PendingCut pending = onlyFinishes
                ? null
                : publisher.requestCut(new CutPublisher.Request(position, id, marksVersion, slices));
        try (Destination destination = openDestination()) {
            long cutPosition;
            if (pending == null) {
                cutPosition = position != null
                        ? position
                        : client.getCutClient().placeCut(id, marksVersion).join();
            } else {
                CutDescription cut = publisher.writeSlices(pending, destination);
                if (slices != null) {
                    printResult(CutCommand.describeCut(cut, slices));
                    return;
                }
                cutPosition = cut.position();
            }
            CutDescription cut = destination.commitCut(cutPosition);
            printResult(CutCommand.describeCut(cut, SliceRange.ofAll(cut.sliceCount())));
            if (keptCount != null || isPostgres()) {
                destination.deleteOldCuts(cut, Objects.requireNonNullElse(keptCount, DEFAULT_POSTGRES_KEPT_COUNT));
            }
        }
    }

    private Destination openDestination() throws IOException {
        try {
            if (isPostgres()) {
                return PostgresDestination.open(
                        target, Objects.requireNonNullElse(tableName, "positions"), getTimeout());
            }
            Location location = Location.parse(target);
            return ParquetDestination.open(
                    location instanceof Location.Remote remote
                            ? S3Store.open(remote.url(), s3Options.createSettings(getTimeout()))
                            : new DirectoryStore(((Location.Local) location).directory()),
                    usesTextDecimals);
        } catch (IllegalArgumentException e) {
            throw new UsageException("invalid destination: " + e.getMessage());
        }
    }

    private boolean isPostgres() {
        return target.startsWith(POSTGRES_SCHEME);
    }

    private static void refuseIf(boolean isInvalid, String message) {
        if (isInvalid) {
            throw new UsageException(message);
        }
    }
}
