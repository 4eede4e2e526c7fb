package io.ruthven.history;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Issues unique keys in bursts from several sources: opaque ones, and counters with gaps that are filled late. */
final class KeyGenerator {
    private static final int SOURCE_COUNT = 5;
    private static final int OPAQUE_SOURCE = 0;

    private final SplittableRandom random;
    private final int[] counters;
    private final int meanBurstLength;
    private final List<String> issuedKeys = new ArrayList<>();
    private final List<String> skippedKeys = new ArrayList<>();
    private int source;

    KeyGenerator(SplittableRandom random) {
        this.random = random;
        this.counters = random.ints(SOURCE_COUNT, 9500, 10_000).toArray();
        this.meanBurstLength = 1 << random.nextInt(7);
    }

    String issueKey() {
        source = random.nextInt(meanBurstLength) == 0 ? random.nextInt(SOURCE_COUNT) : source;
        if (random.nextInt(30) == 0) {
            skippedKeys.add(formatKey(counters[source]++));
        }
        String key = random.nextInt(60) == 0 && !skippedKeys.isEmpty()
                ? skippedKeys.remove(random.nextInt(skippedKeys.size()))
                : formatKey(counters[source]++);
        issuedKeys.add(key);
        return key;
    }

    /** Returns a key that is issued, skipped or still to come. */
    String drawKey() {
        List<String> keys = random.nextInt(4) == 0 ? skippedKeys : issuedKeys;
        return keys.isEmpty() || random.nextInt(10) == 0
                ? formatKey(counters[source] + random.nextInt(3))
                : keys.get(random.nextInt(keys.size()));
    }

    /** Returns up to four keys in the order of their issue. */
    List<String> drawAdjacentKeys() {
        int first = random.nextInt(Math.max(1, issuedKeys.size()));
        return issuedKeys.subList(first, Math.min(issuedKeys.size(), first + 4));
    }

    List<String> getIssuedKeys() {
        return issuedKeys;
    }

    private String formatKey(int counter) {
        return source == OPAQUE_SOURCE ? counter + "-key" : "source-" + source + "-" + counter;
    }
}
