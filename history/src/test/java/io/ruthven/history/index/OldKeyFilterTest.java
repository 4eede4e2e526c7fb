package io.ruthven.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.state.history.KeyFilter;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class OldKeyFilterTest {
    private final long[] hashes = new SplittableRandom(1).longs(50_000).toArray();
    private final AtomicInteger frozenCount = new AtomicInteger();

    @Test
    void findsEveryFrozenKeyWhileMergesRecycleArrays() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(256, 4096, hashes.length / 2));
        FingerprintIndex index = fixture.index;
        KeyFilter filter = index.createOldKeyFilter();
        CompletableFuture<Integer> missCount = CompletableFuture.supplyAsync(() -> countMisses(filter));

        for (int count = 1; count <= hashes.length; count++) {
            index.insert(hashes[count - 1], count / 50, 1);
            if (count % 50 == 0) {
                index.freezeMemtable();
                frozenCount.set(count);
                fixture.scheduler.runUntilIdle();
            }
        }

        assertThat(missCount.join()).isZero();
    }

    private int countMisses(KeyFilter filter) {
        SplittableRandom random = new SplittableRandom(2);
        int missCount = 0;
        int count;
        do {
            count = frozenCount.get();
            if (count > 0) {
                long[] batch = {hashes[random.nextInt(count)], hashes[count - 1]};
                filter.prefetch(batch, batch.length);
                missCount += filter.mayContain(batch[0]) && filter.mayContain(batch[1]) ? 0 : 1;
            }
        } while (count < hashes.length);
        return missCount;
    }
}
