package io.ruthven.cli.fix;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.client.RuthvenClient;
import io.ruthven.fix.Cluster;
import io.ruthven.fix.FixGateway;
import io.ruthven.fix.GatewaySettings;
import io.ruthven.fix.ReportCounts;
import io.ruthven.fix.UnbookedStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a FIX drop-copy session, or lists or replays the reports that it could not book. */
@Command(name = "fix-gateway", description = "Book the fills of a FIX 4.2 or 4.4 drop-copy session.")
public final class FixGatewayCommand extends BaseCommand {
    @Option(
            names = "--settings",
            paramLabel = "FILE",
            required = true,
            description = "The session's QuickFIX/J settings file.")
    private Path settingsFile;

    @Option(names = "--list-unbooked", description = "Print the reports that could not be booked, and exit.")
    private boolean listUnbooked;

    @Option(names = "--replay", description = "Submit the unbooked reports again, and exit.")
    private boolean replay;

    @Mixin
    private ClientOptions clientOptions;

    @Override
    protected ExitStatus runCommand() throws IOException, InterruptedException {
        if (listUnbooked && replay) {
            throw new UsageException("--list-unbooked and --replay exclude each other");
        }
        GatewaySettings settings = GatewaySettings.load(settingsFile);
        if (listUnbooked) {
            printUnbooked(new UnbookedStore(settings));
            return ExitStatus.SUCCESS;
        }
        try (RuthvenClient client = clientOptions.openClient()) {
            if (replay) {
                ReportCounts counts = new UnbookedStore(settings).replayReports(Cluster.of(client));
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
        try {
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

    private void printUnbooked(UnbookedStore store) throws IOException {
        List<JsonObject> reports = new ArrayList<>();
        store.readReports((message, reason) ->
                reports.add(new JsonObject().put("reason", reason).put("message", message.replace('\001', '|'))));
        printResult(new JsonObject().put("unbooked", reports.size()).put("reports", reports));
    }
}
