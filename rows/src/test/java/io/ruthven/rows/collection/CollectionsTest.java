package io.ruthven.rows.collection;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class CollectionsTest {
    @Property(seed = "1", tries = 50)
    void persistentMapMatchesTreeMapAndKeepsOldVersions(@ForAll long seed) {
        Random random = new Random(seed);
        NavigableMap<Integer, Integer> expected = new TreeMap<>();
        PersistentMap<Integer, Integer> map = new PersistentMap<>();
        for (int step = 0; step < 1000; step++) {
            int key = random.nextInt(200);
            PersistentMap<Integer, Integer> previous = map;
            boolean isRemoval = random.nextInt(3) == 0;
            map = isRemoval ? map.remove(key) : map.put(key, step);
            assertThat(List.copyOf(previous.values())).isEqualTo(List.copyOf(expected.values()));
            assertThat(previous.get(key)).isEqualTo(isRemoval ? expected.remove(key) : expected.put(key, step));
            Map.Entry<Integer, Integer> floor = expected.floorEntry(key);
            assertThat(map.getFloor(key)).isEqualTo(floor == null ? null : floor.getValue());
        }
    }

    @Test
    void indexerHoldsAMillionKeysWithEqualLowBits() {
        KeyIndexer indexer = new KeyIndexer(7);
        assertThat(IntStream.range(0, 1 << 20).filter(index -> indexer.addKey(index << 12) != index))
                .isEmpty();
        assertThat(IntStream.range(0, 1 << 20)
                        .filter(index -> indexer.findIndex(index << 12) != index
                                || indexer.addKey(index << 12) != index
                                || indexer.findIndex((index << 12) + 1) != KeyIndexer.NO_INDEX))
                .isEmpty();
    }

    @Test
    void indexerReusesTheIndexesOfRemovedKeys() {
        KeyIndexer indexer = new KeyIndexer(7);
        IntStream.range(0, 10_000).forEach(index -> indexer.addKey(index + 1));
        IntStream.range(0, 5000).forEach(index -> indexer.removeKey(index + 1));

        assertThat(IntStream.range(0, 10_000))
                .allMatch(index -> indexer.findIndex(index + 1) == (index < 5000 ? KeyIndexer.NO_INDEX : index));
        assertThat(IntStream.range(20_000, 25_000).map(indexer::addKey).sorted().toArray())
                .isEqualTo(IntStream.range(0, 5000).toArray());
    }

    @Test
    void lookupDuringGrowthNeverReturnsAWrongIndex() {
        KeyIndexer indexer = new KeyIndexer(7);
        CompletableFuture<Void> writer = CompletableFuture.runAsync(
                () -> IntStream.range(0, 1 << 20).forEach(index -> indexer.addKey(3 * index)));
        for (int index = 0; !writer.isDone(); index = (index + 1) % 5000) {
            assertThat(indexer.findIndex(3 * index)).isIn(index, KeyIndexer.NO_INDEX);
            assertThat(indexer.findIndex(3 * index + 1)).isEqualTo(KeyIndexer.NO_INDEX);
        }
        assertThat(writer).isCompleted();
    }
}
