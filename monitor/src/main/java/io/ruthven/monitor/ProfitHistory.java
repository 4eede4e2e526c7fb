package io.ruthven.monitor;

import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The firm's profit at each second of the last day in which the monitor was current. Thread-safe. */
public final class ProfitHistory {
    private static final Duration RETENTION = Duration.ofDays(1);

    public record Sample(
            Instant time,
            long position,
            BigDecimal profit,
            @Nullable BigDecimal profitSinceEod) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    synchronized void addSample(Sample sample) {
        samples.addLast(sample);
        while (samples.getFirst().time().isBefore(sample.time().minus(RETENTION))) {
            samples.removeFirst();
        }
    }

    /** Returns evenly spaced samples, the newest included. */
    public synchronized List<Sample> listSamples(int maxCount) {
        int step = Math.max(1, (samples.size() + maxCount - 1) / maxCount);
        List<Sample> selected = new ArrayList<>();
        int index = 0;
        for (Sample sample : samples) {
            if (index++ % step == 0 || index == samples.size()) {
                selected.add(sample);
            }
        }
        return selected;
    }
}
