package io.ruthven.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.CounterSnapshot.CounterDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.ruthven.client.config.TlsCredentials;
import io.ruthven.protocol.ByteReader;
import io.ruthven.protocol.command.CutInfo;
import io.ruthven.protocol.command.CutPage;
import io.ruthven.protocol.command.LedgerSummary;
import io.ruthven.protocol.command.SourceStatistics;
import io.ruthven.protocol.command.Status;
import io.ruthven.protocol.handshake.Purpose;
import io.ruthven.protocol.wire.ClusterHealth;
import io.ruthven.protocol.wire.Query;
import io.ruthven.protocol.wire.ReadBarrier;
import io.ruthven.protocol.wire.ReplicaStatus;
import io.ruthven.protocol.wire.Request;
import io.ruthven.protocol.wire.Response;
import io.ruthven.protocol.wire.Watermark;
import io.ruthven.server.process.ReplicaProcess;
import io.ruthven.server.security.Acceptor;
import io.ruthven.server.sequencer.health.ClockStatus;
import io.ruthven.server.store.StorageStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;

/** Prometheus metrics. They need no quorum, since they matter most when there is none. */
record MetricsEndpoint(ReplicaProcess process, ReplicaMetrics metrics, Path dataDirectory) {
    private static final long[] LATENCY_BOUNDS_MICROS = {
        250, 500, 1_000, 2_500, 5_000, 10_000, 50_000, 250_000, 1_000_000
    };
    private static final double MICROS_PER_SECOND = 1e6;

    void getMetrics(ApiCall call) throws IOException {
        List<MetricSnapshot> snapshots = new ArrayList<>(collectConsensusMetrics(call.getStatus()));
        snapshots.addAll(collectResourceMetrics());
        snapshots.addAll(collectStorageMetrics());
        snapshots.addAll(collectLedgerMetrics(call));
        if (process.getConfig().isLearner(call.getStatus().replicaId())) {
            snapshots.add(createGauge(
                    "ruthven_learner_source",
                    "ID of the replica that feeds this learner, or 0",
                    process.getReplica().getSourceId()));
        }
        snapshots.add(collectResults());
        snapshots.add(collectLatency());
        TlsCredentials tls = process.getConfig().getTlsCredentials();
        if (tls != null) {
            snapshots.add(createGauge(
                    "ruthven_certificate_expiry_timestamp_seconds",
                    "Earliest end of validity in the certificate chain",
                    tls.loadExpiryTime().getEpochSecond()));
            snapshots.add(collectClientExpiryTimes());
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
        call.sendBytes(PrometheusTextFormatWriter.CONTENT_TYPE, text.toByteArray());
    }

    private static List<MetricSnapshot> collectConsensusMetrics(ReplicaStatus status) {
        ClusterHealth.Voter own = StatusEndpoints.getOwnHealth(status);
        return List.of(
                createGauge(
                        "ruthven_accepts_fills",
                        "1 if the cluster accepts fills",
                        StatusEndpoints.getClusterHealth(status).acceptsFills() ? 1 : 0),
                createGauge(
                        "ruthven_safe_to_stop",
                        "1 if the other voters would continue at once",
                        own.isSafeToStop() ? 1 : 0),
                createGauge(
                        "ruthven_lag_seconds",
                        "Age of the oldest commit that is not stored and applied",
                        toSeconds(1000 * own.lagMs())),
                GaugeSnapshot.builder()
                        .name("ruthven_condition")
                        .help("1 for this replica's present condition")
                        .dataPoint(new GaugeDataPointSnapshot(
                                1, Labels.of("condition", own.condition().getLabel()), null))
                        .build(),
                createGauge(
                        "ruthven_ready", "1 if current with a known leader", StatusEndpoints.isReady(status) ? 1 : 0),
                createGauge("ruthven_leader", "1 on the leader", status.role() == ReplicaStatus.Role.LEADER ? 1 : 0),
                createGauge(
                        "ruthven_damaged", "1 until an empty or corrupt disk is repaired", status.damaged() ? 1 : 0),
                createGauge("ruthven_term", "Raft term", status.term()),
                createGauge("ruthven_applied_position", "Last applied log position", status.appliedPosition()),
                createGauge(
                        "ruthven_checkpoint_position", "Position of the last checkpoint", status.checkpointPosition()));
    }

    private List<MetricSnapshot> collectStorageMetrics() {
        StorageStatus storage = process.getReplica().getStorageStatus();
        return List.of(
                createGauge("ruthven_corrupt_files", "Files that await repair", storage.corruptFileCount()),
                createGauge(
                        "ruthven_missing_files",
                        "Files that are neither on this disk nor in the archive",
                        storage.missingFileCount()),
                createGauge(
                        "ruthven_repaired_files",
                        "Files repaired since the process started",
                        storage.repairedFileCount()),
                createGauge(
                        "ruthven_scrub_age_seconds",
                        "Time since the scrub completed a pass",
                        storage.scrubAgeSeconds()));
    }

    private List<MetricSnapshot> collectResourceMetrics() {
        Acceptor acceptor = process.getReplica().getAcceptor();
        ClockStatus clock = process.getReplica().getClockStatus();
        Runtime runtime = Runtime.getRuntime();
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        return List.of(
                createGauge("ruthven_connections", "Authenticated TCP connections", acceptor.getConnectionCount()),
                createCounter(
                        "ruthven_handshake_failures", "Refused or incomplete handshakes", acceptor.getRefusalCount()),
                createGauge(
                        "ruthven_disk_free_bytes",
                        "Space for the data directory",
                        dataDirectory.toFile().getUsableSpace()),
                createGauge("ruthven_heap_used_bytes", "Heap in use", runtime.totalMemory() - runtime.freeMemory()),
                createGauge(
                        "ruthven_clock_skew_seconds",
                        "This clock minus the voters' median",
                        toSeconds(clock.skewMicros())),
                createGauge(
                        "ruthven_log_time_ahead_seconds",
                        "Log time minus the agreed time, on the leader",
                        toSeconds(clock.logTimeAheadMicros())),
                createGauge("ruthven_heap_max_bytes", "Heap limit", runtime.maxMemory()),
                createCounter("process_cpu_seconds", "User and system CPU time", (double) cpuTime.toMillis() / 1000));
    }

    /** Returns nothing while the replica recovers, or for a role that may not read the ledger. */
    private static List<MetricSnapshot> collectLedgerMetrics(ApiCall call) {
        if (!call.getStatus().isServing()) {
            return List.of();
        }
        try {
            LedgerSummary summary = LedgerSummary.decode(readLocalTable(call, Query.Table.SUMMARY));
            CutPage newest =
                    CutPage.decode(readLocalTable(call, new Query.Cuts(Long.MAX_VALUE, CutPage.MAX_CUT_COUNT, true)));
            long lastCutMicros = newest.cuts().stream()
                    .filter(CutInfo::isConfirmed)
                    .mapToLong(CutInfo::timestampMicros)
                    .max()
                    .orElse(0);
            return List.of(
                    collectSourceFreshness(summary.sources()),
                    createGauge(
                            "ruthven_pending_amendments",
                            "Amendments without an original",
                            summary.pendingAmendmentCount()),
                    createGauge("ruthven_retained_cuts", "Cuts that can be downloaded", newest.retainedCount()),
                    createGauge(
                            "ruthven_last_cut_timestamp_seconds",
                            "Time of the last confirmed cut",
                            toSeconds(lastCutMicros)));
        } catch (ApiException e) {
            return List.of();
        }
    }

    private static ByteReader readLocalTable(ApiCall call, Query table) {
        Request read = new Request.Read(new ReadBarrier(Watermark.NONE, false), table);
        return new ByteReader(call.openSession(Purpose.SESSION)
                .call(read, Response.Answer.class)
                .fragment());
    }

    private static MetricSnapshot collectSourceFreshness(List<SourceStatistics> sources) {
        Map<Integer, Long> lastFillMicros = new TreeMap<>();
        sources.forEach(source -> lastFillMicros.merge(source.source(), source.lastTimestampMicros(), Math::max));
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("ruthven_source_last_fill_timestamp_seconds")
                .help("Time of a source's last fill");
        lastFillMicros.forEach((source, micros) -> gauge.dataPoint(
                new GaugeDataPointSnapshot(toSeconds(micros), Labels.of("source", source.toString()), null)));
        return gauge.build();
    }

    private MetricSnapshot collectClientExpiryTimes() {
        GaugeSnapshot.Builder gauge = GaugeSnapshot.builder()
                .name("ruthven_client_certificate_expiry_timestamp_seconds")
                .help("End of validity of the certificate that a principal presented last");
        process.getReplica()
                .getAcceptor()
                .listCertificateExpiryTimes()
                .forEach((principal, time) -> gauge.dataPoint(new GaugeDataPointSnapshot(
                        (double) time.getEpochSecond(), Labels.of("principal", principal), null)));
        return gauge.build();
    }

    private MetricSnapshot collectResults() {
        CounterSnapshot.Builder counter =
                CounterSnapshot.builder().name("ruthven_results").help("Results sent to clients as leader");
        for (Status status : Status.values()) {
            Labels labels = Labels.of("status", status.getLabel());
            counter.dataPoint(new CounterDataPointSnapshot((double) metrics.getResultCount(status), labels, null, 0));
        }
        return counter.build();
    }

    private MetricSnapshot collectLatency() {
        Histogram micros = metrics.copyLatencyMicros();
        ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
        long previousCount = 0;
        for (long bound : LATENCY_BOUNDS_MICROS) {
            long cumulativeCount = micros.getCountBetweenValues(0, bound);
            buckets.bucket(toSeconds(bound), cumulativeCount - previousCount);
            previousCount = cumulativeCount;
        }
        buckets.bucket(Double.POSITIVE_INFINITY, micros.getTotalCount() - previousCount);
        double sumSeconds = micros.getMean() * (double) micros.getTotalCount() / MICROS_PER_SECOND;
        return HistogramSnapshot.builder()
                .name("ruthven_ack_latency_seconds")
                .help("From a command's arrival at the leader until its result")
                .dataPoint(HistogramDataPointSnapshot.builder()
                        .classicHistogramBuckets(buckets.build())
                        .sum(sumSeconds)
                        .build())
                .build();
    }

    private static MetricSnapshot createGauge(String name, String help, Number value) {
        return GaugeSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(new GaugeDataPointSnapshot(value.doubleValue(), Labels.EMPTY, null))
                .build();
    }

    private static MetricSnapshot createCounter(String name, String help, Number value) {
        return CounterSnapshot.builder()
                .name(name)
                .help(help)
                .dataPoint(new CounterDataPointSnapshot(value.doubleValue(), Labels.EMPTY, null, 0))
                .build();
    }

    private static double toSeconds(long micros) {
        return (double) micros / MICROS_PER_SECOND;
    }
}
