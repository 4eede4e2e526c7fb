package io.ruthven.cli.fix;

import ch.qos.logback.classic.Logger;
import io.ruthven.cli.cluster.LogQueue;
import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.fix.Cluster;
import io.ruthven.fix.FixGateway;
import io.ruthven.fix.GatewaySettings;
import io.ruthven.fix.GatewayStore;
import io.ruthven.fix.ReportCounts;
import io.ruthven.fix.StoredReport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a FIX drop-copy session, or works on its store. */
@Command(name = "fix-gateway", description = "Book the fills of a FIX 4.2 or 4.4 drop-copy session.")
public final class FixGatewayCommand extends BaseCommand {
    @Option(
            names = "--settings",
            paramLabel = "FILE",
            required = true,
            description = "The session's QuickFIX/J settings file.")
    private Path settingsFile;

    @Option(names = "--list-unbooked", description = "Print the unbooked reports and the gaps, and exit.")
    private boolean listUnbooked;

    @Option(names = "--replay", description = "Submit the unbooked reports again, and exit.")
    private boolean replay;

    @Option(
            names = "--dismiss",
            paramLabel = "ID",
            arity = "1..*",
            description = "Remove these unbooked reports or gaps, and exit.")
    private Set<String> dismissedIds = new HashSet<>();

    @Option(
            names = "--next-inbound",
            paramLabel = "N",
            description = "Set the next sequence number that a stopped gateway expects, and exit.")
    private @Nullable Integer nextInbound;

    @Option(
            names = "--next-outbound",
            paramLabel = "N",
            description = "Set the next sequence number that a stopped gateway sends, and exit.")
    private @Nullable Integer nextOutbound;

    @Mixin
    private ClientOptions clientOptions;

    @Override
    protected ExitStatus runCommand() throws IOException, InterruptedException {
        boolean setsNumbers = nextInbound != null || nextOutbound != null;
        if (Stream.of(listUnbooked, replay, !dismissedIds.isEmpty(), setsNumbers)
                        .filter(isSet -> isSet)
                        .count()
                > 1) {
            throw new UsageException(
                    "--list-unbooked, --replay, --dismiss and the sequence numbers exclude each other");
        }
        if (Stream.of(nextInbound, nextOutbound).anyMatch(number -> number != null && number < 1)) {
            throw new UsageException("--next-inbound and --next-outbound must be at least 1");
        }
        GatewaySettings settings = GatewaySettings.load(settingsFile);
        if (listUnbooked) {
            printUnbooked(new GatewayStore(settings));
        } else if (setsNumbers) {
            new GatewayStore(settings).setSequenceNumbers(nextInbound, nextOutbound);
        } else if (!dismissedIds.isEmpty()) {
            dismissEntries(new GatewayStore(settings));
        } else {
            return bookReports(settings);
        }
        return ExitStatus.SUCCESS;
    }

    private ExitStatus bookReports(GatewaySettings settings) throws IOException, InterruptedException {
        try (RuthvenClient client = clientOptions.openClient()) {
            if (replay) {
                ReportCounts counts = new GatewayStore(settings).replayReports(Cluster.of(client));
                printCounts(counts);
                return ExitStatus.fromSuccess(counts.unbooked() == 0);
            }
            runUntilSignal(new FixGateway(settings, Cluster.of(client)));
            return ExitStatus.SUCCESS;
        }
    }

    private void runUntilSignal(FixGateway gateway) throws IOException, InterruptedException {
        CompletableFuture<Boolean> stopped = new CompletableFuture<>();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> {
            gateway.requestStop();
            stopped.completeOnTimeout(false, clientOptions.getTimeout().toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        }));
        LogQueue logQueue = new LogQueue((Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME));
        try (logQueue) {
            gateway.run();
            printCounts(gateway.getCounts());
        } finally {
            stopped.complete(true);
        }
    }

    private void printCounts(ReportCounts counts) {
        printResult(new JsonObject()
                .put("applied", counts.applied())
                .put("duplicate", counts.duplicate())
                .put("skipped", counts.skipped())
                .put("unbooked", counts.unbooked()));
    }

    private void dismissEntries(GatewayStore store) {
        Set<String> unknownIds = store.dismissEntries(dismissedIds);
        if (!unknownIds.isEmpty()) {
            throw new UsageException(
                    "--dismiss: no unbooked report or gap has the ID " + String.join(", ", unknownIds));
        }
        printResult(new JsonObject().put("dismissed", dismissedIds.size()));
    }

    private void printUnbooked(GatewayStore store) {
        List<JsonObject> reports = formatEntries(store.listUnbooked(), "message");
        printResult(new JsonObject()
                .put("unbooked", reports.size())
                .put("backlog", store.countBacklog())
                .put("reports", reports)
                .put("gaps", formatEntries(store.listGaps(), "missed")));
    }

    private static List<JsonObject> formatEntries(List<StoredReport> entries, String messageKey) {
        return entries.stream()
                .map(entry -> new JsonObject()
                        .put("id", entry.getId())
                        .put("reason", entry.reason())
                        .put(messageKey, entry.message().replace('\001', '|')))
                .toList();
    }
}
