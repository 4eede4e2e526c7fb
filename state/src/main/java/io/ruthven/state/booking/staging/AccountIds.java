package io.ruthven.state.booking.staging;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Collects millions of account IDs, without an object for each. */
final class AccountIds {
    private final IntStream.Builder ids = IntStream.builder();
    private int previousId;

    void addId(int accountId) {
        if (accountId != previousId) {
            previousId = accountId;
            ids.add(accountId);
        }
    }

    /** Returns the distinct IDs. The instance is unusable afterwards. */
    int[] toSortedArray() {
        int[] sorted = ids.build().toArray();
        Arrays.sort(sorted);
        // IntStream.distinct would box each ID.
        return IntStream.range(0, sorted.length)
                .filter(index -> index == 0 || sorted[index] != sorted[index - 1])
                .map(index -> sorted[index])
                .toArray();
    }
}
