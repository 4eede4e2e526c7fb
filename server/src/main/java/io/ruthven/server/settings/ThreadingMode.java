package io.ruthven.server.settings;

import io.ruthven.runtime.Platform;

/** How a replica assigns its event loops to threads. It is fixed at start-up; see journal/design/threading-modes.md. */
enum ThreadingMode {
    /** The sequencer's thread also serves the sessions, and blocks between events. */
    SHARED,
    /** Each session loop has a thread, and all threads block between events. */
    BLOCKING,
    /** Each session loop has a thread. Under sustained load, those threads and the sequencer poll between events. */
    POLLING;

    private static final int CORES_PER_SESSION_LOOP = 4;
    private static final int MAX_SESSION_LOOP_COUNT = 3;

    /** Polling would use up a CPU quota, and the kernel would then suspend every thread until the next period. */
    static ThreadingMode selectDefault(int coreCount, boolean hasCpuQuota) {
        if (coreCount < CORES_PER_SESSION_LOOP) {
            return SHARED;
        }
        return Platform.hasSpareCores(coreCount) && !hasCpuQuota ? POLLING : BLOCKING;
    }

    int getSessionLoopCount(int coreCount) {
        return this == SHARED ? 0 : Math.max(1, Math.min(coreCount / CORES_PER_SESSION_LOOP, MAX_SESSION_LOOP_COUNT));
    }
}
