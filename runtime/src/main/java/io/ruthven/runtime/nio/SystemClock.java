package io.ruthven.runtime.nio;

import io.ruthven.runtime.Clock;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** The operating system's clocks. Sleeping ends when the platform closes, so paced tasks do not delay shutdown. */
final class SystemClock implements Clock {
    private final BooleanSupplier isClosed;

    SystemClock(BooleanSupplier isClosed) {
        this.isClosed = isClosed;
    }

    @Override
    public long getMonotonicNs() {
        return System.nanoTime();
    }

    @Override
    public long getEpochMicros() {
        Instant now = Instant.now();
        return now.getEpochSecond() * 1_000_000 + now.getNano() / 1_000;
    }

    @Override
    public void sleepNs(long durationNs) {
        long deadlineNs = System.nanoTime() + durationNs;
        long remainingNs = durationNs;
        while (remainingNs > 0 && !isClosed.getAsBoolean()) {
            LockSupport.parkNanos(remainingNs);
            remainingNs = deadlineNs - System.nanoTime();
        }
    }
}
