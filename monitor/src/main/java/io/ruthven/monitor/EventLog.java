package io.ruthven.monitor;

import io.ruthven.monitor.limit.LimitReading;
import io.ruthven.monitor.limit.LimitStatus;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The newest changes of status, numbered from 0. A slow reader never delays the writer, but loses its position. Thread-safe. */
public final class EventLog {
    private static final int CAPACITY = 1 << 18;
    private static final int MAX_READ_COUNT = 1024;

    /** The change happened at the reading's {@link LimitReading#sincePosition}. */
    public record Event(LimitReading reading, LimitStatus previousStatus, String marksVersion, Instant time) {}

    private final Event[] events = new Event[CAPACITY];
    private long nextNumber;

    synchronized void addEvent(Event event) {
        events[(int) (nextNumber++ % CAPACITY)] = event;
        notifyAll();
    }

    public synchronized long getNextNumber() {
        return nextNumber;
    }

    /** Returns some events from {@code firstNumber} on, none after the timeout, or null if that one is not in the log. */
    public synchronized @Nullable List<Event> readEvents(long firstNumber, long timeoutMs) throws InterruptedException {
        long deadlineNs = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
        while (firstNumber == nextNumber && deadlineNs - System.nanoTime() > 0) {
            TimeUnit.NANOSECONDS.timedWait(this, deadlineNs - System.nanoTime());
        }
        if (firstNumber > nextNumber || firstNumber < Math.max(0, nextNumber - CAPACITY)) {
            return null;
        }
        return LongStream.range(firstNumber, Math.min(nextNumber, firstNumber + MAX_READ_COUNT))
                .mapToObj(number -> events[(int) (number % CAPACITY)])
                .toList();
    }
}
