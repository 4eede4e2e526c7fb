package io.ruthven.monitor.web;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import io.ruthven.monitor.EventLog;
import io.ruthven.monitor.Monitor;
import io.ruthven.monitor.Monitor.Answer;
import io.ruthven.monitor.MonitorState;
import io.ruthven.monitor.MonitorStatus;
import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import io.ruthven.protocol.wire.RequestFailedException;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One subscriber's server-sent events: a snapshot of the limits that are not ok, each later change, and the monitor's status. */
final class EventStream {
    private static final long POLL_TIMEOUT_MS = 100;
    private static final long STATUS_INTERVAL_NS = 1_000_000_000;
    private static final long NO_NUMBER = -1;

    private record Snapshot(List<LimitReading> readings, long nextNumber) {}

    private record EventBody(
            long position,
            String marksVersion,
            Instant time,
            LimitStatus previousStatus,
            @JsonUnwrapped LimitBody limit) {}

    private final Monitor monitor;
    private final String idPrefix;
    private final OutputStream output;
    private @Nullable MonitorState sentState;
    private long nextStatusNs = System.nanoTime();

    /** {@code idPrefix} is unique to this process, whose event numbers start at 0. */
    EventStream(Monitor monitor, String idPrefix, OutputStream output) {
        this.monitor = monitor;
        this.idPrefix = idPrefix;
        this.output = new BufferedOutputStream(output, 1 << 16);
    }

    /** Runs until the subscriber has left. An ID holds the number of the next event. */
    void sendEvents(String lastEventId) throws IOException, InterruptedException {
        long number = lastEventId.matches(idPrefix + "\\d{1,18}")
                ? Long.parseLong(lastEventId.substring(idPrefix.length()))
                : NO_NUMBER;
        while (true) {
            sendStatusIfDue();
            output.flush();
            List<EventLog.Event> events = monitor.getEvents().readEvents(number, POLL_TIMEOUT_MS);
            if (events == null) {
                number = sendSnapshot();
                continue;
            }
            for (EventLog.Event event : events) {
                LimitReading reading = event.reading();
                writeEvent(
                        reading.status() == LimitStatus.OK
                                ? "recovery"
                                : reading.status().toString(),
                        ++number,
                        new EventBody(
                                reading.sincePosition(),
                                event.marksVersion(),
                                event.time(),
                                event.previousStatus(),
                                LimitBody.of(reading)));
            }
        }
    }

    private long sendSnapshot() throws IOException, InterruptedException {
        Answer<Snapshot> answer;
        try {
            answer = monitor.readBook(
                    "snapshot",
                    follower -> new Snapshot(
                            follower.getLimits()
                                    .readLimits((limit, status) -> status != LimitStatus.OK, Integer.MAX_VALUE),
                            monitor.getEvents().getNextNumber()));
        } catch (RequestFailedException e) {
            Thread.sleep(POLL_TIMEOUT_MS);
            return NO_NUMBER;
        }
        Snapshot snapshot = answer.value();
        writeEvent(
                "snapshot",
                snapshot.nextNumber(),
                new FigureEndpoints(monitor).describeLimits(answer, snapshot.readings()));
        return snapshot.nextNumber();
    }

    private void sendStatusIfDue() throws IOException {
        MonitorStatus status = monitor.getStatus();
        if (status.state() != sentState || System.nanoTime() - nextStatusNs >= 0) {
            sentState = status.state();
            nextStatusNs = System.nanoTime() + STATUS_INTERVAL_NS;
            writeEvent("status", NO_NUMBER, status);
        }
    }

    /** JSON has no line break, so the data is one line. */
    private void writeEvent(String name, long number, Object body) throws IOException {
        String head = "event: " + name + (number == NO_NUMBER ? "" : "\nid: " + idPrefix + number) + "\ndata: ";
        output.write(head.getBytes(StandardCharsets.UTF_8));
        output.write(Json.formatValue(body));
        output.write('\n');
        output.write('\n');
    }
}
