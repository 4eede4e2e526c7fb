package io.ruthven.simulator.platform;

import java.util.ArrayDeque;
import java.util.Queue;

/** The queue of a machine's outgoing packets while its bandwidth is limited. */
final class LimitedLink {
    private final Scheduler scheduler;
    private final Queue<Runnable> departures = new ArrayDeque<>();
    private long bytesPerSecond;
    private long busyUntilNs;

    LimitedLink(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    void setBytesPerSecond(long bytesPerSecond) {
        this.bytesPerSecond = bytesPerSecond;
    }

    void addPacket(int byteCount, Runnable departure) {
        departures.add(departure);
        busyUntilNs = Math.max(scheduler.getNowNs(), busyUntilNs) + byteCount * 1_000_000_000L / bytesPerSecond;
        scheduler.scheduleEvent(busyUntilNs - scheduler.getNowNs(), () -> {
            if (!departures.isEmpty()) {
                departures.remove().run();
            }
        });
    }

    /** Sends every queued packet at once, because the limit has ended. */
    void releasePackets() {
        while (!departures.isEmpty()) {
            departures.remove().run();
        }
    }
}
