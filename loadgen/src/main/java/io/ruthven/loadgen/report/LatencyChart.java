package io.ruthven.loadgen.report;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Latency;
import io.ruthven.loadgen.measure.Timeline;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Draws acknowledgement latency, on a logarithmic axis, and throughput over time as a self-contained SVG image. */
public final class LatencyChart {
    private static final int LEFT = 64;
    private static final int RIGHT = 940;
    private static final int LATENCY_TOP = 64;
    private static final int LATENCY_BOTTOM = 320;
    private static final int RATE_TOP = 360;
    private static final int RATE_BOTTOM = 430;

    private static final String HEADER = """
            <svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 960 462" role="img" font-family="sans-serif" font-size="12">
            <title>Acknowledgement latency and throughput over time</title>
            <style>
            text { fill: #333 } polyline { fill: none; stroke-width: 1.3; stroke-linejoin: round }
            .grid { stroke: #e4e4e4 } .event { stroke: #333; stroke-dasharray: 4 3 } .cut { fill: #009e73; opacity: .3 }
            .max { stroke: #b4b4b4 } .p99 { stroke: #d55e00 } .p50, .rate { stroke: #0072b2 }
            </style>
            <rect width="100%" height="100%" fill="#fff"/>
            """;

    private record Series(String name, ToDoubleFunction<Latency> accessor) {}

    private static final List<Series> SERIES =
            List.of(new Series("max", Latency::max), new Series("p99", Latency::p99), new Series("p50", Latency::p50));

    private final ChartData data;
    private final StringBuilder svg = new StringBuilder(HEADER);

    private LatencyChart(ChartData data) {
        this.data = data;
    }

    public static String renderSvg(ChartData data) {
        LatencyChart chart = new LatencyChart(data);
        chart.drawTimeAxis();
        chart.drawCuts();
        chart.drawLatency();
        chart.drawRate();
        chart.drawEvents();
        return chart.svg.append("</svg>\n").toString();
    }

    private void drawTimeAxis() {
        double stepSeconds = roundUpToTick(data.span().getSeconds() / 12);
        for (int index = 0; index * stepSeconds <= data.span().getSeconds(); index++) {
            double x = scaleTime(data.span().startNs() + (long) (index * stepSeconds * 1e9));
            drawText(x, RATE_BOTTOM + 20, "middle", formatNumber(index * stepSeconds) + " s");
        }
    }

    private void drawCuts() {
        for (Interval cut : data.cuts()) {
            double x = scaleTime(cut.startNs());
            drawCutBand(x, LATENCY_TOP, Math.max(2, scaleTime(cut.endNs()) - x), LATENCY_BOTTOM - LATENCY_TOP);
        }
        drawCutBand(RIGHT - 160, 12, 12, 12);
        drawText(RIGHT - 142, 22, "start", "cut, request to delivery");
    }

    private void drawLatency() {
        List<Timeline.Point> points = data.points().stream()
                .filter(point -> point.latency().count() > 0)
                .toList();
        double minMs = points.stream()
                .mapToDouble(point -> point.latency().p50())
                .min()
                .orElse(1);
        double maxMs = points.stream()
                .mapToDouble(point -> point.latency().max())
                .max()
                .orElse(1);
        int minExponent = (int) Math.floor(Math.log10(Math.max(0.001, minMs)));
        int maxExponent = Math.max(minExponent + 1, (int) Math.ceil(Math.log10(maxMs)));
        double decadeHeight = (double) (LATENCY_BOTTOM - LATENCY_TOP) / (maxExponent - minExponent);
        drawText(LEFT, 22, "start", "Acknowledgement latency in ms, by scheduled send time");
        for (int exponent = minExponent; exponent <= maxExponent; exponent++) {
            drawGridLine(LATENCY_BOTTOM - (exponent - minExponent) * decadeHeight, Math.pow(10, exponent));
        }
        int legendX = RIGHT - 370;
        for (Series series : SERIES) {
            drawPolyline(series.name(), points, point -> {
                double exponent = Math.log10(series.accessor().applyAsDouble(point.latency()));
                return LATENCY_BOTTOM - Math.max(0, exponent - minExponent) * decadeHeight;
            });
            drawLine(series.name(), legendX, 18, legendX + 18, 18);
            drawText(legendX + 24, 22, "start", series.name());
            legendX += 70;
        }
    }

    private void drawRate() {
        long maxRate = data.points().stream()
                .mapToLong(Timeline.Point::responsesPerSecond)
                .max()
                .orElse(0);
        double axisMax = roundUpToTick((double) Math.max(1, maxRate));
        drawText(LEFT, RATE_TOP - 10, "start", "Acknowledgements, thousands per second");
        drawGridLine(RATE_BOTTOM, 0);
        drawGridLine((RATE_TOP + RATE_BOTTOM) / 2.0, axisMax / 2000);
        drawGridLine(RATE_TOP, axisMax / 1000);
        drawPolyline(
                "rate",
                data.points(),
                point -> RATE_BOTTOM - point.responsesPerSecond() / axisMax * (RATE_BOTTOM - RATE_TOP));
    }

    private void drawEvents() {
        int labelCount = 0;
        for (ChartData.Event event : data.events()) {
            if (data.span().contains(event.timeNs())) {
                double x = scaleTime(event.timeNs());
                int top = LATENCY_TOP - labelCount++ % 2 * 14;
                drawLine("event", x, top, x, LATENCY_BOTTOM);
                drawText(x, top - 5, "middle", event.label());
            }
        }
    }

    private double scaleTime(long timeNs) {
        return LEFT
                + (RIGHT - LEFT)
                        * Math.min(
                                1,
                                (double) (timeNs - data.span().startNs())
                                        / data.span().getDurationNs());
    }

    /** Returns the smallest of 1, 2 or 5 times a power of ten that is at least {@code value}. */
    private static double roundUpToTick(double value) {
        double power = Math.pow(10, Math.ceil(Math.log10(value)));
        return value <= power / 5 ? power / 5 : value <= power / 2 ? power / 2 : power;
    }

    private void drawGridLine(double y, double value) {
        drawLine("grid", LEFT, y, RIGHT, y);
        drawText(LEFT - 8, y + 4, "end", formatNumber(value));
    }

    private void drawPolyline(String styleClass, List<Timeline.Point> points, ToDoubleFunction<Timeline.Point> y) {
        svg.append("<polyline class=\"").append(styleClass).append("\" points=\"");
        for (Timeline.Point point : points) {
            double x = scaleTime(point.startNs() + Timeline.BUCKET_NS / 2);
            svg.append(formatNumber(x))
                    .append(',')
                    .append(formatNumber(y.applyAsDouble(point)))
                    .append(' ');
        }
        svg.append("\"/>\n");
    }

    private void drawLine(String styleClass, double x1, double y1, double x2, double y2) {
        svg.append("<line class=\"%s\" x1=\"%s\" y1=\"%s\" x2=\"%s\" y2=\"%s\"/>\n"
                .formatted(styleClass, formatNumber(x1), formatNumber(y1), formatNumber(x2), formatNumber(y2)));
    }

    private void drawCutBand(double x, int y, double width, int height) {
        svg.append("<rect class=\"cut\" x=\"%s\" y=\"%s\" width=\"%s\" height=\"%s\"/>\n"
                .formatted(formatNumber(x), y, formatNumber(width), height));
    }

    private void drawText(double x, double y, String anchor, String text) {
        svg.append("<text x=\"%s\" y=\"%s\" text-anchor=\"%s\">%s</text>\n"
                .formatted(formatNumber(x), formatNumber(y), anchor, escapeMarkup(text)));
    }

    static String escapeMarkup(String text) {
        return text.replace("&", "&amp;").replace("<", "&lt;").replace(">", "&gt;");
    }

    private static String formatNumber(double value) {
        return new BigDecimal(value, new MathContext(4)).stripTrailingZeros().toPlainString();
    }
}
