package io.ruthven.http;

import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.http.transport.Exchange;
import io.ruthven.http.transport.HttpServer;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.runtime.nio.Sockets;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers an orchestrator's probes of a replica or shard server, without TLS or credentials. A response is only a status
 * code. Requests share a recent status, so the server computes at most ten per second.
 */
public final class ProbeServer implements AutoCloseable {
    private static final long MAX_STATUS_AGE_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long TIMEOUT_SECONDS = 2;

    private final Supplier<CompletableFuture<ReplicaStatus>> statusSource;
    private final HttpServer server;

    /** Only the server's event loop uses these two. */
    private @Nullable CompletableFuture<ReplicaStatus> status;

    private long requestTimeNs;

    public ProbeServer(InetSocketAddress address, Supplier<CompletableFuture<ReplicaStatus>> statusSource)
            throws IOException {
        this.statusSource = statusSource;
        try {
            // Any interface may be bound, because no secret crosses this port.
            server = new HttpServer(Sockets.resolveAddress(address, true), null, this::answerProbe);
        } catch (IOException e) {
            throw new IOException(
                    "cannot serve probes on " + ReplicaAddress.formatAddress(address) + ": " + e.getMessage(), e);
        }
    }

    @Override
    public void close() {
        server.close();
    }

    private void answerProbe(Exchange exchange) {
        String path = findPath(exchange);
        if (!path.equals("/health") && !path.equals("/ready")) {
            sendStatus(exchange, HttpURLConnection.HTTP_NOT_FOUND);
            return;
        }
        if (status == null || System.nanoTime() - requestTimeNs > MAX_STATUS_AGE_NS) {
            requestTimeNs = System.nanoTime();
            status = statusSource.get().orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS);
        }
        var unused = status.thenApply(current -> path.equals("/health") || isReady(current))
                .exceptionally(failure -> false)
                .thenAccept(isUp ->
                        sendStatus(exchange, isUp ? HttpURLConnection.HTTP_OK : HttpURLConnection.HTTP_UNAVAILABLE));
    }

    private static boolean isReady(ReplicaStatus status) {
        return status.role() == ReplicaStatus.Role.SHARD ? status.isServing() : StatusEndpoints.isReady(status);
    }

    private static String findPath(Exchange exchange) {
        try {
            return exchange.getMethod().equals("GET")
                    ? String.valueOf(exchange.parseUri().getRawPath())
                    : "";
        } catch (IllegalArgumentException e) {
            return "";
        }
    }

    private static void sendStatus(Exchange exchange, int statusCode) {
        exchange.sendSmallResponse(statusCode, "text/plain", new byte[0]);
    }
}
