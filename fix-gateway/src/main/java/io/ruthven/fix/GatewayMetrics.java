package io.ruthven.fix;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Serves Prometheus metrics. The gauges count the store's files, so a restart does not clear an alert. */
final class GatewayMetrics implements AutoCloseable {
    private static final long REQUEST_TIMEOUT_SECONDS = 10;

    private final ExecutorService handlers = Executors.newCachedThreadPool(task -> new Thread(task, "fix-metrics"));
    private final Labels labels;
    private final GatewayStore store;
    private final ReportBooker booker;
    private final BooleanSupplier isLoggedOn;
    private final @Nullable HttpServer server;

    /** Starts to listen, if {@code settings} has a metrics port. */
    GatewayMetrics(GatewaySettings settings, GatewayStore store, ReportBooker booker, BooleanSupplier isLoggedOn) {
        this.labels = Labels.of("source", Integer.toString(settings.source));
        this.store = store;
        this.booker = booker;
        this.isLoggedOn = isLoggedOn;
        InetSocketAddress address = settings.metricsAddress.orElse(null);
        try {
            server = address == null ? null : HttpServer.create(address, 0);
        } catch (IOException e) {
            throw settings.createError("RuthvenMetricsPort: cannot listen on " + address + ": " + e.getMessage());
        }
        if (server != null) {
            server.createContext("/metrics", this::sendMetrics);
            server.setExecutor(this::startExchange);
            server.start();
        }
    }

    @Override
    public void close() {
        if (server != null) {
            server.stop(0);
        }
        Futures.stopExecutor(handlers);
    }

    /** The server reads a request with blocking calls and no timeout. An interrupt closes the connection. */
    private void startExchange(Runnable exchange) {
        Future<?> task = handlers.submit(exchange);
        CompletableFuture.delayedExecutor(REQUEST_TIMEOUT_SECONDS, TimeUnit.SECONDS, Runnable::run)
                .execute(() -> task.cancel(true));
    }

    private void sendMetrics(HttpExchange exchange) throws IOException {
        try (exchange) {
            MetricSnapshots metrics = collectMetrics();
            exchange.getResponseHeaders().set("Content-Type", PrometheusTextFormatWriter.CONTENT_TYPE);
            exchange.sendResponseHeaders(200, 0);
            PrometheusTextFormatWriter.create().write(exchange.getResponseBody(), metrics);
        }
    }

    private MetricSnapshots collectMetrics() {
        ReportCounts counts = booker.getCounts();
        CounterSnapshot.Builder reports =
                CounterSnapshot.builder().name("ruthven_fix_reports").help("Reports by outcome");
        Map.of(
                        "applied",
                        counts.applied(),
                        "duplicate",
                        counts.duplicate(),
                        "skipped",
                        counts.skipped(),
                        "unbooked",
                        counts.unbooked())
                .forEach((outcome, count) -> reports.dataPoint(
                        new CounterDataPointSnapshot(count.doubleValue(), labels.add("outcome", outcome), null, 0)));
        return MetricSnapshots.of(
                reports.build(),
                CounterSnapshot.builder()
                        .name("ruthven_fix_cancelled_fill_reports")
                        .help("Resends and corrections of cancelled fills")
                        .dataPoint(new CounterDataPointSnapshot((double) booker.getCancelledCount(), labels, null, 0))
                        .build(),
                createGauge(
                        "ruthven_fix_logged_on", "1 while the session is logged on", isLoggedOn.getAsBoolean() ? 1 : 0),
                createGauge(
                        "ruthven_fix_unbooked_reports", "Stored reports that were not booked", store.countUnbooked()),
                createGauge(
                        "ruthven_fix_pending_amendments",
                        "Amendments without an original",
                        store.pending.countReports()),
                createGauge(
                        "ruthven_fix_gaps", "Ranges in which reports may have been missed", store.gaps.countReports()),
                createGauge(
                        "ruthven_fix_backlog_reports",
                        "Stored reports that wait for the cluster",
                        store.countBacklog()));
    }

    private GaugeSnapshot createGauge(String name, String help, long value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(new GaugeDataPointSnapshot((double) value, labels, null))
                .build();
    }
}
