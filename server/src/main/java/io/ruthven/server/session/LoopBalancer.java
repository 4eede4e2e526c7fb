package io.ruthven.server.session;

import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Chooses the event loop for a new connection. A polling loop takes a core however few sessions it has, so the spare
 * ones get sessions only once the others are full. See journal/saturation.md. Not thread-safe.
 */
public final class LoopBalancer<T> {
    static final int SESSIONS_PER_LOOP = 24;

    private final List<T> loops;
    private final int minLoopCount;
    private final ToIntFunction<T> sessionCounter;
    private int lastIndex = -1;

    /** The loops after the first {@code minLoopCount} are spare. */
    public LoopBalancer(List<T> loops, int minLoopCount, ToIntFunction<T> sessionCounter) {
        this.loops = loops;
        this.minLoopCount = minLoopCount;
        this.sessionCounter = sessionCounter;
    }

    /** Takes the loops in turn until a spare one is needed, and from then on the one with the fewest sessions. */
    public T selectLoop() {
        int sessionCount = loops.stream().mapToInt(sessionCounter).sum();
        int loopCount = Math.min(loops.size(), Math.max(minLoopCount, sessionCount / SESSIONS_PER_LOOP + 1));
        int firstIndex = (lastIndex + 1) % loopCount;
        lastIndex = firstIndex;
        for (int step = 1; loopCount > minLoopCount && step < loopCount; step++) {
            int index = (firstIndex + step) % loopCount;
            if (sessionCounter.applyAsInt(loops.get(index)) < sessionCounter.applyAsInt(loops.get(lastIndex))) {
                lastIndex = index;
            }
        }
        return loops.get(lastIndex);
    }
}
