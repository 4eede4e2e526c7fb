package io.ruthven.cli.monitor;

import io.ruthven.cli.framework.BaseCommand;
import io.ruthven.cli.framework.ClientOptions;
import io.ruthven.cli.framework.CsvFormatOptions;
import io.ruthven.cli.framework.ExitStatus;
import io.ruthven.cli.framework.JsonObject;
import io.ruthven.cli.framework.UsageException;
import io.ruthven.cli.risk.MonitorBaseline;
import io.ruthven.client.config.ConfigException;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.csv.booking.Currencies;
import io.ruthven.monitor.Monitor;
import io.ruthven.monitor.MonitorSettings;
import io.ruthven.monitor.web.MonitorServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code ruthven monitor}. It runs until its process ends or its thread is interrupted. */
@Command(
        name = "monitor",
        description = "Serve live profit, exposure and limit breaches as a page, JSON, events and metrics.")
public final class MonitorCommand extends BaseCommand {
    private static final int MIN_TOKEN_LENGTH = 16;

    @Option(
            names = "--limits",
            paramLabel = "FILE",
            description =
                    "Columns: scope, key, measure, limit; optionally symbol, warning, name. Read again when it changes.")
    private @Nullable Path limitsFile;

    @Option(
            names = "--listen",
            paramLabel = "HOST:PORT",
            description = "The HTTP address (default: 127.0.0.1:8780). Port 0 is any free one.")
    private String listenAddress = "127.0.0.1:8780";

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            description = "Require this token in each request. Mandatory off loopback.")
    private @Nullable Path tokenFile;

    @Option(
            names = "--currency",
            paramLabel = "CODE",
            description = "Of all figures and limits (default: as in risk var, at the start).")
    private @Nullable String currency;

    @Option(
            names = "--max-lag",
            paramLabel = "DURATION",
            description = "Older figures are lagging or disconnected (default: 2s).")
    private Duration maxLag = Duration.ofSeconds(2);

    @Option(names = "--max-marks-age", paramLabel = "DURATION", description = "Older marks are stale (default: 5m).")
    private Duration maxMarksAge = Duration.ofMinutes(5);

    @Option(names = "--allow-unknown-keys", description = "Accept limits on keys and symbols that nothing has yet.")
    private boolean allowsUnknownKeys;

    @Mixin
    private CsvFormatOptions formatOptions;

    @Mixin
    private ClientOptions clientOptions;

    @Override
    protected ExitStatus runCommand() throws IOException {
        if (maxLag.toMillis() < 500) {
            throw new UsageException(
                    "--max-lag must be at least 500ms, because an idle cluster answers only every 100 ms");
        }
        MonitorSettings settings = new MonitorSettings(
                limitsFile,
                formatOptions.toCsvOptions(),
                allowsUnknownKeys,
                currency == null ? null : Currencies.normalizeCode(currency),
                maxLag,
                maxMarksAge);
        try (MonitorServer server = bindServer();
                Monitor monitor =
                        Monitor.start(settings, clientOptions::openClient, MonitorBaseline::new, this::printMessage)) {
            server.startServing(monitor);
            printResult(new JsonObject()
                    .put("url", "http://" + ReplicaAddress.formatAddress(server.getAddress()) + "/")
                    .put("pid", ProcessHandle.current().pid()));
            new CountDownLatch(1).await();
        } catch (InterruptedException e) {
            printMessage("The monitor has stopped");
        }
        return ExitStatus.SUCCESS;
    }

    private MonitorServer bindServer() throws IOException {
        InetSocketAddress address;
        try {
            // A replica's port cannot be 0.
            InetSocketAddress parsed = ReplicaAddress.parseAddress(listenAddress.replaceFirst(":0$", ":1"));
            address =
                    new InetSocketAddress(parsed.getHostString(), listenAddress.endsWith(":0") ? 0 : parsed.getPort());
        } catch (IllegalArgumentException | ConfigException e) {
            throw new UsageException("--listen must be HOST:PORT, not '" + listenAddress + "'");
        }
        if (address.isUnresolved()) {
            throw new UsageException("--listen names the unknown host " + address.getHostString());
        }
        String token = tokenFile == null ? null : Files.readString(tokenFile).strip();
        if (token == null && !address.getAddress().isLoopbackAddress()) {
            throw new UsageException(
                    "--listen " + listenAddress + " is not a loopback address, so it needs --token-file");
        }
        if (token != null && token.length() < MIN_TOKEN_LENGTH) {
            throw new UsageException(tokenFile + ": a token needs at least " + MIN_TOKEN_LENGTH + " characters");
        }
        try {
            return new MonitorServer(address, token);
        } catch (IOException e) {
            throw new IOException("cannot serve HTTP on " + listenAddress + ": " + e.getMessage(), e);
        }
    }
}
