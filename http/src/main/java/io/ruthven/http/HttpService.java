package io.ruthven.http;

import io.ruthven.client.config.ClusterConfig;
import io.ruthven.client.config.ReplicaAddress;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.http.transport.HttpServer;
import io.ruthven.runtime.nio.Sockets;
import io.ruthven.server.process.ReplicaProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Serves HTTP for one replica until it is closed. */
public final class HttpService implements AutoCloseable {
    private final HttpServer server;
    private final ExecutorService requestThreads = Executors.newCachedThreadPool(createThreadFactory("http"));
    private final ScheduledExecutorService sampler =
            Executors.newSingleThreadScheduledExecutor(createThreadFactory("metrics"));
    private final StatusEndpoints status;
    private final ClusterRelay relay;

    @SuppressWarnings("FutureReturnValueIgnored") // Sampling ends with its executor.
    private HttpService(InetSocketAddress address, ReplicaProcess process, ReplicaMetrics metrics, Path dataDirectory)
            throws IOException {
        ClusterConfig config = process.getConfig();
        status = new StatusEndpoints(config, metrics);
        relay = new ClusterRelay(config);
        CutEndpoints cuts = new CutEndpoints();
        Router router = new Router(process, relay, requestThreads)
                .addResource("/", "index.html", "text/html")
                .addResource("/page.css", "page.css", "text/css")
                .addResource("/page.js", "page.js", "text/javascript")
                .addResource("/openapi.yaml", "openapi.yaml", "application/yaml")
                .addRoute("GET", "/health", StatusEndpoints::getHealth)
                .addRoute("GET", "/ready", StatusEndpoints::getReadiness)
                .addRoute("GET", "/metrics", new MetricsEndpoint(process, metrics, dataDirectory)::getMetrics)
                .addRoute("GET", "/v1/status", status::getClusterStatus)
                .addRoute("GET", "/v1/activity", status::getActivity)
                .addRoute("GET", "/v1/leader-activity", status::getLeaderActivity)
                .addRoute("GET", "/v1/account", AccountEndpoint::getAccount, "account", "offset")
                .addRoute(
                        "GET",
                        "/v1/changes",
                        ChangesEndpoint::getChanges,
                        "after",
                        "until",
                        "reference",
                        "account_id",
                        "account_name",
                        "instrument_id",
                        "symbol",
                        "min_position",
                        "min_term")
                .addRoute("GET", "/v1/sources", ReadEndpoints::getSources)
                .addRoute(
                        "GET",
                        "/v1/positions",
                        ReadEndpoints::getPositions,
                        "account_id",
                        "account_name",
                        "instrument_id",
                        "symbol",
                        "desk",
                        "min_position",
                        "min_term")
                .addRoute(
                        "POST",
                        "/v1/fills",
                        FillEndpoint::submitFills,
                        "client_id",
                        "sequence",
                        "min_position",
                        "min_term")
                .addRoute(
                        "GET", "/v1/cuts", CutEndpoints::listCuts, "limit", "max_position", "min_position", "min_term")
                .addRoute("GET", "/v1/marks", MarksEndpoint::getMarks, "min_position", "min_term")
                .addRoute("POST", "/v1/marks", MarksEndpoint::postMarks, "min_position", "min_term")
                .addRoute("POST", "/v1/attributes", AttributeEndpoint::setAttributes, "min_position", "min_term")
                .addRoute("POST", "/v1/cuts", CutEndpoints::createCut, "min_position", "min_term")
                .addRoute("POST", "/v1/snapshots", SnapshotEndpoint::createSnapshot, "min_position", "min_term")
                .addRoute("GET", "/v1/cuts/{position}", cuts::downloadCut, "slices", "min_position", "min_term");
        TableEndpoints.addRoutes(router);
        server = bindServer(address, config.getTlsCredentials(), router);
        sampler.scheduleWithFixedDelay(
                () -> metrics.recordSample(
                        StatusEndpoints.isReady(process.getReplica().getStatus().join())),
                1,
                1,
                TimeUnit.SECONDS);
        // The delay leaves the CPU to the replica while it joins the cluster.
        sampler.schedule(() -> requestThreads.execute(Json::warmUp), 1, TimeUnit.SECONDS);
    }

    /** Starts to serve, or returns null if the configuration gives the replica no HTTP address. */
    public static @Nullable HttpService start(
            int replicaId, ReplicaProcess process, ReplicaMetrics metrics, Path dataDirectory) throws IOException {
        InetSocketAddress address = process.getConfig().getHttpAddress(replicaId);
        return address == null ? null : new HttpService(address, process, metrics, dataDirectory);
    }

    @Override
    public void close() {
        server.close();
        sampler.shutdownNow();
        requestThreads.shutdownNow();
        status.close();
        relay.close();
    }

    private static HttpServer bindServer(InetSocketAddress address, @Nullable TlsCredentials tls, Router router)
            throws IOException {
        try {
            return new HttpServer(
                    Sockets.resolveAddress(address, tls != null),
                    tls == null ? null : tls::loadContext,
                    router::dispatchRequest);
        } catch (IOException e) {
            throw new IOException(
                    "cannot serve HTTP on " + ReplicaAddress.formatAddress(address) + ": " + e.getMessage(), e);
        }
    }

    private static ThreadFactory createThreadFactory(String name) {
        return task -> {
            Thread thread = new Thread(task, name);
            thread.setDaemon(true);
            return thread;
        };
    }
}
