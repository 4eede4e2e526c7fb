package io.ruthven.monitor.web;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.ruthven.monitor.BookSummary;
import io.ruthven.monitor.Monitor;
import io.ruthven.monitor.Monitor.Answer;
import io.ruthven.monitor.MonitorState;
import io.ruthven.monitor.MonitorStatus;
import io.ruthven.monitor.PhaseTimer.Phase;
import io.ruthven.monitor.book.Figures;
import io.ruthven.monitor.limit.Limit;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The Prometheus gauges of one scrape. The figures are of one log position, and absent unless that is current. */
final class Metrics {
    /** Each limit is four series. */
    private static final int MAX_LIMIT_COUNT = 2000;

    private final Map<String, GaugeSnapshot.Builder> gauges = new TreeMap<>();

    private Metrics() {}

    static byte[] formatMetrics(Monitor monitor) throws IOException, InterruptedException {
        Metrics metrics = new Metrics();
        MonitorStatus status = monitor.getStatus();
        if (status.state().compareTo(MonitorState.LAGGING) > 0) {
            Answer<List<LimitReading>> answer = monitor.readBook(
                    "metrics", follower -> follower.getLimits().readLimits((limit, unused) -> true, MAX_LIMIT_COUNT));
            status = monitor.getStatus(answer);
            metrics.addFigures(answer.summary());
            answer.value().forEach(metrics::addLimit);
        }
        metrics.addStatus(status);
        for (Phase phase : Phase.values()) {
            metrics.addGauge(
                    "phase_seconds",
                    "Time of the thread that checks limits, since the start",
                    Labels.of("phase", phase.toString()),
                    monitor.getTimer().getSeconds(phase));
        }
        ByteArrayOutputStream text = new ByteArrayOutputStream();
        List<MetricSnapshot> snapshots = metrics.gauges.values().stream()
                .<MetricSnapshot>map(GaugeSnapshot.Builder::build)
                .toList();
        PrometheusTextFormatWriter.create().write(text, new MetricSnapshots(snapshots));
        return text.toByteArray();
    }

    private void addStatus(MonitorStatus status) {
        for (MonitorState state : MonitorState.values()) {
            addGauge(
                    "state",
                    "1 for the current state",
                    Labels.of("state", state.toString()),
                    state == status.state() ? 1 : 0);
        }
        addGauge("lag_seconds", "Upper bound on the age of the figures", Labels.EMPTY, status.lagMs() / 1e3);
        addGauge(
                "limits_file_refused",
                "1 while earlier limits are in force",
                Labels.EMPTY,
                status.limitsError() == null ? 0 : 1);
    }

    private void addFigures(BookSummary summary) {
        addGauge("position", "Log position of the figures", Labels.EMPTY, summary.position());
        Instant marksTime = summary.marksTime();
        addGauge(
                "marks_time_seconds",
                "As-of time of the marks",
                Labels.EMPTY,
                marksTime == null ? null : marksTime.getEpochSecond());
        Figures firm = summary.firm();
        Labels currency = Labels.of("currency", summary.currency());
        addGauge("profit", "Profit of the firm", currency, firm.profit());
        addGauge("profit_since_eod", "Profit of the firm since the last end of day", currency, firm.profitSinceEod());
        addGauge("gross_exposure", "Gross exposure of the firm", currency, firm.grossExposure());
        addGauge("net_exposure", "Net exposure of the firm", currency, firm.netExposure());
        addGauge("unvalued_rows", "Rows that lack a mark or an exchange rate", Labels.EMPTY, firm.unvaluedRowCount());
        summary.limitCounts()
                .forEach((status, count) ->
                        addGauge("limits", "Limits by status", Labels.of("status", status.toString()), count));
    }

    private void addLimit(LimitReading reading) {
        Limit limit = reading.limit();
        Labels labels = Labels.of(
                "scope",
                limit.scope(),
                "key",
                limit.key(),
                "symbol",
                limit.symbol(),
                "measure",
                limit.measure().toString());
        addGauge(
                "limit_status",
                "0 for ok, 1 for warning, 2 for unknown and 3 for breach",
                labels,
                reading.status().compareTo(LimitStatus.OK));
        addGauge("limit_value", "Value that the limit bounds", labels, reading.value());
        addGauge("limit_warning_level", "Value above which the status is warning", labels, limit.warning());
        addGauge("limit_level", "Value above which the status is breach", labels, limit.limit());
    }

    private void addGauge(String name, String help, Labels labels, @Nullable Number value) {
        if (value != null) {
            gauges.computeIfAbsent(
                            name,
                            key -> GaugeSnapshot.builder()
                                    .name("ruthven_monitor_" + name)
                                    .help(help))
                    .dataPoint(new GaugeDataPointSnapshot(value.doubleValue(), labels, null));
        }
    }
}
