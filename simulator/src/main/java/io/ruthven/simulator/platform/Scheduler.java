package io.ruthven.simulator.platform;

import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;

/** Virtual time, its event queue, and the random generator from which everything in one simulation is drawn. */
public final class Scheduler {
    private record Event(long timeNs, long sequence, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final SplittableRandom random;
    private long nowNs;
    private long eventCount;
    private String currentHost = "";

    public Scheduler(long seed) {
        random = new SplittableRandom(seed);
    }

    public SplittableRandom getRandom() {
        return random;
    }

    public long getNowNs() {
        return nowNs;
    }

    /** Returns the machine whose code is running, or an empty string. */
    public String getCurrentHost() {
        return currentHost;
    }

    void setCurrentHost(String host) {
        currentHost = host;
    }

    public <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    public void scheduleEvent(long delayNs, Runnable action) {
        events.add(new Event(nowNs + delayNs, eventCount++, action));
    }

    /** Returns a delay with a long tail: up to twice {@code typicalNs}, and 20 times more in one case of 50. */
    public long drawDelayNs(long typicalNs) {
        long delayNs = 1 + random.nextLong(2 * typicalNs);
        return random.nextInt(50) == 0 ? 20 * delayNs : delayNs;
    }

    /** Runs events until {@code condition} holds, and returns true, or until {@code timeoutNs} has passed. */
    public boolean runUntil(BooleanSupplier condition, long timeoutNs) {
        long deadlineNs = nowNs + timeoutNs;
        while (!condition.getAsBoolean()) {
            if (events.isEmpty() || events.element().timeNs() > deadlineNs) {
                nowNs = deadlineNs;
                return false;
            }
            Event event = events.remove();
            nowNs = event.timeNs();
            event.action().run();
            currentHost = "";
        }
        return true;
    }
}
