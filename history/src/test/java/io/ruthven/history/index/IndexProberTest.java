package io.ruthven.history.index;

import static org.assertj.core.api.Assertions.assertThat;

import io.ruthven.state.history.KeyFilter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexProberTest {
    private final long[] hashes = new SplittableRandom(1).longs(50_000).toArray();
    private final AtomicInteger frozenCount = new AtomicInteger();
    private final AtomicInteger insertedCount = new AtomicInteger();

    @Test
    void findsEveryFrozenKeyWhileMergesRecycleArrays() {
        IndexFixture fixture = new IndexFixture(new IndexSettings(256, 4096, hashes.length / 2));
        FingerprintIndex index = fixture.index;
        IndexProber prober = index.createProber();
        CompletableFuture<Integer> missCount = CompletableFuture.supplyAsync(() -> countMisses(prober));

        for (int count = 1; count <= hashes.length; count++) {
            index.insert(hashes[count - 1], count / 50, 1);
            insertedCount.set(count);
            if (count % 50 == 0) {
                index.freezeMemtable();
                frozenCount.set(count);
                fixture.scheduler.runUntilIdle();
            }
        }

        assertThat(missCount.join()).isZero();
    }

    /** Enumerates the owner's progress before the probe, and directly after each of the prober's first reads of the view. */
    @Test
    void findsAKeyInEveryInterleavingWithItsFreezeMergeAndRecycling() {
        for (int schedule = 0; schedule < 1 << 10; schedule++) {
            boolean[] mayBeOld = new boolean[1];
            KeyFilter uncheckedKeys = createInterleavedProber(schedule).probeKeys(hashes, 1, mayBeOld);
            assertThat(mayBeOld[0] || uncheckedKeys.mayContain(hashes[0]))
                    .as("schedule %d", schedule)
                    .isTrue();
            assertThat(createInterleavedProber(schedule)
                            .findCandidates(hashes[0])
                            .copyBlocks())
                    .as("schedule %d", schedule)
                    .containsOnly(0);
        }
    }

    /** Each two bits of {@code schedule} give the number of the owner's steps at the next point of the interleaving. */
    private IndexProber createInterleavedProber(int schedule) {
        IndexFixture fixture = new IndexFixture(new IndexSettings(64, 4096, hashes.length));
        Queue<Runnable> steps = new ArrayDeque<>();
        fixture.index.insert(hashes[0], 0, 1);
        IntStream.rangeClosed(1, 5).forEach(block -> {
            steps.add(fixture.index::freezeMemtable);
            steps.add(fixture.scheduler::runUntilIdle);
            steps.add(() -> fixture.index.insert(hashes[block], block, 1));
        });
        AtomicInteger remainingSchedule = new AtomicInteger(schedule);
        Runnable advanceOwner = () -> {
            for (int count = remainingSchedule.getAndUpdate(bits -> bits >> 2) & 3; count > 0; count--) {
                steps.remove().run();
            }
        };
        advanceOwner.run();
        return new IndexProber(() -> {
            IndexView view = fixture.index.getView();
            advanceOwner.run();
            return view;
        });
    }

    private int countMisses(IndexProber prober) {
        SplittableRandom random = new SplittableRandom(2);
        int missCount = 0;
        int count;
        do {
            count = frozenCount.get();
            if (count > 0) {
                long[] batch = {hashes[random.nextInt(count)], hashes[count - 1]};
                boolean[] mayBeOld = new boolean[batch.length];
                prober.probeKeys(batch, batch.length, mayBeOld);
                missCount += mayBeOld[0] && mayBeOld[1] ? 0 : 1;
                missCount += prober.findCandidates(hashes[insertedCount.get() - 1 - random.nextInt(20)])
                                .isEmpty()
                        ? 1
                        : 0;
            }
        } while (count < hashes.length);
        return missCount;
    }
}
