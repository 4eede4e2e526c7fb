package io.ruthven.runtime;

/** Time for timeouts, pacing and timestamps. No safety property depends on it. */
public interface Clock {
    long getMonotonicNs();

    long getEpochMicros();

    /** Paces a task of a worker pool. Never called on an event loop; returns at once in simulation. */
    void sleepNs(long durationNs);
}
