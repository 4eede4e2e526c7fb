package io.ruthven.loadgen.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.ruthven.loadgen.measure.Interval;
import io.ruthven.loadgen.measure.Timeline;
import java.io.StringReader;
import java.util.List;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.api.Test;
import org.w3c.dom.Document;
import org.xml.sax.InputSource;

class ReportTest {
    private static final long MS = 1_000_000;
    private static final Interval SPAN = new Interval(0, 1000 * MS);

    /** One request per millisecond, answered after 1 ms, except for an outage from 500 to 700 ms. */
    private static Timeline createTimeline() {
        Timeline timeline = new Timeline();
        for (long timeMs = 0; timeMs < 1000; timeMs++) {
            long responseMs = timeMs >= 500 && timeMs < 700 ? 700 : timeMs + 1;
            timeline.recordResponse(timeMs * MS, responseMs * MS, (responseMs - timeMs) * MS);
        }
        return timeline;
    }

    @Test
    void attributesLatencyToTheScheduledTimeAndThroughputToTheResponseTime() {
        Timeline timeline = createTimeline();

        assertThat(timeline.getLatency(new Interval(500 * MS, 600 * MS)).p50()).isCloseTo(150, withinPercentage(1));
        assertThat(timeline.getLatency(new Interval(700 * MS, 800 * MS)).max()).isCloseTo(1, withinPercentage(1));
        assertThat(timeline.getResponsesPerSecond(new Interval(600 * MS, 700 * MS)))
                .isZero();
        assertThat(timeline.getLongestGapMs(SPAN)).isEqualTo(200);
        assertThat(timeline.getLatency(List.of(SPAN, SPAN)).count()).isEqualTo(1000);
    }

    @Test
    void rendersWellFormedSvgAndEscapesText() throws Exception {
        ChartData data = new ChartData(
                SPAN,
                createTimeline().getPoints(SPAN),
                List.of(new Interval(100 * MS, 120 * MS)),
                List.of(new ChartData.Event(500 * MS, "kill <leader>")));

        Document svg = DocumentBuilderFactory.newInstance()
                .newDocumentBuilder()
                .parse(new InputSource(new StringReader(LatencyChart.renderSvg(data))));

        assertThat(svg.getElementsByTagName("polyline").getLength()).isEqualTo(4);
        assertThat(svg.getDocumentElement().getTextContent()).contains("kill <leader>");
        assertThat(HtmlReport.renderPage("a & b", data, new BenchmarkResults().put("p99", 0.12345)))
                .contains("<svg", "a &amp; b", "p99  0.123\n");
    }
}
