package io.ruthven.loadgen.report;

/** A page with the chart and the figures of a run. It has no scripts and no external assets. */
public final class HtmlReport {
    private HtmlReport() {}

    public static String renderPage(String title, ChartData chart, BenchmarkResults figures) {
        return """
                <!DOCTYPE html>
                <html lang="en">
                <meta charset="utf-8">
                <meta name="viewport" content="width=device-width, initial-scale=1">
                <title>%1$s</title>
                <style>
                body { font-family: sans-serif; max-width: 64rem; margin: 2rem auto; padding: 0 1rem; color: #222 }
                h1 { font-size: 1.3rem } pre { background: #f6f6f6; padding: 1rem; overflow-x: auto; line-height: 1.5 }
                </style>
                <h1>%1$s</h1>
                %2$s<pre>%3$s</pre>
                </html>
                """.formatted(
                        LatencyChart.escapeMarkup(title),
                        LatencyChart.renderSvg(chart),
                        LatencyChart.escapeMarkup(figures.formatText()));
    }
}
