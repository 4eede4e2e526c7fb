package io.ruthven.cli.bench;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ruthven.client.file.OutputFile;
import io.ruthven.loadgen.measure.HardwareLimits;
import io.ruthven.loadgen.report.BenchmarkResults;
import io.ruthven.loadgen.report.ChartData;
import io.ruthven.loadgen.report.HtmlReport;
import io.ruthven.loadgen.report.LatencyChart;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The optional outputs of a benchmark; a picocli mixin that the peer's benchmark shares. */
public final class ReportOptions {
    @Option(names = "--html", paramLabel = "FILE", description = "Write a report with a chart of latency over time.")
    private @Nullable Path htmlFile;

    @Option(names = "--svg", paramLabel = "FILE", description = "Write that chart alone.")
    private @Nullable Path svgFile;

    @Option(names = "--timeline", description = "Add the throughput and latency of every 100 ms to the result.")
    private boolean includesTimeline;

    /** Writes the requested files and adds the timeline to {@code figures}, if requested. */
    public void writeReports(String title, ChartData chart, BenchmarkResults figures) throws IOException {
        if (htmlFile != null) {
            OutputFile.writeFile(
                    htmlFile,
                    output -> output.write(
                            HtmlReport.renderPage(title, chart, figures).getBytes(UTF_8)));
        }
        if (svgFile != null) {
            OutputFile.writeFile(
                    svgFile,
                    output -> output.write(LatencyChart.renderSvg(chart).getBytes(UTF_8)));
        }
        if (includesTimeline) {
            figures.put("timeline", chart.toRows());
        }
    }

    /** Measures the raw limits of this machine and of the file system that holds {@code directory}. */
    public static BenchmarkResults measureMachine(Path directory) throws IOException {
        HardwareLimits limits = HardwareLimits.measureMachine(directory);
        return new BenchmarkResults()
                .put("cores", Runtime.getRuntime().availableProcessors())
                .put("java", Runtime.version().feature())
                .put("file_system", Files.getFileStore(directory).type())
                .put("fdatasync_ms", BenchmarkResults.ofLatency(limits.fdatasync()))
                .put("round_trip_ms", BenchmarkResults.ofLatency(limits.roundTrip()));
    }
}
